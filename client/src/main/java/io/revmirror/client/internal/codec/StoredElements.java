package io.revmirror.client.internal.codec;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/**
 * Pairs the elements of a stored array with those of its round trip through a class. The class may
 * reorder and deduplicate them, as a Set does, and may drop, add or normalize their members.
 *
 * <p>Elements are compared by the <em>stable</em> members: those whose values over the whole array
 * are the same in both. Elements that these cannot distinguish are paired in order.
 */
final class StoredElements {
  private static final JsonTree NULL = new JsonTree.Scalar("null", false);

  private StoredElements() {}

  /** Returns the stored form of each known element, or the element itself if there is none. */
  static List<JsonTree> findOriginals(List<JsonTree> stored, List<JsonTree> known) {
    Map<String, Set<JsonTree>> stableMembers = collectMemberValues(stored);
    stableMembers.entrySet().retainAll(collectMemberValues(known).entrySet());
    Set<String> stableNames = stableMembers.keySet();

    Map<Map<String, JsonTree>, Queue<JsonTree>> candidates = new HashMap<>();
    for (JsonTree element : stored) {
      candidates
          .computeIfAbsent(selectMembers(element, stableNames), _ -> new ArrayDeque<>(1))
          .add(element);
    }
    List<JsonTree> originals = new ArrayList<>(known.size());
    for (JsonTree element : known) {
      Queue<JsonTree> matches = candidates.get(selectMembers(element, stableNames));
      originals.add(matches == null || matches.isEmpty() ? element : matches.remove());
    }
    return originals;
  }

  private static Map<String, Set<JsonTree>> collectMemberValues(List<JsonTree> elements) {
    Map<String, List<JsonTree>> valuesByName = new HashMap<>();
    for (JsonTree element : elements) {
      copyNonNullMembers(element)
          .forEach(
              (name, value) ->
                  valuesByName.computeIfAbsent(name, _ -> new ArrayList<>()).add(value));
    }
    Map<String, Set<JsonTree>> distinctValuesByName = new HashMap<>();
    valuesByName.forEach(
        (name, values) -> {
          if (values.size() < elements.size()) {
            values.add(NULL);
          }
          distinctValuesByName.put(name, new HashSet<>(values));
        });
    return distinctValuesByName;
  }

  private static Map<String, JsonTree> selectMembers(JsonTree element, Set<String> names) {
    Map<String, JsonTree> members = copyNonNullMembers(element);
    members.keySet().retainAll(names);
    return members;
  }

  /** An element that is not an object counts as one member with an empty name. */
  private static Map<String, JsonTree> copyNonNullMembers(JsonTree element) {
    Map<String, JsonTree> members =
        new HashMap<>(element instanceof JsonTree.ObjectTree(var all) ? all : Map.of("", element));
    members.values().removeIf(NULL::equals);
    return members;
  }
}
