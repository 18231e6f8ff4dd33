package io.revmirror.server.service;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.revmirror.protocol.commit.CommitWindow;
import java.util.HashSet;
import java.util.Set;

/**
 * Divides a fixed number of transactions among the busy clients. That bounds every queue between a
 * body and its visibility, wherever the bottleneck is, and with it the age of reads. The size does
 * not depend on any measured delay. A client may use less of it. Thread-safe.
 */
final class WindowAllocator {
  /** Enough for 120,000 transactions a second at a latency of 7 ms, after rounding down. */
  private static final int TOTAL_SIZE = 1024;

  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(250);

  private final Set<Long> busyClientIds = new HashSet<>();
  private int previousBusyCount;
  private long interval;

  /** Returns the size of each client's window, rounded to three bits so that it rarely changes. */
  synchronized int allocateWindow(long busyClientId, long nowNanos) {
    long currentInterval = Math.floorDiv(nowNanos, INTERVAL_NANOS);
    if (busyClientIds.isEmpty() || currentInterval > interval) {
      previousBusyCount = currentInterval == interval + 1 ? busyClientIds.size() : 0;
      interval = currentInterval;
      busyClientIds.clear();
    }
    busyClientIds.add(busyClientId);
    int share = TOTAL_SIZE / Math.max(previousBusyCount, busyClientIds.size());
    int step = Math.max(1, Integer.highestOneBit(share) / 4);
    return Math.clamp(share - share % step, CommitWindow.MIN_SIZE, CommitWindow.MAX_SIZE);
  }
}
