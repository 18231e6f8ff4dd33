package io.revmirror.server.service;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.revmirror.protocol.commit.CommitWindow;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Divides a fixed number of transactions among the clients that have a backlog. If the store is
 * overloaded, all of them have one, and the total bounds every queue between a body and its
 * visibility, and with it the age of reads. If only some clients are slow or distant, they have the
 * total to themselves, because the others need no limit to keep up. The size does not depend on any
 * measured delay. A client may use less of it. Thread-safe.
 *
 * <p>Each busy client gets an equal share, or its share of the previous interval's requests if that
 * is larger. So a batch job is not held to the rate of one mirror. See
 * journal/admission-by-backlog.md.
 */
final class WindowAllocator {
  /** Enough for 120,000 transactions a second at a latency of 7 ms, after rounding down. */
  private static final int TOTAL_SIZE = 1024;

  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(250);

  /** The requests of busy clients in one interval. */
  private static final class RequestCounts {
    private final Map<Long, Integer> countsByClientId = new HashMap<>();
    private final Set<Long> backloggedClientIds = new HashSet<>();
    private int totalCount;

    void addRequest(long clientId, boolean hasBacklog) {
      if (hasBacklog) {
        backloggedClientIds.add(clientId);
      }
      countsByClientId.merge(clientId, 1, Integer::sum);
      totalCount++;
    }

    int getBackloggedClientCount() {
      return backloggedClientIds.size();
    }

    int computeProportionalShare(long clientId) {
      long count = countsByClientId.getOrDefault(clientId, 0);
      return count == 0 ? 0 : (int) (TOTAL_SIZE * count / totalCount);
    }
  }

  private RequestCounts currentCounts = new RequestCounts();
  private RequestCounts previousCounts = new RequestCounts();
  private long interval;

  /** Counts a request. Returns its client's window, rounded to three bits so it rarely changes. */
  synchronized int allocateWindow(long busyClientId, boolean hasBacklog, long nowNanos) {
    long currentInterval = Math.floorDiv(nowNanos, INTERVAL_NANOS);
    if (currentCounts.totalCount == 0 || currentInterval > interval) {
      previousCounts = currentInterval == interval + 1 ? currentCounts : new RequestCounts();
      currentCounts = new RequestCounts();
      interval = currentInterval;
    }
    currentCounts.addRequest(busyClientId, hasBacklog);
    int backloggedClientCount =
        Math.max(
            previousCounts.getBackloggedClientCount(), currentCounts.getBackloggedClientCount());
    int equalShare = TOTAL_SIZE / Math.max(1, backloggedClientCount);
    int share = Math.max(equalShare, previousCounts.computeProportionalShare(busyClientId));
    int step = Math.max(1, Integer.highestOneBit(share) / 4);
    return Math.clamp(share - share % step, CommitWindow.MIN_SIZE, CommitWindow.MAX_SIZE);
  }
}
