package io.revmirror.client.internal.codec;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.revmirror.client.internal.codec.decoder.TypeDescription.BeanType;
import io.revmirror.client.internal.codec.decoder.TypeDescription.MapType;
import io.revmirror.client.internal.codec.decoder.TypeDescription.Member;
import io.revmirror.client.internal.codec.decoder.TypeDescription.ScalarType;
import io.revmirror.client.internal.codec.decoder.TypeDescription.WrapperType;
import java.lang.reflect.Modifier;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Finds the declared types of the values at one JSON Pointer, in all subtypes of a row's class. */
final class PointerTypes {
  /** The last property on the path to a value. Later segments are map keys or array indexes. */
  record Declaration(Class<?> owner, Member member) {}

  /** {@code declaration} is null if the path has no property. */
  record Target(Type type, @Nullable Declaration declaration) {}

  record Step(Class<?> owner, String name) {}

  private record Visit(String typeName, @Nullable Declaration declaration, List<String> path) {}

  private final JsonBinding<?> binding;
  private final ClassCatalog catalog;
  private final List<Target> targets = new ArrayList<>();
  private final List<Step> steps = new ArrayList<>();
  private final Set<Visit> visits = new HashSet<>();
  private @Nullable Class<?> openClass;

  private PointerTypes(JsonBinding<?> binding, ClassCatalog catalog) {
    this.binding = binding;
    this.catalog = catalog;
  }

  static PointerTypes resolvePointer(
      Class<?> rootClass, String pointer, JsonBinding<?> binding, ClassCatalog catalog) {
    PointerTypes search = new PointerTypes(binding, catalog);
    List<String> path = IndexedPaths.splitPointer(pointer);
    int startIndex = binding.hasRootName() ? 1 : 0;
    if (path.size() >= startIndex) {
      search.visitType(rootClass, null, path.subList(startIndex, path.size()));
    }
    return search;
  }

  List<Target> getTargets() {
    return targets;
  }

  /** Returns each member on the path that holds an enclosing object, or that its class lacks. */
  List<Step> getSteps() {
    return steps;
  }

  /** Returns a polymorphic class on the path that lists no subtypes and lacks the next member. */
  @Nullable Class<?> getOpenClass() {
    return openClass;
  }

  private void visitType(Type type, @Nullable Declaration declaration, List<String> path) {
    if (!visits.add(new Visit(type.getTypeName(), declaration, path))) {
      return;
    }
    if (path.isEmpty()) {
      targets.add(new Target(type, declaration));
      return;
    }
    List<String> remainingPath = path.subList(1, path.size());
    switch (catalog.describeType(type)) {
      case WrapperType(Type content, boolean isArray) -> {
        // Default typing stores a collection as an array of its class name and its elements.
        List<String> innerPath =
            isArray && path.getFirst().equals("1") && catalog.hasDefaultTypeId(type)
                ? remainingPath
                : path;
        if (innerPath.isEmpty()) {
          targets.add(new Target(type, declaration));
        } else {
          int startIndex = isArray && isIndex(innerPath.getFirst()) ? 1 : 0;
          visitType(content, declaration, innerPath.subList(startIndex, innerPath.size()));
        }
      }
      case MapType map -> visitType(map.valueType(), declaration, remainingPath);
      case BeanType bean -> visitSubtypes(type, bean, declaration, path);
      case ScalarType(Class<?> scalar) ->
          visitSubtypes(type, BeanType.ofEmpty(scalar), declaration, path);
    }
  }

  private static boolean isIndex(String segment) {
    return segment.chars().allMatch(Character::isDigit);
  }

  private void visitSubtypes(
      Type type, BeanType bean, @Nullable Declaration declaration, List<String> path) {
    Member parent = declaration == null ? null : declaration.member();
    if (declaration != null) {
      steps.add(new Step(declaration.owner(), declaration.member().name()));
    }
    JsonTypeInfo.Value typeInfo = bean.findTypeInfo(parent);
    boolean isWrapped =
        typeInfo != null
            && typeInfo.getIdType() != JsonTypeInfo.Id.DEDUCTION
            && (typeInfo.getInclusionType() == JsonTypeInfo.As.WRAPPER_OBJECT
                || (typeInfo.getInclusionType() == JsonTypeInfo.As.WRAPPER_ARRAY
                    && path.getFirst().equals("1")));
    List<String> memberPath = isWrapped ? path.subList(1, path.size()) : path;
    if (memberPath.isEmpty()) {
      return;
    }
    Set<Class<?>> subtypes = catalog.listSubtypes(bean, parent);
    boolean hasMember = visitMembers(bean, UnaryOperator.identity(), memberPath, new HashSet<>());
    // Default typing or a custom deserializer selects a subclass of an abstract class, and the
    // mapper writes an Object with the annotations of its runtime class.
    boolean isPolymorphic =
        typeInfo != null
            || (bean.rawClass() == Object.class
                && declaration != null
                && !path.stream().allMatch(PointerTypes::isIndex))
            || (ClassCatalog.isApplicationClass(bean.rawClass())
                && !binding.getVersion().containsClass(bean.rawClass())
                && Modifier.isAbstract(bean.rawClass().getModifiers()));
    if (!hasMember && isPolymorphic && subtypes.isEmpty()) {
      openClass = bean.rawClass();
    }
    for (Class<?> subtype : subtypes) {
      if (catalog.describeSubtype(type, subtype) instanceof BeanType owner) {
        visitMembers(owner, UnaryOperator.identity(), memberPath, new HashSet<>());
      }
    }
  }

  /** Returns whether {@code bean} has the first member of {@code path}. */
  private boolean visitMembers(
      BeanType bean,
      UnaryOperator<String> toStoredName,
      List<String> path,
      Set<Class<?>> enclosingClasses) {
    enclosingClasses.add(bean.rawClass());
    boolean hasMember = false;
    for (int index = 0; index < bean.members().size(); index++) {
      Member member = bean.members().get(index);
      UnaryOperator<String> toOuterName = member.toStoredName();
      if (toOuterName == null) {
        String segment =
            bean.isArrayShaped() ? Integer.toString(index) : toStoredName.apply(member.name());
        if (segment.equals(path.getFirst())) {
          hasMember = true;
          visitType(
              member.type(),
              new Declaration(bean.rawClass(), member),
              path.subList(1, path.size()));
        }
      } else if (catalog.describeType(member.type()) instanceof BeanType part
          && !enclosingClasses.contains(part.rawClass())) {
        hasMember |=
            visitMembers(
                part, name -> toStoredName.apply(toOuterName.apply(name)), path, enclosingClasses);
      }
    }
    if (!hasMember && ClassCatalog.isApplicationClass(bean.rawClass())) {
      steps.add(new Step(bean.rawClass(), path.getFirst()));
    }
    enclosingClasses.remove(bean.rawClass());
    return hasMember;
  }
}
