package io.revmirror.client.internal.codec;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.revmirror.client.internal.codec.JsonTree.ArrayTree;
import io.revmirror.client.internal.codec.JsonTree.ObjectTree;
import io.revmirror.client.internal.codec.JsonTree.Scalar;
import io.revmirror.client.internal.codec.PointerTypes.Declaration;
import io.revmirror.client.internal.codec.PointerTypes.Target;
import io.revmirror.client.internal.codec.decoder.TypeDescription.BeanType;
import io.revmirror.client.internal.codec.decoder.TypeDescription.MapType;
import io.revmirror.client.internal.codec.decoder.TypeDescription.ScalarType;
import io.revmirror.client.internal.codec.decoder.TypeDescription.WrapperType;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.extract.ImpliedMarker;
import io.revmirror.engine.model.Keys;
import java.io.IOException;
import java.lang.reflect.Type;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Completes the operands of set updates and value guards with the {@link ImpliedMembers} of a
 * table's class. An operand then matches a stored object with or without those members, and an
 * added element has them for indexes. Thread-safe.
 */
public final class TypedOperands {
  /** What an operand stands for, in relation to the value at its pointer. */
  public enum Role {
    /** It is stored, so it gets no null member, which a schema could refuse. */
    ADDED_ELEMENT,
    REMOVED_ELEMENT,
    EXPECTED_VALUE
  }

  private final Class<?> rootClass;
  private final JsonBinding<?> binding;
  private final ClassCatalog catalog;

  TypedOperands(Class<?> rootClass, JsonBinding<?> binding, ClassCatalog catalog) {
    this.rootClass = rootClass;
    this.binding = binding;
    this.catalog = catalog;
  }

  /** Returns {@code operand} itself if the class does not tell which members it implies. */
  public byte[] completeOperand(String pointer, byte[] operand, Role role) {
    if (operand[0] != '{' && operand[0] != '[') {
      return operand;
    }
    try {
      JsonTree tree = JsonText.parseTree(operand);
      boolean isElement = role != Role.EXPECTED_VALUE;
      JsonTree value = isElement ? new ArrayTree(List.of(tree)) : tree;
      Inclusion inclusion = role == Role.ADDED_ELEMENT ? Inclusion.NON_NULL : Inclusion.ALWAYS;
      var targets = PointerTypes.resolvePointer(rootClass, pointer, binding, catalog).getTargets();
      if (!targets.isEmpty() && targets.stream().allMatch(target -> isExact(value, target))) {
        return addPrefix(ImpliedMarker.EXACT_OPERAND_PREFIX, operand);
      }
      List<JsonTree> results =
          targets.stream()
              .map(target -> completeValue(value, target.type(), target.declaration(), inclusion))
              .distinct()
              .toList();
      if (results.size() != 1 || !hasCompletedObject(results.getFirst())) {
        return operand;
      }
      return addPrefix(
          ImpliedMarker.OPERAND_PREFIX,
          JsonText.writeTree(isElement ? results.getFirst().getElement(0) : results.getFirst()));
    } catch (IOException _) {
      return operand; // The leader names the limit that it exceeds.
    }
  }

  private static byte[] addPrefix(String prefix, byte[] operand) {
    return new ByteWriter().writeRaw(Keys.fromString(prefix)).writeRaw(operand).toByteArray();
  }

  private boolean isExact(JsonTree value, Target target) {
    return target.declaration() != null
        && !target.declaration().member().isCustom()
        && hasOnlyMaps(value, target.type());
  }

  /** Returns whether each object in {@code value} is a map, for which no mapper has defaults. */
  private boolean hasOnlyMaps(JsonTree value, Type type) {
    return switch (catalog.describeType(type)) {
      case WrapperType(Type content, boolean isArray) when isArray && value instanceof ArrayTree ->
          value.elements().stream().allMatch(element -> hasOnlyMaps(element, content));
      // A map of Object can be the untyped view of a class.
      case MapType map when value instanceof ObjectTree ->
          !isUntyped(map.valueType())
              && value.members().values().stream()
                  .allMatch(entry -> hasOnlyMaps(entry, map.valueType()));
      default -> value instanceof Scalar;
    };
  }

