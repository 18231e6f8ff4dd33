package io.revmirror.client.internal.codec;

import io.revmirror.client.internal.codec.JsonTree.ObjectTree;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/**
 * Finds, in linear time, the element of an old JSON array that each element of a new one came from.
 *
 * <p>Two elements match if they are equal in the members that the new array uses, or else if they
 * have the same identifier and it occurs once in each array. The identifier is the member {@code
 * id} or, without one, the first member of the new element.
 */
final class ElementMatcher {
  static final int NO_MATCH = -1;
  static final String ID_MEMBER = "id";

  private final List<JsonTree> oldElements;
  private final List<JsonTree> newElements;
  private final int[] oldIndexes;
  private final boolean[] isOldMatched;

  private ElementMatcher(List<JsonTree> oldElements, List<JsonTree> newElements) {
    this.oldElements = oldElements;
    this.newElements = newElements;
    oldIndexes = new int[newElements.size()];
    isOldMatched = new boolean[oldElements.size()];
    Arrays.fill(oldIndexes, NO_MATCH);
  }

  /** Returns for each of {@code newElements} an index in {@code oldElements}, or NO_MATCH. */
  static int[] matchElements(List<JsonTree> oldElements, List<JsonTree> newElements) {
    ElementMatcher matcher = new ElementMatcher(oldElements, newElements);
    matcher.matchByEquality();
    matcher.matchByIdentifier();
    return matcher.oldIndexes;
  }

  private void matchByEquality() {
    Set<String> usedNames = new HashSet<>();
    newElements.forEach(element -> usedNames.addAll(getMembers(element).keySet()));
    Map<JsonTree, Queue<Integer>> candidates = new HashMap<>();
    for (int index = 0; index < oldElements.size(); index++) {
      JsonTree projection = retainMembers(oldElements.get(index), usedNames);
      candidates.computeIfAbsent(projection, _ -> new ArrayDeque<>(1)).add(index);
    }
    for (int index = 0; index < newElements.size(); index++) {
      Queue<Integer> equalIndexes = candidates.get(newElements.get(index));
      if (equalIndexes != null && !equalIndexes.isEmpty()) {
        addMatch(equalIndexes.remove(), index);
      }
    }
  }

  private void matchByIdentifier() {
    Map<Map.Entry<String, JsonTree>, Integer> oldOwners = findMemberOwners(oldElements);
    findMemberOwners(newElements)
        .forEach(
            (member, newIndex) -> {
              if (newIndex != NO_MATCH
                  && isIdentifier(member.getKey(), newElements.get(newIndex))) {
                addMatch(oldOwners.getOrDefault(member, NO_MATCH), newIndex);
              }
            });
  }

  private static boolean isIdentifier(String memberName, JsonTree element) {
    Set<String> names = getMembers(element).keySet();
    return memberName.equals(names.contains(ID_MEMBER) ? ID_MEMBER : names.iterator().next());
  }

  private void addMatch(int oldIndex, int newIndex) {
    if (oldIndex != NO_MATCH && !isOldMatched[oldIndex] && oldIndexes[newIndex] == NO_MATCH) {
      isOldMatched[oldIndex] = true;
      oldIndexes[newIndex] = oldIndex;
    }
  }

  /** Maps each member to the index of the only element that has it, or to NO_MATCH. */
  private static Map<Map.Entry<String, JsonTree>, Integer> findMemberOwners(
      List<JsonTree> elements) {
    Map<Map.Entry<String, JsonTree>, Integer> owners = new LinkedHashMap<>();
    for (int index = 0; index < elements.size(); index++) {
      for (Map.Entry<String, JsonTree> member : getMembers(elements.get(index)).entrySet()) {
        owners.merge(member, index, (_, _) -> NO_MATCH);
      }
    }
    return owners;
  }

  private static JsonTree retainMembers(JsonTree element, Set<String> names) {
    if (names.containsAll(getMembers(element).keySet())) {
      return element;
    }
    Map<String, JsonTree> members = new LinkedHashMap<>(getMembers(element));
    members.keySet().retainAll(names);
    return new ObjectTree(members);
  }

  static Map<String, JsonTree> getMembers(JsonTree element) {
    return element instanceof ObjectTree(var members) ? members : Map.of();
  }
}
