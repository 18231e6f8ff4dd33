package io.revmirror.client.internal.codec;

import io.revmirror.client.internal.codec.ClassDescription.Property;
import io.revmirror.client.internal.codec.JsonTree.ArrayTree;
import io.revmirror.client.internal.codec.JsonTree.ObjectTree;
import io.revmirror.client.internal.codec.JsonTree.Scalar;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Completes one JSON value with the members that the mapper omits, and gives them the {@code
 * ImpliedMarker}. An index reads such a member, and a set update or value guard matches with or
 * without it. See journal/implied-members.md.
 */
final class ImpliedMembers {
  /**
   * The encodings of one part of a value.
   *
   * @param configured as the application's mapper writes it
   * @param complete with the omitted members
   * @param reread what {@code configured} decodes to, with the omitted members
   */
  private record Encodings(JsonTree configured, JsonTree complete, JsonTree reread) {
    Encodings getPart(UnaryOperator<JsonTree> selector) {
      return new Encodings(
          selector.apply(configured), selector.apply(complete), selector.apply(reread));
    }

    boolean isOmitted() {
      return configured.equals(Scalar.ABSENT) && !complete.isNullOrAbsent();
    }

    /** An omitted {@code false} is not implied if a missing member decodes to {@code true}. */
    boolean isImplied() {
      return isOmitted() && (reread.isNullOrAbsent() || reread.equals(complete));
    }
  }

  private final JsonBinding<?> binding;
  private final ClassCatalog catalog;

  /** Whether to add members without an indexable value too, which only a comparison needs. */
  private final boolean isOperand;

  private boolean isAligned = true;

  private ImpliedMembers(JsonBinding<?> binding, ClassCatalog catalog, boolean isOperand) {
    this.binding = binding;
    this.catalog = catalog;
    this.isOperand = isOperand;
  }

  static ImpliedMembers createForRow(JsonBinding<?> binding, ClassCatalog catalog) {
    return new ImpliedMembers(binding, catalog, /* isOperand= */ false);
  }

  /**
   * Returns {@code operand} with the members of {@code inclusion}. Both it and the mapper's
   * encoding of {@code value} must decode to {@code value}.
   */
  static JsonTree completeOperand(
      JsonTree operand,
      Object value,
      Inclusion inclusion,
      JsonBinding<?> binding,
      ClassCatalog catalog)
      throws IOException {
    ImpliedMembers members = new ImpliedMembers(binding, catalog, /* isOperand= */ true);
    JsonTree configured = JsonText.parseTree(binding.writeValue(value, Inclusion.CONFIGURED));
    JsonTree complete = members.encodeTree(value, inclusion);
    return members.completeValue(operand, new Encodings(configured, complete, complete));
  }

  /** Returns whether the mapper omits a member of {@code value} that is not null. */
  boolean hasOmittedMember(Object value, byte[] configured) throws IOException {
    return !Arrays.equals(configured, binding.writeValue(value, Inclusion.ALWAYS))
        && !Arrays.equals(configured, binding.writeValue(value, Inclusion.NON_NULL));
  }

  /**
   * Returns {@code row} with the omitted members of {@code value}. Its arrays must have the order
   * of those of {@code value}. No set contains the row itself, so its own members get no marker.
   */
  byte[] completeRow(byte[] row, Object value) throws IOException {
    byte[] configured = binding.writeValue(value, Inclusion.CONFIGURED);
    JsonTree completed =
        completeValue(
            JsonText.parseTree(row),
            new Encodings(
                JsonText.parseTree(configured),
                encodeTree(value, Inclusion.NON_NULL),
                rereadTree(configured)));
    return JsonText.writeTree(
        completed instanceof ObjectTree ? new ObjectTree(completed.members()) : completed);
  }

  /** Returns false if {@link #completeRow} may have missed an object, as beside a skipped one. */
  boolean isAligned() {
    return isAligned;
  }

  /** The tree has the classes of its objects, and each set in its iteration order. */
  private JsonTree encodeTree(Object value, Inclusion inclusion) throws IOException {
    Map<String, Object> sources = new HashMap<>();
    byte[] json = binding.writeValue(value, inclusion, sources::put);
    sources.values().removeIf(Set.class::isInstance);
    return JsonText.parseTree(json, sources);
  }

