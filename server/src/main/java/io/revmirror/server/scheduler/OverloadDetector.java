package io.revmirror.server.scheduler;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Tells a standing queue from a burst or a stall, which the leader absorbs. In a standing queue
 * reads age until most transactions conflict, and their retries add to the load.
 */
final class OverloadDetector {
  private static final long MAX_BURST_NANOS = SECONDS.toNanos(2);
  private static final long MAX_STANDING_DELAY_NANOS = MILLISECONDS.toNanos(100);

  private long backlogStartNanos;

  /** Records that an operation has entered the empty queue. */
  void beginBacklog(long nowNanos) {
    backlogStartNanos = nowNanos;
  }

  boolean shouldRefuse(long arrivalNanos, long nowNanos) {
    return arrivalNanos - backlogStartNanos > MAX_BURST_NANOS
        && nowNanos - arrivalNanos > MAX_STANDING_DELAY_NANOS;
  }
}
