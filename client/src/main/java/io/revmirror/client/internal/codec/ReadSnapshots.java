package io.revmirror.client.internal.codec;

import io.revmirror.client.internal.codec.MemberTree.Member;
import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The unwritten members that each object had when a read returned it. Objects are held weakly and
 * compared by identity. Thread-safe.
 */
final class ReadSnapshots {
  /** The name and value of a member, without a reference to its owner. */
  record MemberValue(String name, Object value) {
    static MemberValue of(Member member) {
      return new MemberValue(member.name, member.value);
    }
  }

  /** One decoding of a row. Instances are compared by identity. */
  static final class RowSnapshot {
    final byte[] json;
    final Map<MemberValue, Long> valueCounts;

    private RowSnapshot(byte[] json, List<Member> members) {
      this.json = json;
      this.valueCounts = countValues(members);
    }
  }

  record ObjectSnapshot(RowSnapshot row, Map<String, Object> valuesByName) {}

  private final Map<IdentityKey, ObjectSnapshot> snapshots = new ConcurrentHashMap<>();
  private final ReferenceQueue<Object> clearedKeys = new ReferenceQueue<>();

  static Map<MemberValue, Long> countValues(List<Member> members) {
    return members.stream().collect(Collectors.groupingBy(MemberValue::of, Collectors.counting()));
  }

  /** Records the {@code members} of the value that was decoded from {@code json}. */
  void addRow(byte[] json, List<Member> members) {
    for (Reference<?> key = clearedKeys.poll(); key != null; key = clearedKeys.poll()) {
      snapshots.remove(key);
    }
    IdentityHashMap<Object, Map<String, Object>> valuesByOwner = new IdentityHashMap<>();
    for (Member member : members) {
      if (member.owner != null) {
        valuesByOwner
            .computeIfAbsent(member.owner, _ -> new HashMap<>())
            .put(member.name, member.value);
      }
    }
    RowSnapshot row = new RowSnapshot(json, members);
    valuesByOwner.forEach(
        (owner, values) ->
            snapshots.put(
                new IdentityKey(owner, clearedKeys), new ObjectSnapshot(row, Map.copyOf(values))));
  }

  /** Returns null unless a read has returned {@code owner}. */
  @Nullable ObjectSnapshot findSnapshot(@Nullable Object owner) {
    return owner == null ? null : snapshots.get(new IdentityKey(owner, null));
  }

  private static final class IdentityKey extends WeakReference<Object> {
    private final int hash;

    IdentityKey(Object referent, @Nullable ReferenceQueue<Object> queue) {
      super(referent, queue);
      hash = System.identityHashCode(referent);
    }

    @Override
    public boolean equals(Object other) {
      Object referent = get();
      return this == other
          || (referent != null && other instanceof IdentityKey key && key.refersTo(referent));
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }
}
