package io.revmirror.server.consensus;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.raft.model.Membership;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;

/**
 * The latest time that the wall clocks of a majority of the voters have shown. Confined to the core
 * loop.
 *
 * <p>Safety (P15): readings are never extrapolated, so a delay or a pause can only lower the
 * result. A minority of wrong clocks, the leader's included, can neither raise it nor hold it back.
 */
final class MajorityClock {
  /** Otherwise the last readings of nodes that were wrong at different times would add up. */
  private static final long MAX_AGE_NANOS = SECONDS.toNanos(1);

  private record Reading(long timeMillis, long receiptNanos) {}

  private final Map<Integer, Reading> readingsByNode = new HashMap<>();

  void recordReading(int nodeId, long timeMillis, long nowNanos) {
    readingsByNode.put(nodeId, new Reading(timeMillis, nowNanos));
  }

  /** Returns nothing unless a majority of the voters have recent readings. */
  OptionalLong findTimeMillis(Membership membership, long nowNanos) {
    readingsByNode.values().removeIf(reading -> nowNanos - reading.receiptNanos() > MAX_AGE_NANOS);
    long[] times =
        readingsByNode.entrySet().stream()
            .filter(entry -> membership.isVoter(entry.getKey()))
            .mapToLong(entry -> entry.getValue().timeMillis())
            .sorted()
            .toArray();
    int index = times.length - (int) (membership.countVoters(_ -> true) / 2 + 1);
    return index < 0 ? OptionalLong.empty() : OptionalLong.of(times[index]);
  }
}
