package io.revmirror.server.stream;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The revisions that downloads and lagging subscribers still need. While a hold lasts, the node
 * keeps that revision's checkpoint and the history after it, within its disk bound. Thread-safe.
 */
public final class RetentionHolds {
  private static final long DURATION_NANOS = SECONDS.toNanos(10);
  private static final int MAX_HOLD_COUNT = 16_384;

  private final LongSupplier clockNanos;
  private final NavigableMap<Long, Long> renewalNanosByRevision = new TreeMap<>();

  public RetentionHolds(LongSupplier clockNanos) {
    this.clockNanos = clockNanos;
  }

  public synchronized void renewHold(long revision) {
    if (renewalNanosByRevision.size() < MAX_HOLD_COUNT || isHeld(revision)) {
      renewalNanosByRevision.put(revision, clockNanos.getAsLong());
    }
  }

  public synchronized boolean isHeld(long revision) {
    return renewalNanosByRevision.containsKey(revision);
  }

  /** Returns the lowest held revision from {@code minRevision} on, or null if there is none. */
  public synchronized @Nullable Long findOldestHold(long minRevision) {
    return renewalNanosByRevision.ceilingKey(minRevision);
  }

  public synchronized void expireHolds() {
    long nowNanos = clockNanos.getAsLong();
    renewalNanosByRevision
        .values()
        .removeIf(renewalNanos -> nowNanos - renewalNanos > DURATION_NANOS);
  }
}
