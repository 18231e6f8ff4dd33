package io.revmirror.client.internal.codec;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.revmirror.client.internal.codec.decoder.TypeDescription.BeanType;
import io.revmirror.client.internal.codec.decoder.TypeDescription.MapType;
import io.revmirror.client.internal.codec.decoder.TypeDescription.Member;
import io.revmirror.client.internal.codec.decoder.TypeDescription.ScalarType;
import io.revmirror.client.internal.codec.decoder.TypeDescription.WrapperType;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Finds the declared types of the values at one JSON Pointer, in all subtypes of a row's class. */
final class PointerTypes {
  /** The last property on the path to a value. Later segments are map keys or array indexes. */
  record Declaration(Class<?> owner, Member member) {}

  /** {@code declaration} is null if the path has no property. */
  record Target(Type type, @Nullable Declaration declaration) {}

  private record Visit(String typeName, @Nullable Declaration declaration, List<String> path) {}

  private final ClassCatalog catalog;
  private final List<Target> targets = new ArrayList<>();
  private final Set<Visit> visits = new HashSet<>();

  private PointerTypes(ClassCatalog catalog) {
    this.catalog = catalog;
  }

  static List<Target> findTargets(Class<?> rootClass, String pointer, ClassCatalog catalog) {
    PointerTypes search = new PointerTypes(catalog);
    search.visitType(rootClass, null, IndexedPaths.splitPointer(pointer));
    return List.copyOf(search.targets);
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
        boolean isIndex = isArray && path.getFirst().chars().allMatch(Character::isDigit);
        visitType(content, declaration, isIndex ? remainingPath : path);
      }
      case MapType map -> visitType(map.valueType(), declaration, remainingPath);
      case BeanType bean -> visitSubtypes(bean, declaration, path);
      case ScalarType(Class<?> scalar) ->
          visitSubtypes(new BeanType(scalar, List.of(), false, null, Map.of()), declaration, path);
    }
  }

  private void visitSubtypes(BeanType bean, @Nullable Declaration declaration, List<String> path) {
    Member parent = declaration == null ? null : declaration.member();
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
    visitMembers(bean, UnaryOperator.identity(), memberPath, new HashSet<>());
    for (Class<?> subtype : catalog.listSubtypes(bean, parent)) {
      if (catalog.describeType(subtype) instanceof BeanType owner) {
        visitMembers(owner, UnaryOperator.identity(), memberPath, new HashSet<>());
      }
    }
  }

  private void visitMembers(
      BeanType bean,
      UnaryOperator<String> toStoredName,
      List<String> path,
      Set<Class<?>> enclosingClasses) {
    enclosingClasses.add(bean.rawClass());
    for (Member member : bean.members()) {
      UnaryOperator<String> toOuterName = member.toStoredName();
      if (toOuterName == null) {
        if (toStoredName.apply(member.name()).equals(path.getFirst())) {
          visitType(
              member.type(),
              new Declaration(bean.rawClass(), member),
              path.subList(1, path.size()));
        }
      } else if (catalog.describeType(member.type()) instanceof BeanType part
          && !enclosingClasses.contains(part.rawClass())) {
        visitMembers(
            part, name -> toStoredName.apply(toOuterName.apply(name)), path, enclosingClasses);
      }
    }
    enclosingClasses.remove(bean.rawClass());
  }
}
