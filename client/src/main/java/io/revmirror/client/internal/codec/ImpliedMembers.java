package io.revmirror.client.internal.codec;

import io.revmirror.client.internal.codec.ClassDescription.Property;
import io.revmirror.client.internal.codec.JsonTree.ArrayTree;
import io.revmirror.client.internal.codec.JsonTree.ObjectTree;
import io.revmirror.client.internal.codec.JsonTree.Scalar;
import io.revmirror.engine.extract.ImpliedMarker;
import java.io.IOException;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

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
   */
  private record Encodings(JsonTree configured, JsonTree complete) {
    Encodings getMember(String name) {
      return new Encodings(configured.getMember(name), complete.getMember(name));
    }

    Encodings getElement(int index) {
      return new Encodings(configured.getElement(index), complete.getElement(index));
    }

    Encodings map(UnaryOperator<JsonTree> mapper) {
      return new Encodings(mapper.apply(configured), mapper.apply(complete));
    }

    boolean isOmitted() {
      return configured.equals(Scalar.ABSENT) && !complete.isNullOrAbsent();
    }
  }

  private static final List<JsonTree> DEFAULT_VALUES =
      List.of(
          new Scalar("0", false),
          new Scalar("", true),
          new Scalar("false", false),
          new ArrayTree(List.of()),
          new ObjectTree(Map.of()));

  private final JsonBinding<?> binding;
  private final ClassCatalog catalog;
  private final MarkerCandidates candidates = new MarkerCandidates();

  /** An operand also gets the members that the mapper writes, because the caller may omit any. */
  private final boolean isOperand;

  /** The null members that were added to an operand, and that the mapper omits. */
  private final Set<MemberName> addedNulls = new HashSet<>();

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
   * Returns {@code operand} with the members of {@code inclusion}, or unchanged if it would then
   * decode to another value of {@code type}.
   */
  static JsonTree completeOperand(
      JsonTree operand,
      Type type,
      Inclusion inclusion,
      JsonBinding<?> binding,
      ClassCatalog catalog)
      throws IOException {
    Object value = binding.readValue(JsonText.writeTree(operand), type);
    if (value == null) {
      return operand;
    }
    ImpliedMembers members = new ImpliedMembers(binding, catalog, /* isOperand= */ true);
    Encodings encodings = members.encodeValue(value, inclusion);
    if (binding.hasRootName()) {
      encodings = encodings.getMember(encodings.complete().members().keySet().iterator().next());
    }
    // Default typing wraps a value only where its declared type is known to the writer.
    String typeId = value.getClass().getName();
    if (operand.getElement(0).equals(new Scalar(typeId, true))
        && encodings.complete() instanceof ObjectTree) {
      encodings = encodings.map(tree -> new ArrayTree(List.of(operand.getElement(0), tree)));
    } else if (operand.members().containsKey(typeId)
        && !encodings.complete().members().containsKey(typeId)) {
      encodings = encodings.map(tree -> new ObjectTree(Map.of(typeId, tree)));
    }
    JsonTree completed = members.completeValue(operand, encodings, /* isRepeated= */ false);
    MarkerCandidates.ValueCheck check =
        tree -> members.isSameValue(value, binding.readValue(JsonText.writeTree(tree), type));
    return check.isSameValue(completed)
        ? members.markAmbiguousNulls(
            completed, members.candidates.markMembers(completed, check), value, type)
        : operand;
  }

  /**
   * Returns {@code marked} with a marker on each added null for which the mapper would also omit
   * another value, such as a boxed 0. The leader then refuses a removal that could mean either.
   */
  private JsonTree markAmbiguousNulls(JsonTree completed, JsonTree marked, Object value, Type type)
      throws IOException {
    JsonTree result = marked;
    for (MemberName member : addedNulls) {
      byte[] configured = binding.writeValue(value, Inclusion.CONFIGURED);
      for (JsonTree other : DEFAULT_VALUES) {
        try {
          Object decoded =
              binding.readValue(JsonText.writeTree(replaceNulls(completed, member, other)), type);
          if (decoded != null
              && Arrays.equals(configured, binding.writeValue(decoded, Inclusion.CONFIGURED))
              && !isSameValue(value, decoded)) {
            result = replaceNulls(result, member, Scalar.NULL);
            break;
          }
        } catch (IOException _) {
          // The member has another type.
        }
      }
    }
    return result;
  }

  /** Gives {@code member} the marked value {@code replacement} wherever it is null. */
  private static JsonTree replaceNulls(JsonTree tree, MemberName member, JsonTree replacement) {
    return tree.mapObjects(
        object -> {
          if (object.sourceClass() != member.owner()
              || !object.getMember(member.name()).equals(Scalar.NULL)) {
            return object;
          }
          Map<String, JsonTree> members = new LinkedHashMap<>(object.members());
          members.put(member.name(), replacement);
          Map<String, ImpliedMarker> markers = new HashMap<>(object.markers());
          markers.put(member.name(), ImpliedMarker.DEFAULT_VALUE);
          return new ObjectTree(members, object.sourceClass(), markers);
        });
  }

  /** Returns whether the mapper omits a member of {@code value} that is not null. */
  boolean hasOmittedMember(Object value, byte[] configured) {
    try {
      return !Arrays.equals(configured, binding.writeValue(value, Inclusion.ALWAYS))
          && !Arrays.equals(configured, binding.writeValue(value, Inclusion.NON_NULL));
    } catch (IOException _) {
      return true; // The mapper omits a member that it cannot encode.
    }
  }

  /**
   * Returns {@code row} with the omitted members of {@code value}. Its arrays must have the order
   * of those of {@code value}.
   */
  byte[] completeRow(byte[] row, Object value) throws IOException {
    JsonTree completed =
        completeValue(
            JsonText.parseTree(row),
            encodeValue(value, Inclusion.NON_NULL),
            /* isRepeated= */ false);
    return JsonText.writeTree(
        candidates.markMembers(
            completed, tree -> isSameValue(value, binding.readValue(JsonText.writeTree(tree)))));
  }

  /** Returns false if {@link #completeRow} may have missed an object, as beside a skipped one. */
  boolean isAligned() {
    return isAligned;
  }

  private boolean isSameValue(Object value, @Nullable Object decoded) throws IOException {
    return decoded != null
        && ValueComparison.findDifference(value, decoded, binding, catalog) == null;
  }

  /** The complete tree has the classes of its objects, and each set in its iteration order. */
  private Encodings encodeValue(Object value, Inclusion inclusion) throws IOException {
    JsonTree configured = JsonText.parseTree(binding.writeValue(value, Inclusion.CONFIGURED));
    Set<MemberName> skippedMembers = new HashSet<>();
    while (true) {
      Map<String, Object> sources = new HashMap<>();
      try {
        byte[] json = binding.writeValue(value, inclusion, skippedMembers, sources::put);
        sources.values().removeIf(Set.class::isInstance);
        return new Encodings(configured, JsonText.parseTree(json, sources));
      } catch (MemberEncodingException e) {
        // No row can hold this value, such as Instant.MAX, so it stays omitted.
        if (!skippedMembers.add(e.getMember())) {
          throw e;
        }
      }
    }
  }

  /** {@code isRepeated} tells whether {@code target} is inside an array or a map. */
  private JsonTree completeValue(JsonTree target, Encodings encodings, boolean isRepeated) {
    JsonTree complete = encodings.complete();
    if (target instanceof ObjectTree object && complete instanceof ObjectTree source) {
      return completeObject(object, source, encodings, isRepeated || source.isMap());
    }
    if (!(target instanceof ArrayTree) || !(complete instanceof ArrayTree)) {
      return target;
    }
    if (!isOperand && target.elements().size() != complete.elements().size()) {
      isAligned &= encodings.configured().equals(complete);
      return target;
    }
    List<JsonTree> elements = new ArrayList<>();
    for (JsonTree element : target.elements()) {
      int index = isOperand ? findElement(element, elements.size(), encodings) : elements.size();
      elements.add(completeValue(element, encodings.getElement(index), /* isRepeated= */ true));
    }
    return new ArrayTree(elements);
  }

  /** A class may sort or deduplicate an operand's array, which moves the element at index. */
  private static int findElement(JsonTree element, int index, Encodings array) {
    if (!(element instanceof ObjectTree) || isFormOf(element, array.getElement(index))) {
      return index;
    }
    return IntStream.range(0, array.complete().elements().size())
        .filter(other -> isFormOf(element, array.getElement(other)))
        .findFirst()
        .orElse(index);
  }

  /** Returns whether {@code target} lacks only default values, and has the same other scalars. */
  private static boolean isFormOf(JsonTree target, Encodings encodings) {
    JsonTree complete = encodings.complete();
    if (target.isNullOrAbsent()) {
      return encodings.isOmitted() || complete.isDefaultValue();
    }
    return complete instanceof Scalar
        ? complete.equals(target)
        : complete.members().keySet().stream()
            .allMatch(name -> isFormOf(target.getMember(name), encodings.getMember(name)));
  }

  private JsonTree completeObject(
      ObjectTree target, ObjectTree complete, Encodings encodings, boolean isRepeated) {
    Map<String, String> storedNames = findStoredNames(target, complete);
    Map<String, JsonTree> members = new LinkedHashMap<>(target.members());
    for (String name : complete.members().keySet()) {
      Encodings member = encodings.getMember(name);
      JsonTree value = member.complete();
      String storedName = storedNames.getOrDefault(name, name);
      JsonTree stored = members.get(storedName);
      if (stored != null) {
        members.put(storedName, completeValue(stored, member, isRepeated));
      } else if (isOperand || (member.isOmitted() && containsScalar(value))) {
        members.put(name, value);
        if (value.equals(Scalar.NULL) && member.configured().equals(Scalar.ABSENT)) {
          addedNulls.add(new MemberName(complete.sourceClass(), name));
        }
      } else {
        continue;
      }
      JsonTree completed = members.getOrDefault(storedName, value);
      boolean hasValue = value.equals(completed);
      isAligned &= hasValue || !member.isOmitted();
      // Each candidate may cost one decoding, so an operand's collections give only likely ones.
      boolean isOmitted = member.isOmitted() && encodings.configured() instanceof ObjectTree;
      boolean isCandidate =
          (hasValue && isOmitted)
              || (isOperand && (stored == null || !isRepeated || completed.isDefaultValue()));
      if (isCandidate && !complete.isMap() && !completed.isNullOrAbsent()) {
        candidates.addMember(complete.sourceClass(), storedName, completed, isOmitted);
      }
    }
    Map<String, ImpliedMarker> markers = new HashMap<>(target.markers());
    markers.putAll(complete.markers());
    markers.keySet().retainAll(members.keySet());
    return new ObjectTree(orderMembers(members, target, complete), complete.sourceClass(), markers);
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
