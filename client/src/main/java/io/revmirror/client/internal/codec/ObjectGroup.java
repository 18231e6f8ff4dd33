package io.revmirror.client.internal.codec;

import io.revmirror.client.internal.codec.JsonTree.Scalar;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Objects at one path of a row, and those in the encoding of its decoded value. Their array indexes
 * need not correspond, because a set or a constructor may reorder or drop elements.
 */
record ObjectGroup(List<JsonTree> stored, List<JsonTree> known) {
  /** A scalar at {@code path}, which has no array indexes, within an object's member. */
  private record Leaf(String memberName, String path, JsonTree value) {}

  boolean hasStoredObjectWithout(String memberName) {
    return stored.stream().anyMatch(object -> !object.members().containsKey(memberName));
  }

  /**
   * Groups the objects by those of their scalars that occur equally often on both sides, which
   * excludes unknown members, defaults and converted values. Each group has a stored object.
   *
   * @param isIgnored takes a known object and a member name, which is then ignored in all objects
   */
  List<ObjectGroup> splitByValues(BiPredicate<JsonTree, String> isIgnored) {
    Set<String> ignoredNames =
        known.stream()
            .flatMap(
                object ->
                    object.members().keySet().stream().filter(name -> isIgnored.test(object, name)))
            .collect(Collectors.toSet());
    Map<Leaf, Long> knownCounts = countLeaves(known);
    Map<Leaf, Integer> leafIds = new HashMap<>();
    countLeaves(stored)
        .forEach(
            (leaf, count) -> {
              if (count.equals(knownCounts.get(leaf))
                  && !ignoredNames.contains(leaf.memberName())) {
                leafIds.put(leaf, leafIds.size());
              }
            });
    Function<JsonTree, List<Integer>> toKey =
        object ->
            streamLeaves(object)
                .flatMap(leaf -> Stream.ofNullable(leafIds.get(leaf)))
                .distinct()
                .sorted()
                .toList();
    Map<List<Integer>, List<JsonTree>> knownByKey =
        known.stream().collect(Collectors.groupingBy(toKey));
    return stored.stream().collect(Collectors.groupingBy(toKey)).entrySet().stream()
        .map(
            entry ->
                new ObjectGroup(
                    entry.getValue(), knownByKey.getOrDefault(entry.getKey(), List.of())))
        .toList();
  }

  private static Map<Leaf, Long> countLeaves(List<JsonTree> objects) {
    return objects.stream()
        .flatMap(ObjectGroup::streamLeaves)
        .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
  }

  private static Stream<Leaf> streamLeaves(JsonTree object) {
    Stream.Builder<Leaf> leaves = Stream.builder();
    object.members().forEach((name, member) -> addLeaves(name, "", member, leaves));
    return leaves.build();
  }

  private static void addLeaves(
      String memberName, String path, JsonTree tree, Stream.Builder<Leaf> leaves) {
    if (tree instanceof Scalar) {
      leaves.add(new Leaf(memberName, path, tree));
    }
    tree.elements().forEach(element -> addLeaves(memberName, path, element, leaves));
    tree.members()
        .forEach(
            (name, member) ->
                addLeaves(memberName, ValueEncoder.appendName(path, name), member, leaves));
  }
}