  private boolean isUntyped(Type type) {
    return catalog.describeType(type) instanceof ScalarType(Class<?> scalar)
        && (scalar == Object.class || binding.getVersion().containsClass(scalar));
  }

  private static boolean hasCompletedObject(JsonTree value) {
    return (value instanceof ObjectTree object && object.sourceClass() != Object.class)
        || value.members().values().stream().anyMatch(TypedOperands::hasCompletedObject)
        || value.elements().stream().anyMatch(TypedOperands::hasCompletedObject);
  }

  private JsonTree completeValue(
      JsonTree value, Type type, @Nullable Declaration parent, Inclusion inclusion) {
    if (value instanceof Scalar) {
      return value;
    }
    return switch (catalog.describeType(type)) {
      case WrapperType(Type content, boolean isArray) when isArray && value instanceof ArrayTree ->
          new ArrayTree(
              value.elements().stream()
                  .map(element -> completeValue(element, content, parent, inclusion))
                  .toList());
      case WrapperType(Type content, boolean isArray) when !isArray && !content.equals(type) ->
          completeValue(value, content, parent, inclusion);
      case MapType map when value instanceof ObjectTree -> {
        Map<String, JsonTree> entries = new LinkedHashMap<>(value.members());
        entries.replaceAll((_, entry) -> completeValue(entry, map.valueType(), parent, inclusion));
        yield new ObjectTree(entries);
      }
      case BeanType bean when parent != null && parent.member().typeInfo() != null ->
          completeSubtype(value, type, bean, parent, inclusion);
      case ScalarType(Class<?> base) when parent != null && parent.member().typeInfo() != null ->
          completeSubtype(value, type, BeanType.ofEmpty(base), parent, inclusion);
      case BeanType _ -> completeBean(value, type, inclusion);
      case ScalarType _ when catalog.hasDefaultTypeId(type) -> completeBean(value, type, inclusion);
      default -> value;
    };
  }

  /** The mapper applies the {@code JsonTypeInfo} of {@code parent} only inside its owner. */
  private JsonTree completeSubtype(
      JsonTree value, Type type, BeanType base, Declaration parent, Inclusion inclusion) {
    JsonTypeInfo.Value info = base.findTypeInfo(parent.member());
    if (info == null) {
      return completeBean(value, type, inclusion);
    }
    if (info.getInclusionType() == JsonTypeInfo.As.WRAPPER_OBJECT) {
      Map<String, JsonTree> wrapper = new LinkedHashMap<>(value.members());
      wrapper.replaceAll(
          (id, bean) ->
              completeBean(bean, findSubtype(new Scalar(id, true), type, parent), inclusion));
      return value instanceof ObjectTree ? new ObjectTree(wrapper) : value;
    }
    if (value.elements().size() == 2) {
      JsonTree id = value.getElement(0);
      return new ArrayTree(
          List.of(id, completeBean(value.getElement(1), findSubtype(id, type, parent), inclusion)));
    }
    String idName =
        Objects.requireNonNullElse(
            info.getPropertyName(), Objects.toString(info.getIdType().getDefaultPropertyName()));
    JsonTree completed =
        completeBean(value, findSubtype(value.getMember(idName), type, parent), inclusion);
    if (!(completed instanceof ObjectTree object) || !object.members().containsKey(idName)) {
      return completed;
    }
    Map<String, ImpliedMarker> markers = new HashMap<>(object.markers());
    markers.put(idName, ImpliedMarker.TYPE_ID);
    return new ObjectTree(object.members(), object.sourceClass(), markers);
  }

  /** Returns {@code type} itself if {@code id} selects no subtype that the mapper reads. */
  private Type findSubtype(JsonTree id, Type type, Declaration parent) {
    try {
      return binding
          .createInspector()
          .resolveTypeId(
              parent.owner(),
              parent.member().name(),
              type,
              id instanceof Scalar scalar && !scalar.isNullOrAbsent() ? scalar.text() : null);
    } catch (IOException | RuntimeException _) {
      return type; // An element may belong to another version of the class.
    }
  }

  private JsonTree completeBean(JsonTree value, Type type, Inclusion inclusion) {
    try {
      return ImpliedMembers.completeOperand(value, type, inclusion, binding, catalog);
    } catch (IOException _) {
      return value; // An element may belong to another version of the class.
    }
  }
}
