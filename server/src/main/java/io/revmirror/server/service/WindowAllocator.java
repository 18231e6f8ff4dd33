package io.revmirror.server.service;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.revmirror.protocol.commit.CommitWindow;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Divides a fixed number of transactions among the busy clients. That bounds every queue between a
 * body and its visibility, wherever the bottleneck is, and with it the age of reads. The size does
 * not depend on any measured delay. A client may use less of it. Thread-safe.
 *
 * <p>A client that keeps up gets an equal share. One with a backlog shares the total only with the
 * others that have one: a few slow clients get what they need, and in an overload all are equal
 * again. A client gets its share of the previous interval's requests if that is larger, so a batch
 * job is not held to the rate of one mirror. The shares sum to less than three times the total. See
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

    boolean hasBacklog(long clientId) {
      return backloggedClientIds.contains(clientId);
    }

    int countClients(boolean backloggedOnly) {
      return backloggedOnly ? backloggedClientIds.size() : countsByClientId.size();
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
    boolean hadBacklog =
        previousCounts.hasBacklog(busyClientId) || currentCounts.hasBacklog(busyClientId);
    int equalShare =
        TOTAL_SIZE
            / Math.max(
                previousCounts.countClients(hadBacklog), currentCounts.countClients(hadBacklog));
    int share = Math.max(equalShare, previousCounts.computeProportionalShare(busyClientId));
    int step = Math.max(1, Integer.highestOneBit(share) / 4);
    return Math.clamp(share - share % step, CommitWindow.MIN_SIZE, CommitWindow.MAX_SIZE);
  }
}
