package io.revmirror.client.internal.codec;

import io.revmirror.client.internal.codec.JsonTree.Scalar;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Pairs the elements of a stored array with those of its round trip through a class. The class may
 * reorder, skip and deduplicate them, as a Set does, and may drop, add or normalize their members.
 *
 * <p>Decoding the document with one element at a time always gives the answer, but costs the rest
 * of the document for each element. It is therefore used only for an element that no scalar
 * distinguishes from the others.
 */
final class StoredElements {
  /** A scalar and its member names within an element. Numbers are compared as doubles. */
  private record Leaf(String path, Object value) {}

  private final Map<Leaf, Set<Integer>> knownOwners = new HashMap<>();

  /** The occurrences of each leaf in the known array, minus those in the stored array. */
  private final Map<Leaf, Integer> countDifferences = new HashMap<>();

  /** The index of the first occurrence of each known element. */
  private final Map<JsonTree, Integer> knownIndexes = new HashMap<>();

  private final Set<JsonTree> repeatedElements = new HashSet<>();

  private StoredElements(List<JsonTree> stored, List<JsonTree> known) {
    for (int index = 0; index < known.size(); index++) {
      int firstIndex = knownIndexes.merge(known.get(index), index, Math::min);
      if (firstIndex != index) {
        repeatedElements.add(known.get(index));
      }
      visitLeaves(
          known.get(index),
          "",
          leaf -> {
            knownOwners.computeIfAbsent(leaf, _ -> new HashSet<>()).add(firstIndex);
            countDifferences.merge(leaf, 1, Integer::sum);
          });
    }
    for (JsonTree element : stored) {
      visitLeaves(element, "", leaf -> countDifferences.merge(leaf, -1, Integer::sum));
    }
  }

  /** Returns the round trip of each element of {@code stored}. */
  static List<JsonTree> findKnownElements(
      List<JsonTree> stored, List<JsonTree> known, RoundTrip elementRoundTrip) throws IOException {
    if (stored.equals(known) || (stored.size() == 1 && known.size() == 1)) {
      return known;
    }
    StoredElements pairing = new StoredElements(stored, known);
    List<JsonTree> result = new ArrayList<>();
    for (JsonTree element : stored) {
      Set<Integer> indexes = pairing.findKnownIndexes(element);
      JsonTree candidate = indexes.size() == 1 ? known.get(indexes.iterator().next()) : null;
      // Several known elements may be equal apart from the key order of their maps.
      result.add(
          candidate != null
                  && (!pairing.repeatedElements.contains(candidate)
                      || element.hasKeyOrderOf(candidate))
              ? candidate
              : elementRoundTrip.reencodeTree(element));
    }
    return result;
  }

  private Set<Integer> findKnownIndexes(JsonTree storedElement) {
    Integer equalIndex = knownIndexes.get(storedElement);
    if (equalIndex != null) {
      return Set.of(equalIndex);
    }
    Set<Integer> indexes = new HashSet<>();
    visitLeaves(
        storedElement,
        "",
        leaf -> {
          Set<Integer> owners = knownOwners.getOrDefault(leaf, Set.of());
          if (owners.size() == 1 && countDifferences.getOrDefault(leaf, 0) == 0) {
            indexes.addAll(owners);
          }
        });
    return indexes;
  }

  /** Skips members with default values, because the class also writes them for absent members. */
  private static void visitLeaves(JsonTree tree, String path, Consumer<Leaf> visitor) {
    if (tree instanceof Scalar scalar && (path.isEmpty() || !scalar.isDefaultValue())) {
      visitor.accept(new Leaf(path, scalar.isNumber() ? Double.valueOf(scalar.text()) : scalar));
    }
    tree.members().forEach((name, member) -> visitLeaves(member, path + "/" + name, visitor));
    tree.elements().forEach(element -> visitLeaves(element, path, visitor));
  }
}
