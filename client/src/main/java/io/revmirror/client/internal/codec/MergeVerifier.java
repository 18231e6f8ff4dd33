package io.revmirror.client.internal.codec;

import io.revmirror.client.internal.codec.JsonTree.ObjectTree;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.IntStream;

/** The merge sees only JSON, so only decoding its result shows that it kept the new value. */
final class MergeVerifier {
  private MergeVerifier() {}

  /**
   * Returns {@code merged}, with those absent members added whose default the change has altered.
   *
   * @throws IOException if the result does not decode to the same value as {@code updated}
   */
  static JsonTree verifyMerge(JsonTree merged, JsonTree updated, RoundTrip roundTrip)
      throws IOException {
    JsonTree expected = roundTrip.reencodeTree(updated);
    JsonTree actual = roundTrip.reencodeTree(merged);
    if (actual.equals(expected)) {
      return merged;
    }
    JsonTree completed = addAlteredDefaults(merged, actual, expected, updated);
    if (!isEquivalent(
        roundTrip.reencodeTree(completed), expected, roundTrip.reencodeTree(updated))) {
      throw new IOException("the merged JSON would not decode to the new value");
    }
    return completed;
  }

  /** A constructor can derive the default of an absent member from a member that has changed. */
  private static JsonTree addAlteredDefaults(
      JsonTree merged, JsonTree actual, JsonTree expected, JsonTree updated) {
    if (!(merged instanceof ObjectTree)) {
      return merged;
    }
    Map<String, JsonTree> members = new LinkedHashMap<>(merged.members());
    updated
        .members()
        .forEach(
            (name, value) -> {
              JsonTree actualValue = actual.getMember(name);
              JsonTree expectedValue = expected.getMember(name);
              if (members.containsKey(name)) {
                members.put(
                    name,
                    addAlteredDefaults(merged.getMember(name), actualValue, expectedValue, value));
              } else if (value.equals(expectedValue) && !value.equals(actualValue)) {
                members.put(name, value);
              }
            });
    return new ObjectTree(members);
  }

  /** Ignores the values, such as a timestamp, that differ between two round trips of one input. */
  private static boolean isEquivalent(JsonTree actual, JsonTree expected, JsonTree repeated) {
    if (expected.equals(repeated)) {
      return actual.equals(expected);
    }
    int elementCount = expected.elements().size();
    return actual.members().keySet().equals(expected.members().keySet())
        && actual.elements().size() == elementCount
        && repeated.elements().size() == elementCount
        && expected.members().keySet().stream()
            .allMatch(
                name ->
                    isEquivalent(
                        actual.getMember(name), expected.getMember(name), repeated.getMember(name)))
        && IntStream.range(0, elementCount)
            .allMatch(
                index ->
                    isEquivalent(
                        actual.elements().get(index),
                        expected.elements().get(index),
                        repeated.elements().get(index)));
  }
}
