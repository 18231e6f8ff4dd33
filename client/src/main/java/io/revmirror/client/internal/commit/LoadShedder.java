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
 */
final class LoadShedder {
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long MAX_BURST_NANOS = SECONDS.toNanos(1);
  private static final int MIN_QUEUE_LIMIT = 256;
  private static final long TARGET_DELAY_NANOS = MILLISECONDS.toNanos(20);

  private int queuedCount;
  private int dequeuedCount;
  private long queueLimit = MIN_QUEUE_LIMIT;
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

  /** Allows for the backlog of a leader change. */
  synchronized void restartBurst(long nowNanos) {
    excessStartNanos = nowNanos;
  }

  synchronized boolean shouldRefuse(long nowNanos) {
    long elapsedNanos = nowNanos - intervalStartNanos;
    if (elapsedNanos >= INTERVAL_NANOS) {
      queueLimit = Math.max(MIN_QUEUE_LIMIT, dequeuedCount * TARGET_DELAY_NANOS / elapsedNanos);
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
