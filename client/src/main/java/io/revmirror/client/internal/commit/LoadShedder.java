package io.revmirror.client.internal.commit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Refuses new transactions while queues that the leader does not see would age their reads until
 * most conflict. It counts the commits on their way to validation, and those that the mirror has
 * yet to apply, but not those that wait for a hot key. Thread-safe.
 *
 * <p>By Little's law, the limit is the recent throughput of those queues times the target delay. A
 * burst or a stall may exceed it for a second.
 *
 * <p>The limit has a floor, which halves while the leader refuses many commits. A refusal costs the
 * leader nearly as much as a commit, and the floors of a fleet add up to more than it can queue.
 */
final class LoadShedder {
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long MAX_BURST_NANOS = SECONDS.toNanos(1);
  private static final int MAX_LIMIT_FLOOR = 256;
  private static final int MIN_LIMIT_FLOOR = 32;
  private static final int DEQUEUES_PER_TOLERATED_REFUSAL = 16;
  private static final long TARGET_DELAY_NANOS = MILLISECONDS.toNanos(20);

  private int queuedCount;
  private int dequeuedCount;
  private int refusedCount;
  private long limitFloor = MAX_LIMIT_FLOOR;
  private long queueLimit = MAX_LIMIT_FLOOR;
  private long intervalStartNanos;
  private long excessStartNanos;
  private long lastExcessNanos;

  LoadShedder(long nowNanos) {
    intervalStartNanos = nowNanos;
    excessStartNanos = nowNanos;
    lastExcessNanos = nowNanos;
  }

  synchronized void recordEnqueue() {
    queuedCount++;
  }

  synchronized void recordDequeue() {
    queuedCount--;
    dequeuedCount++;
  }

  /** Records that the leader has answered a commit with {@code OVERLOADED}. */
  synchronized void recordRefusal() {
    refusedCount++;
  }

  synchronized long getLimitFloor() {
    return limitFloor;
  }

  /** Allows for the backlog of a leader change. */
  synchronized void restartBurst(long nowNanos) {
    excessStartNanos = nowNanos;
  }

  synchronized boolean shouldRefuse(long nowNanos) {
    long elapsedNanos = nowNanos - intervalStartNanos;
    if (elapsedNanos >= INTERVAL_NANOS) {
      limitFloor =
          refusedCount > dequeuedCount / DEQUEUES_PER_TOLERATED_REFUSAL
              ? Math.max(MIN_LIMIT_FLOOR, limitFloor / 2)
              : Math.min(MAX_LIMIT_FLOOR, limitFloor + elapsedNanos / INTERVAL_NANOS);
      refusedCount = 0;
      queueLimit = Math.max(limitFloor, dequeuedCount * TARGET_DELAY_NANOS / elapsedNanos);
      dequeuedCount = 0;
      intervalStartNanos = nowNanos;
    }
    if (queuedCount < queueLimit) {
      return false;
    }
    if (nowNanos - lastExcessNanos > 2 * INTERVAL_NANOS) {
      excessStartNanos = nowNanos;
    }
    lastExcessNanos = nowNanos;
    return nowNanos - excessStartNanos > MAX_BURST_NANOS;
  }
}
