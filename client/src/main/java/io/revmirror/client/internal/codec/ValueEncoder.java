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
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a value as its mapper does, but also writes each omitted member that would decode to
 * another value than null, such as the initial value of its field.
 */
final class ValueEncoder {
  /** A member that the mapper only reads. {@code path} has no array indexes. */
  record UnwrittenMember(String path, JsonTree value) {}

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

  /** Returns the number of occurrences in {@code value} of each member that is only read. */
  Map<UnwrittenMember, Integer> countUnwrittenMembers(Object value) throws IOException {
    byte[] complete = tryWrite(value, MemberScope.COMPLETE);
    byte[] written = tryWrite(value, MemberScope.UNFILTERED);
    Map<UnwrittenMember, Integer> counts = new HashMap<>();
    if (complete != null && written != null && !Arrays.equals(complete, written)) {
      visitOmittedMembers(
          JsonText.parseTree(written),
          JsonText.parseTree(complete),
          "",
          (path, member) -> counts.merge(new UnwrittenMember(path, member), 1, Integer::sum));
    }
    return counts;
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
    JsonTree restoredTree =
        addAlteredMembers(
            configuredTree, expectedTree, JsonText.parseTree(actual), JsonTree::isNullOrAbsent);
    if (restoredTree.equals(configuredTree)) {
      return configured;
    }
    byte[] restored = JsonText.writeTree(restoredTree);
    byte[] restoredActual = tryReencode(restored);
    // A class may read a stored null as an empty value.
    JsonTree alteredTree =
        restoredActual == null
            ? restoredTree
            : addAlteredMembers(
                configuredTree,
                expectedTree,
                JsonText.parseTree(restoredActual),
                JsonTree::isDefaultValue);
    List<String> alteredPaths = new ArrayList<>();
    visitOmittedMembers(configuredTree, alteredTree, "", (path, _) -> alteredPaths.add(path));
    if (!alteredPaths.isEmpty()) {
      throw new IOException(
          "member %s would not decode to the new value, whether it is omitted or written"
              .formatted(alteredPaths.getFirst()));
    }
    return restored;
  }

  /**
   * Returns {@code configured} with each omitted member of {@code expected} that has another value
   * in {@code actual}, unless that value satisfies {@code isAccepted}.
   */
  private static JsonTree addAlteredMembers(
      JsonTree configured, JsonTree expected, JsonTree actual, Predicate<JsonTree> isAccepted) {
    if (expected.equals(actual) || isAccepted.test(actual)) {
      return configured;
    }
    if (configured instanceof ObjectTree) {
      Map<String, JsonTree> members = new LinkedHashMap<>(configured.members());
      for (Map.Entry<String, JsonTree> member : expected.members().entrySet()) {
        String name = member.getKey();
        members.put(
            name,
            addAlteredMembers(
                configured.getMember(name), member.getValue(), actual.getMember(name), isAccepted));
      }
      members.values().removeIf(Scalar.ABSENT::equals);
      return new ObjectTree(members);
    }
    if (configured instanceof ArrayTree) {
      List<JsonTree> elements = new ArrayList<>(configured.elements());
      for (int index = 0; index < elements.size(); index++) {
        elements.set(
            index,
            addAlteredMembers(
                elements.get(index),
                expected.getElement(index),
                actual.getElement(index),
                isAccepted));
      }
      return new ArrayTree(elements);
    }
    return configured.equals(Scalar.ABSENT) ? expected : configured;
  }

  /** Visits the members of {@code wide} that {@code narrow}, of the same value, lacks. */
  private static void visitOmittedMembers(
      JsonTree narrow, JsonTree wide, String path, BiConsumer<String, JsonTree> visitor) {
    if (narrow.equals(Scalar.ABSENT)) {
      visitor.accept(path, wide);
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
    } catch (IOException _) {
      return null;
    }
  }
}
