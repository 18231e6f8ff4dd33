package io.revmirror.client.internal.codec;

import io.revmirror.client.internal.codec.JsonTree.ArrayTree;
import io.revmirror.client.internal.codec.JsonTree.ObjectTree;
import io.revmirror.client.internal.codec.JsonTree.Scalar;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a value as its mapper does, but also writes each omitted member that would decode to
 * another value than null, such as the initial value of its field, or that an index needs.
 */
final class ValueEncoder {
  /** A member that an encoding lacks. {@code path} has no array indexes, so sets compare too. */
  private record OmittedMember(String path, JsonTree value) {}

  private final JsonBinding<?> binding;

  ValueEncoder(JsonBinding<?> binding) {
    this.binding = binding;
  }

  /** {@code isIndexed} takes the JSON Pointer of a member, without array indexes. */
  byte[] encodeValue(Object value, Predicate<String> isIndexed) throws IOException {
    return restoreOmittedMembers(
        value, binding.writeValue(value, MemberScope.CONFIGURED), isIndexed);
  }

  JsonTree encodeTree(Object value, Predicate<String> isIndexed) throws IOException {
    Map<String, Object> sources = new HashMap<>();
    byte[] configured = binding.writeValue(value, MemberScope.CONFIGURED, sources::put);
    byte[] restored = restoreOmittedMembers(value, configured, isIndexed);
    if (!Arrays.equals(restored, configured)) {
      binding.writeValue(value, MemberScope.UNFILTERED, sources::put);
    }
    return JsonText.parseTree(restored, sources);
  }

  /**
   * Returns the result of {@link #encodeCompletely} with its source classes, or an absent value.
   */
  JsonTree describeValue(Object value) {
    for (MemberScope scope : List.of(MemberScope.values()).reversed()) {
      Map<String, Object> sources = new HashMap<>();
      try {
        return JsonText.parseTree(binding.writeValue(value, scope, sources::put), sources);
      } catch (IOException | RuntimeException _) {
        // A narrower scope may lack the member that the mapper cannot write.
      }
    }
    return Scalar.ABSENT;
  }

  /** Returns the encoding in the widest scope in which the mapper can write {@code value}. */
  byte @Nullable [] encodeCompletely(Object value) {
    for (MemberScope scope : List.of(MemberScope.values()).reversed()) {
      byte[] json = tryWrite(value, scope);
      if (json != null) {
        return json;
      }
    }
    return null;
  }

  private byte[] restoreOmittedMembers(Object value, byte[] configured, Predicate<String> isIndexed)
      throws IOException {
    byte[] expected = tryWrite(value, MemberScope.UNFILTERED);
    if (expected == null || Arrays.equals(expected, configured)) {
      return configured;
    }
    byte[] actual = tryReencode(configured);
    if (actual == null) {
      return configured;
    }
    JsonTree configuredTree = JsonText.parseTree(configured);
    JsonTree expectedTree = JsonText.parseTree(expected);
    Set<OmittedMember> omitted = countOmittedMembers(configuredTree, expectedTree).keySet();
    Set<OmittedMember> added = new LinkedHashSet<>();
    if (!Arrays.equals(actual, expected)) {
      added.addAll(omitted);
      retainAlteredMembers(added, expectedTree, actual, JsonTree::isNullOrAbsent);
      removeUnreadableNulls(added, configuredTree, expectedTree);
    }
    // An omitted member that decodes to its value has an index key only if it is stored.
    omitted.removeIf(member -> member.value().isNullOrAbsent() || isEmptyContainer(member.value()));
    if (!omitted.isEmpty()) {
      Map<String, List<JsonTree>> actualValues =
          collectValues(JsonText.parseTree(actual), "", new HashMap<>());
      for (OmittedMember member : omitted) {
        if (actualValues.getOrDefault(member.path(), List.of()).contains(member.value())
            && isIndexed.test(member.path())) {
          added.add(member);
        }
      }
    }
    return added.isEmpty()
        ? configured
        : JsonText.writeTree(addMembers(configuredTree, expectedTree, "", added));
  }

  /**
   * Removes the nulls that the class rejects or replaces with its default even if they are written.
   *
   * @throws IOException if the class rejects another value, or adds elements to a collection
   */
  private void removeUnreadableNulls(
      Set<OmittedMember> members, JsonTree configured, JsonTree expected) throws IOException {
    if (members.isEmpty()) {
      return;
    }
    byte[] actual = tryReencode(JsonText.writeTree(addMembers(configured, expected, "", members)));
    if (actual == null) {
      for (OmittedMember member : List.copyOf(members)) {
        if (member.value().isNullOrAbsent()
            && tryReencode(JsonText.writeTree(addMembers(configured, expected, "", Set.of(member))))
                == null) {
          members.remove(member);
        }
      }
      actual = tryReencode(JsonText.writeTree(addMembers(configured, expected, "", members)));
    }
    Set<OmittedMember> altered = new LinkedHashSet<>(members);
    if (actual != null) {
      // A class may read a stored null as an empty value.
      retainAlteredMembers(altered, expected, actual, JsonTree::isDefaultValue);
    }
    for (OmittedMember member : altered) {
      if (member.value().isNullOrAbsent()) {
        members.remove(member);
      } else if (actual == null || !(member.value() instanceof Scalar)) {
        throw new IOException(
            "member %s would not decode to the new value, whether it is omitted or written"
                .formatted(member.path()));
      }
    }
  }

