package io.revmirror.client.internal.codec;

import io.revmirror.client.internal.codec.JsonTree.ArrayTree;
import io.revmirror.client.internal.codec.JsonTree.ObjectTree;
import io.revmirror.client.internal.codec.JsonTree.Scalar;
import io.revmirror.client.internal.codec.decoder.TypeDescription.BeanType;
import io.revmirror.client.internal.codec.decoder.TypeDescription.MapType;
import io.revmirror.client.internal.codec.decoder.TypeDescription.WrapperType;
import java.io.IOException;
import java.lang.reflect.Type;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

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
      List<JsonTree> results =
          PointerTypes.resolvePointer(rootClass, pointer, catalog).getTargets().stream()
              .map(target -> completeValue(value, target.type(), inclusion))
              .distinct()
              .toList();
      return results.size() == 1
          ? JsonText.writeTree(isElement ? results.getFirst().getElement(0) : results.getFirst())
          : operand;
    } catch (IOException _) {
      return operand; // The leader names the limit that it exceeds.
    }
  }

  private JsonTree completeValue(JsonTree value, Type type, Inclusion inclusion) {
    if (value instanceof Scalar) {
      return value;
    }
    return switch (catalog.describeType(type)) {
      case WrapperType(Type content, boolean isArray) when isArray && value instanceof ArrayTree ->
          new ArrayTree(
              value.elements().stream()
                  .map(element -> completeValue(element, content, inclusion))
                  .toList());
      case WrapperType(Type content, boolean isArray) when !isArray && !content.equals(type) ->
          completeValue(value, content, inclusion);
      case MapType map when value instanceof ObjectTree -> {
        Map<String, JsonTree> entries = new LinkedHashMap<>(value.members());
        entries.replaceAll((_, entry) -> completeValue(entry, map.valueType(), inclusion));
        yield new ObjectTree(entries);
      }
      case BeanType _ -> completeBean(value, type, inclusion);
      default -> value;
    };
  }

  private JsonTree completeBean(JsonTree value, Type type, Inclusion inclusion) {
    try {
      Object decoded = binding.readValue(JsonText.writeTree(value), type);
      if (decoded == null) {
        return value;
      }
      // An omitted empty list that reads back as null is another value than a missing one.
      Object reread = binding.readValue(binding.writeValue(decoded, Inclusion.CONFIGURED), type);
      return reread == null
              || ValueComparison.findDifference(decoded, reread, binding, catalog) != null
          ? value
          : ImpliedMembers.completeOperand(value, decoded, inclusion, binding, catalog);
    } catch (IOException _) {
      return value; // An element may belong to another version of the class.
    }
  }
}
