package io.revmirror.client.internal.codec;

import io.revmirror.client.internal.codec.MemberTree.Match;
import io.revmirror.client.internal.codec.MemberTree.Member;
import io.revmirror.client.internal.codec.ReadSnapshots.MemberValue;
import io.revmirror.client.internal.codec.ReadSnapshots.ObjectSnapshot;
import io.revmirror.client.internal.codec.ReadSnapshots.RowSnapshot;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a merge that would lose a change to a member that the mapper only reads. Thread-safe.
 *
 * <p>Such a member must have the value that the merged row decodes to. The exception is a generated
 * value: the initial value of an absent member that differs between decodings, such as a random id
 * or the time. It is compared with the value that the same object had when a read returned it.
 */
final class UnwrittenMemberCheck {
  /** The decodings that must agree on a constant. Fewer could miss a random boolean. */
  private static final int SAMPLE_COUNT = 32;

  /** Long enough for a clock in seconds to advance. */
  private static final Duration CLOCK_PROBE_DURATION = Duration.ofMillis(1050);

  private static final Duration CLOCK_PROBE_INTERVAL = Duration.ofMillis(10);

  private record MemberId(@Nullable Class<?> ownerClass, String name) {}

  private interface Sampler {
    @Nullable Object sampleValue() throws IOException;
  }

  private final JsonBinding<?> binding;
  private final ReadSnapshots snapshots = new ReadSnapshots();
  private final Map<MemberId, Boolean> initialValueProbes = new ConcurrentHashMap<>();
  private final Map<MemberId, Boolean> getterProbes = new ConcurrentHashMap<>();

  UnwrittenMemberCheck(JsonBinding<?> binding) {
    this.binding = binding;
  }

  /** Records the result of a read, which must have been encoded in a wide scope already. */
  void recordRead(byte[] json, Object value) {
    if (binding.hasSeenWriteOnlyMember()) {
      snapshots.addRow(
          json, MemberTree.encodeValue(binding, value, MemberScope.DECLARED).listMembers());
    }
  }

  /**
   * Fails if {@code mergedBytes} lacks a change to an unwritten member of {@code value}.
   *
   * @param updatedBytes the mapper's encoding of {@code value}, which decodes to the initial values
   */
  void checkMerge(Object value, byte[] updatedBytes, byte[] mergedBytes) throws IOException {
    checkDeclaredMembers(value, updatedBytes, mergedBytes);
    if (!Arrays.equals(updatedBytes, mergedBytes)) {
      checkStoredMembers(value, updatedBytes, mergedBytes);
    }
  }

  private void checkDeclaredMembers(Object value, byte[] updatedBytes, byte[] mergedBytes)
      throws IOException {
    MemberScope scope = MemberScope.DECLARED;
    MemberTree tree = MemberTree.encodeValue(binding, value, scope);
    Samples<Member, Match> merged = new Samples<>(mergedBytes, scope, tree::matchValues);
    Samples<Member, Match> initial = new Samples<>(updatedBytes, scope, tree::matchValues);
    Map<RowSnapshot, ReadRow> readRows = new HashMap<>();
    for (Member member : tree.listMembers()) {
      boolean readsBack = member.value.equals(getFirstValue(merged, member));
      ObjectSnapshot snapshot = snapshots.findSnapshot(member.owner);
      boolean isAccepted;
      if (snapshot == null) {
        // In an object of the application, an assigned value cannot be told from a generated one.
        isAccepted = readsBack || isGenerated(member, merged, initial);
      } else if (member.value.equals(snapshot.valuesByName().get(member.name))) {
        ReadRow row = readRows.computeIfAbsent(snapshot.row(), ReadRow::new);
        // A constructor may derive the initial value from a member that has changed.
        isAccepted =
            readsBack
                || row.isGenerated(member)
                || (row.isInitial(member)
                    && Objects.equals(
                        getFirstValue(merged, member), getFirstValue(initial, member)));
      } else {
        isAccepted =
            (readsBack && !isGenerated(member, merged, initial))
                || (member.mayBeComputed()
                    && isTimeDependent(
                        member,
                        getterProbes,
                        () ->
                            tree.matchValues(MemberTree.encodeValue(binding, value, scope))
                                .get(member)));
      }
      if (!isAccepted) {
        throw createRefusal(member);
      }
    }
  }

  /** A field that merely has a setter is the application's own state, unless the row stores it. */
  private void checkStoredMembers(Object value, byte[] updatedBytes, byte[] mergedBytes)
      throws IOException {
    MemberScope scope = MemberScope.COMPLETE;
    MemberTree tree = decodeTree(mergedBytes, scope);
    Samples<Member, Match> merged = new Samples<>(mergedBytes, scope, tree::matchValues);
    Samples<Member, Match> initial = new Samples<>(updatedBytes, scope, tree::matchValues);
    Map<Member, Match> newValues = null;
    for (Member member : tree.listMembers()) {
      if (member.value.equals(getFirstValue(initial, member))
          || !member.value.equals(getFirstValue(merged, member))) {
        continue;
      }
      if (newValues == null) {
        // Encoded only on demand, because value may refer to any object of the application.
        newValues = tree.matchValues(MemberTree.encodeValue(binding, value, scope));
      }
      Match newValue = newValues.get(member);
      if (newValue != null
          && !member.value.equals(newValue.value())
          && !isVarying(merged, member)) {
        throw createRefusal(member);
      }
    }
  }

