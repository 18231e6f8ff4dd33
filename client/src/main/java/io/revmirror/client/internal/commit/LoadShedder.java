package io.revmirror.client.internal.commit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Refuses new commits while the client itself cannot keep up, which the leader does not see. It
 * counts the commits that wait for the event loop or for the mirror to apply them. Those that wait
 * at the leader, for example for a hot key, are not counted. Thread-safe.
 *
 * <p>The limit is what left those queues in the last interval, so by Little's law a commit waits
 * for about one interval. A burst or a stall may exceed the limit for a second.
 */
final class LoadShedder {
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long MAX_BURST_NANOS = SECONDS.toNanos(1);
  private static final int MIN_QUEUE_LIMIT = 64;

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

  synchronized boolean shouldRefuse(long nowNanos) {
    long elapsedNanos = nowNanos - intervalStartNanos;
    if (elapsedNanos >= INTERVAL_NANOS) {
      queueLimit = Math.max(MIN_QUEUE_LIMIT, dequeuedCount * INTERVAL_NANOS / elapsedNanos);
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
