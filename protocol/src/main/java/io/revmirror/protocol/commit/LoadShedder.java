package io.revmirror.protocol.commit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Keeps a standing queue of transactions short. A transaction's reads age while it is queued, so a
 * long queue turns nearly every attempt into a conflict, and the retries keep the queue long.
 *
 * <p>Nothing is shed during a burst or after a pause: the queue must have been standing for both a
 * minimum time and a minimum number of transactions. Confined to the thread that drains the queue.
 */
public final class LoadShedder {
  /** A transaction that waited less than this found the queue nearly empty. */
  private static final long EMPTY_QUEUE_DELAY_NANOS = MILLISECONDS.toNanos(2);

  private static final long MAX_STANDING_DELAY_NANOS = MILLISECONDS.toNanos(20);
  private static final long MIN_STANDING_NANOS = SECONDS.toNanos(1);
  private static final int MIN_STANDING_COUNT = 1000;

  private long standingSinceNanos;
  private long standingCount;

  /** Returns whether to refuse the transaction that leaves the queue at {@code nowNanos}. */
  public boolean shouldShed(long enqueuedNanos, long nowNanos) {
    long delayNanos = nowNanos - enqueuedNanos;
    if (delayNanos < EMPTY_QUEUE_DELAY_NANOS) {
      standingCount = 0;
    } else if (standingCount++ == 0) {
      standingSinceNanos = nowNanos;
    }
    return delayNanos > MAX_STANDING_DELAY_NANOS
        && standingCount > MIN_STANDING_COUNT
        && nowNanos - standingSinceNanos > MIN_STANDING_NANOS;
  }
}