  /** Returns whether the merged row decodes to a generated value of {@code member}. */
  private boolean isGenerated(
      Member member, Samples<Member, Match> merged, Samples<Member, Match> initial)
      throws IOException {
    Object decoded = getFirstValue(merged, member);
    boolean mayBeTime =
        decoded != null
            && !(decoded instanceof JsonTree tree && tree.isDefaultValue())
            && decoded.equals(getFirstValue(initial, member));
    return (mayBeTime
            && isTimeDependent(
                member, initialValueProbes, () -> initial.decodeSample().get(member)))
        || isVarying(merged, member);
  }

  /** Consecutive samples read the same time, so this repeats them while the clock advances. */
  private static boolean isTimeDependent(
      Member member, Map<MemberId, Boolean> cache, Sampler sampler) throws IOException {
    MemberId id = new MemberId(member.owner == null ? null : member.owner.getClass(), member.name);
    Boolean cachedResult = cache.get(id);
    if (cachedResult != null) {
      return cachedResult;
    }
    Object firstValue = sampler.sampleValue();
    long startNanos = System.nanoTime();
    boolean isExpired = false;
    boolean hasChanged = false;
    while (!hasChanged && !isExpired) {
      LockSupport.parkNanos(CLOCK_PROBE_INTERVAL.toNanos());
      isExpired = System.nanoTime() - startNanos > CLOCK_PROBE_DURATION.toNanos();
      hasChanged = !Objects.equals(firstValue, sampler.sampleValue());
    }
    cache.put(id, hasChanged);
    return hasChanged;
  }

  private static @Nullable Object getFirstValue(Samples<Member, Match> samples, Member member)
      throws IOException {
    Match match = samples.getValue(0, member);
    return match == null ? null : match.value();
  }

  private static boolean isVarying(Samples<Member, Match> samples, Member member)
      throws IOException {
    return samples.hasOtherValue(member, samples.getValue(0, member));
  }

  private MemberTree decodeTree(byte[] json, MemberScope scope) throws IOException {
    return MemberTree.encodeValue(binding, binding.readValue(json), scope);
  }

  private static IOException createRefusal(Member member) {
    return new IOException(
        "the put changes member %s, which the mapper does not write".formatted(member.pointer));
  }

  /** Determines where the values that a read returned came from. */
  private final class ReadRow {
    private final RowSnapshot snapshot;
    private final Samples<MemberValue, Long> decodedCounts;
    private @Nullable Samples<MemberValue, Long> initialCounts;

    ReadRow(RowSnapshot snapshot) {
      this.snapshot = snapshot;
      this.decodedCounts = createSamples(snapshot.json);
    }

    /** Returns whether decoding the row again does not reproduce the value of {@code member}. */
    boolean isGenerated(Member member) throws IOException {
      MemberValue key = MemberValue.of(member);
      return decodedCounts.hasOtherValue(key, snapshot.valueCounts.get(key));
    }

    /** Returns whether the row without its unwritten members reproduces that value. */
    boolean isInitial(Member member) throws IOException {
      if (initialCounts == null) {
        Object decoded = Objects.requireNonNull(binding.readValue(snapshot.json));
        initialCounts = createSamples(binding.writeValue(decoded, MemberScope.CONFIGURED));
      }
      MemberValue key = MemberValue.of(member);
      return Objects.equals(initialCounts.getValue(0, key), snapshot.valueCounts.get(key));
    }

    private Samples<MemberValue, Long> createSamples(byte[] json) {
      return new Samples<>(
          json, MemberScope.DECLARED, tree -> ReadSnapshots.countValues(tree.listMembers()));
    }
  }

  /** Repeated decodings of one document, each made on first use. */
  private final class Samples<K, V> {
    private final byte[] json;
    private final MemberScope scope;
    private final Function<MemberTree, Map<K, V>> toValues;
    private final List<Map<K, V>> samples = new ArrayList<>();

    Samples(byte[] json, MemberScope scope, Function<MemberTree, Map<K, V>> toValues) {
      this.json = json;
      this.scope = scope;
      this.toValues = toValues;
    }

    Map<K, V> decodeSample() throws IOException {
      return toValues.apply(decodeTree(json, scope));
    }

    @Nullable V getValue(int sampleIndex, K key) throws IOException {
      while (samples.size() <= sampleIndex) {
        samples.add(decodeSample());
      }
      return samples.get(sampleIndex).get(key);
    }

    boolean hasOtherValue(K key, @Nullable V expected) throws IOException {
      for (int index = 0; index < SAMPLE_COUNT; index++) {
        if (!Objects.equals(expected, getValue(index, key))) {
          return true;
        }
      }
      return false;
    }
  }
}