  private JsonTree rereadTree(byte[] configured) {
    try {
      Object value = binding.readValue(configured);
      return value == null
          ? Scalar.ABSENT
          : JsonText.parseTree(binding.writeValue(value, Inclusion.NON_NULL));
    } catch (IOException _) {
      return Scalar.ABSENT; // The class requires an omitted member, so no other value lacks it.
    }
  }

  private JsonTree completeValue(JsonTree target, Encodings encodings) {
    JsonTree complete = encodings.complete();
    if (target instanceof ObjectTree object && complete instanceof ObjectTree) {
      return completeObject(object, encodings);
    }
    if (!(target instanceof ArrayTree) || !(complete instanceof ArrayTree)) {
      return target;
    }
    if (target.elements().size() != complete.elements().size()) {
      isAligned &= encodings.configured().equals(complete);
      return target;
    }
    return new ArrayTree(
        IntStream.range(0, target.elements().size())
            .mapToObj(
                index ->
                    completeValue(
                        target.getElement(index),
                        encodings.getPart(tree -> tree.getElement(index))))
            .toList());
  }

  private JsonTree completeObject(ObjectTree target, Encodings encodings) {
    JsonTree complete = encodings.complete();
    Map<String, String> storedNames = findStoredNames(target, complete);
    Map<String, JsonTree> members = new LinkedHashMap<>(target.members());
    Set<String> impliedNames = new HashSet<>(target.impliedNames());
    for (String name : complete.members().keySet()) {
      Encodings member = encodings.getPart(tree -> tree.getMember(name));
      JsonTree value = member.complete();
      String storedName = storedNames.getOrDefault(name, name);
      JsonTree stored = members.get(storedName);
      if (stored != null) {
        members.put(storedName, completeValue(stored, member));
      } else if (isOperand
          ? member.isOmitted() || value.isNullOrAbsent()
          : member.isOmitted() && containsScalar(value)) {
        members.put(name, value);
      }
      if (member.isOmitted() && members.containsKey(storedName)) {
        boolean hasValue = value.equals(members.get(storedName));
        isAligned &= hasValue;
        if (hasValue && member.isImplied()) {
          impliedNames.add(storedName);
        }
      }
    }
    return new ObjectTree(orderMembers(members, target, complete), Object.class, impliedNames);
  }

  /** Returns the aliases under which {@code target} has members, by the class's names for them. */
  private Map<String, String> findStoredNames(JsonTree target, JsonTree complete) {
    Map<String, String> storedNames = new HashMap<>();
    for (String name : target.members().keySet()) {
      Property property = catalog.findProperty(complete, name);
      if (property != null && !target.members().containsKey(property.name())) {
        storedNames.put(property.name(), name);
      }
    }
    return storedNames;
  }

  /** Moves each added member behind the member that precedes it in {@code complete}. */
  private static Map<String, JsonTree> orderMembers(
      Map<String, JsonTree> members, JsonTree target, JsonTree complete) {
    if (members.size() == target.members().size()) {
      return members;
    }
    Map<String, JsonTree> ordered = new LinkedHashMap<>();
    Map<String, Map<String, JsonTree>> successorsByName = new HashMap<>();
    Map<String, JsonTree> successors = ordered;
    for (String name : complete.members().keySet()) {
      JsonTree member = members.get(name);
      if (target.members().containsKey(name)) {
        successors = new LinkedHashMap<>();
        successorsByName.put(name, successors);
      } else if (member != null) {
        successors.put(name, member);
      }
    }
    for (String name : target.members().keySet()) {
      ordered.put(name, members.get(name));
      ordered.putAll(successorsByName.getOrDefault(name, Map.of()));
    }
    return ordered;
  }

  /** An index treats null and an empty array or object like a missing member. */
  private static boolean containsScalar(JsonTree value) {
    return value instanceof Scalar
        ? !value.isNullOrAbsent()
        : value.members().values().stream().anyMatch(ImpliedMembers::containsScalar)
            || value.elements().stream().anyMatch(ImpliedMembers::containsScalar);
  }
}