  private static boolean isEmptyContainer(JsonTree tree) {
    return !(tree instanceof Scalar) && tree.isDefaultValue();
  }

  static String appendName(String pointer, String name) {
    return pointer + "/" + name.replace("~", "~0").replace("/", "~1");
  }

  /**
   * Retains the members at whose path {@code actual} has more other values than {@code expected}.
   * Values that satisfy {@code isAccepted} do not count.
   */
  private static void retainAlteredMembers(
      Set<OmittedMember> members, JsonTree expected, byte[] actual, Predicate<JsonTree> isAccepted)
      throws IOException {
    Map<String, List<JsonTree>> expectedValues = collectValues(expected, "", new HashMap<>());
    Map<String, List<JsonTree>> actualValues =
        collectValues(JsonText.parseTree(actual), "", new HashMap<>());
    members.removeIf(
        member -> {
          Predicate<JsonTree> isOther = isAccepted.or(member.value()::equals).negate();
          return actualValues.getOrDefault(member.path(), List.of()).stream()
                  .filter(isOther)
                  .count()
              <= expectedValues.getOrDefault(member.path(), List.of()).stream()
                  .filter(isOther)
                  .count();
        });
  }

  private static Map<String, List<JsonTree>> collectValues(
      JsonTree tree, String path, Map<String, List<JsonTree>> valuesByPath) {
    tree.members()
        .forEach(
            (name, member) -> {
              String memberPath = appendName(path, name);
              valuesByPath.computeIfAbsent(memberPath, _ -> new ArrayList<>()).add(member);
              collectValues(member, memberPath, valuesByPath);
            });
    tree.elements().forEach(element -> collectValues(element, path, valuesByPath));
    return valuesByPath;
  }

  /** Returns {@code narrow} with the {@code added} members of {@code wide}, of the same value. */
  private static JsonTree addMembers(
      JsonTree narrow, JsonTree wide, String path, Set<OmittedMember> added) {
    if (narrow instanceof ObjectTree) {
      Map<String, JsonTree> members = new LinkedHashMap<>(narrow.members());
      wide.members()
          .forEach(
              (name, member) ->
                  members.put(
                      name,
                      addMembers(narrow.getMember(name), member, appendName(path, name), added)));
      members.values().removeIf(Scalar.ABSENT::equals);
      return new ObjectTree(members);
    }
    if (narrow instanceof ArrayTree) {
      return new ArrayTree(
          IntStream.range(0, narrow.elements().size())
              .mapToObj(
                  index ->
                      addMembers(narrow.getElement(index), wide.getElement(index), path, added))
              .toList());
    }
    return narrow.equals(Scalar.ABSENT) && added.contains(new OmittedMember(path, wide))
        ? wide
        : narrow;
  }

  private static Map<OmittedMember, Integer> countOmittedMembers(JsonTree narrow, JsonTree wide) {
    Map<OmittedMember, Integer> counts = new LinkedHashMap<>();
    visitOmittedMembers(narrow, wide, "", member -> counts.merge(member, 1, Integer::sum));
    return counts;
  }

  /** Visits the members of {@code wide} that {@code narrow}, of the same value, lacks. */
  private static void visitOmittedMembers(
      JsonTree narrow, JsonTree wide, String path, Consumer<OmittedMember> visitor) {
    if (narrow.equals(Scalar.ABSENT)) {
      visitor.accept(new OmittedMember(path, wide));
      return;
    }
    wide.members()
        .forEach(
            (name, member) ->
                visitOmittedMembers(
                    narrow.getMember(name), member, appendName(path, name), visitor));
    for (int index = 0; index < wide.elements().size(); index++) {
      visitOmittedMembers(narrow.getElement(index), wide.getElement(index), path, visitor);
    }
  }

  /** Returns null if the mapper cannot read {@code json}, as for a class that is only written. */
  private byte @Nullable [] tryReencode(byte[] json) {
    try {
      Object value = binding.readValue(json);
      return value == null ? null : tryWrite(value, MemberScope.UNFILTERED);
    } catch (IOException _) {
      return null;
    }
  }

  /** Returns null if the mapper cannot write some member in {@code scope}. */
  private byte @Nullable [] tryWrite(Object value, MemberScope scope) {
    try {
      return binding.writeValue(value, scope);
    } catch (IOException | RuntimeException _) {
      return null;
    }
  }
}
