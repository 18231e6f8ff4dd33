package io.revmirror.client.internal.codec;

import io.revmirror.client.internal.codec.JsonTree.ArrayTree;
import io.revmirror.client.internal.codec.JsonTree.ObjectTree;
import io.revmirror.client.internal.codec.JsonTree.Scalar;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a value as its mapper does, but also writes each omitted member that would decode to
 * another value than null, such as the initial value of its field.
 */
final class ValueEncoder {
  /** A member that an encoding lacks. {@code path} has no array indexes, so sets compare too. */
  private record OmittedMember(String path, JsonTree value) {}

  private final JsonBinding<?> binding;

  ValueEncoder(JsonBinding<?> binding) {
    this.binding = binding;
  }

  byte[] encodeValue(Object value) throws IOException {
    return restoreOmittedMembers(value, binding.writeValue(value, MemberScope.CONFIGURED));
  }

  JsonTree encodeTree(Object value) throws IOException {
    Map<String, Object> sources = new HashMap<>();
    byte[] configured = binding.writeValue(value, MemberScope.CONFIGURED, sources::put);
    byte[] restored = restoreOmittedMembers(value, configured);
    if (!Arrays.equals(restored, configured)) {
      binding.writeValue(value, MemberScope.UNFILTERED, sources::put);
    }
    return JsonText.parseTree(restored, sources);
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

  /**
   * Returns the path of a member in {@code scope} that the mapper only reads, and that differs
   * between the two values.
   */
  Optional<String> findUnwrittenChange(Object expected, Object actual, MemberScope scope)
      throws IOException {
    Map<OmittedMember, Integer> expectedCounts = countUnwrittenMembers(expected, scope);
    Map<OmittedMember, Integer> actualCounts =
        expectedCounts.isEmpty() ? Map.of() : countUnwrittenMembers(actual, scope);
    return expectedCounts.entrySet().stream()
        .filter(entry -> !entry.getValue().equals(actualCounts.get(entry.getKey())))
        .map(entry -> entry.getKey().path())
        .findFirst();
  }

  private Map<OmittedMember, Integer> countUnwrittenMembers(Object value, MemberScope scope)
      throws IOException {
    byte[] wide = tryWrite(value, scope);
    byte[] written = tryWrite(value, MemberScope.UNFILTERED);
    return wide == null || written == null || Arrays.equals(wide, written)
        ? Map.of()
        : countOmittedMembers(JsonText.parseTree(written), JsonText.parseTree(wide));
  }

  private byte[] restoreOmittedMembers(Object value, byte[] configured) throws IOException {
    byte[] expected = tryWrite(value, MemberScope.UNFILTERED);
    if (expected == null || Arrays.equals(expected, configured)) {
      return configured;
    }
    byte[] actual = tryReencode(configured);
    if (actual == null || Arrays.equals(actual, expected)) {
      return configured;
    }
    JsonTree configuredTree = JsonText.parseTree(configured);
    JsonTree expectedTree = JsonText.parseTree(expected);
    Set<OmittedMember> altered = countOmittedMembers(configuredTree, expectedTree).keySet();
    retainAlteredMembers(altered, expectedTree, actual, JsonTree::isNullOrAbsent);
    if (altered.isEmpty()) {
      return configured;
    }
    byte[] restored = JsonText.writeTree(addMembers(configuredTree, expectedTree, "", altered));
    byte[] restoredActual = tryReencode(restored);
    if (restoredActual != null) {
      // A class may read a stored null as an empty value.
      retainAlteredMembers(altered, expectedTree, restoredActual, JsonTree::isDefaultValue);
    }
    if (!altered.isEmpty()) {
      throw new IOException(
          "member %s would not decode to the new value, whether it is omitted or written"
              .formatted(altered.iterator().next().path()));
    }
    return restored;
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
              String memberPath = path + "/" + name;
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
                      name, addMembers(narrow.getMember(name), member, path + "/" + name, added)));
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
                visitOmittedMembers(narrow.getMember(name), member, path + "/" + name, visitor));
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
