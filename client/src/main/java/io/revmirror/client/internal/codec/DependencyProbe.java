package io.revmirror.client.internal.codec;

import io.revmirror.client.internal.codec.FieldComparison.Change;
import io.revmirror.client.internal.codec.FieldComparison.Observation;
import io.revmirror.client.internal.codec.JsonTree.ArrayTree;
import io.revmirror.client.internal.codec.JsonTree.ObjectTree;
import io.revmirror.client.internal.codec.JsonTree.Scalar;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Observes whether a changed field depends on an unwritten member, by decoding the merged row with
 * a sentinel in place of that member. A mere difference between two decodings would prove nothing,
 * since the field may be random.
 */
final class DependencyProbe {
  private enum Result {
    FOUND,
    NOT_FOUND,
    REJECTED
  }

  private final JsonTree row;

  private final Function<byte[], @Nullable WrittenObjects> decoder;
  private long rejectedByteCount;

  /** {@code decoder} returns null for a row that the class rejects. */
  DependencyProbe(JsonTree row, Function<byte[], @Nullable WrittenObjects> decoder) {

    this.row = row;

    this.decoder = decoder;
  }

  /** Returns the pointer of one of {@code members} that feeds one of {@code changes}, or null. */
  @Nullable String findSourceMember(List<UnwrittenMember> members, List<Change> changes)
      throws IOException {
    String pointer =
        searchMembers(members.stream().filter(member -> !member.isBoolean()).toList(), changes);
    // A setter that assigns to a shared object must see the stored value last.
    decodeRow(Map.of());
    return pointer;
  }

  /** Bisects {@code members}, so that any number of unknown ones takes one decoding. */
  private @Nullable String searchMembers(List<UnwrittenMember> members, List<Change> changes)
      throws IOException {
    if (members.isEmpty() || rejectedByteCount > JsonCodec.MAX_PROBE_BYTES) {
      return null;
    }
    if (members.size() == 1) {
      UnwrittenMember member = members.getFirst();
      for (Scalar sentinel : member.listSentinels()) {
        if (probeSentinels(Map.of(member.pointer(), sentinel), changes) == Result.FOUND) {
          return member.pointer();
        }
      }
      return null;
    }
    Map<String, Scalar> sentinels = new HashMap<>();
    members.forEach(member -> sentinels.put(member.pointer(), member.listSentinels().getFirst()));
    if (probeSentinels(sentinels, changes) == Result.NOT_FOUND) {
      return null;
    }
    int middle = members.size() / 2;
    String pointer = searchMembers(members.subList(0, middle), changes);
    return pointer != null
        ? pointer
        : searchMembers(members.subList(middle, members.size()), changes);
  }

  private Result probeSentinels(Map<String, Scalar> sentinels, List<Change> changes)
      throws IOException {
    Observation probe = decodeRow(sentinels);
    if (probe == null) {
      return Result.REJECTED;
    }
    boolean isFound =
        sentinels.values().stream()
            .map(Scalar::text)
            .distinct()
            .anyMatch(text -> changes.stream().anyMatch(change -> probe.hasSentinel(change, text)));
    return isFound ? Result.FOUND : Result.NOT_FOUND;
  }

  private @Nullable Observation decodeRow(Map<String, Scalar> replacements) throws IOException {
    byte[] json = JsonText.writeTree(replaceValues(row, "", replacements));
    WrittenObjects objects = decoder.apply(json);
    if (objects == null) {
      rejectedByteCount += json.length;
      return null;
    }
    return new Observation(objects);
  }

  private static JsonTree replaceValues(
      JsonTree tree, String pointer, Map<String, Scalar> replacements) {
    if (tree instanceof Scalar scalar) {
      return replacements.getOrDefault(pointer, scalar);
    }
    Map<String, JsonTree> children = MemberTree.getChildren(tree);
    children.replaceAll(
        (name, child) ->
            replaceValues(child, ValueEncoder.appendName(pointer, name), replacements));

    return tree instanceof ArrayTree
        ? new ArrayTree(List.copyOf(children.values()))
        : new ObjectTree(children);
  }
}
