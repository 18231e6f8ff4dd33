package io.revmirror.server.stream;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The revisions that downloads and lagging subscribers still need. While a lease lasts, the node
 * keeps that revision's checkpoint and the history after it, within its disk bound. Thread-safe.
 */
public final class Leases {
  private static final long DURATION_NANOS = SECONDS.toNanos(10);
  private static final int MAX_LEASE_COUNT = 16_384;

  private final LongSupplier clockNanos;
  private final NavigableMap<Long, Long> renewalNanosByRevision = new TreeMap<>();

  public Leases(LongSupplier clockNanos) {
    this.clockNanos = clockNanos;
  }

  public synchronized void renewLease(long revision) {
    if (renewalNanosByRevision.size() < MAX_LEASE_COUNT || isLeased(revision)) {
      renewalNanosByRevision.put(revision, clockNanos.getAsLong());
    }
  }

  public synchronized boolean isLeased(long revision) {
    return renewalNanosByRevision.containsKey(revision);
  }

  /** Returns the lowest leased revision from {@code minRevision} on, or null if there is none. */
  public synchronized @Nullable Long findOldestLease(long minRevision) {
    return renewalNanosByRevision.ceilingKey(minRevision);
  }

  public synchronized void expireLeases() {
    long nowNanos = clockNanos.getAsLong();
    renewalNanosByRevision
        .values()
        .removeIf(renewalNanos -> nowNanos - renewalNanos > DURATION_NANOS);
  }
}
