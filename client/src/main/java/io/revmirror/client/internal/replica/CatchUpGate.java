package io.revmirror.client.internal.replica;

import io.revmirror.client.internal.read.StalenessBound;

/**
 * Decides when a new copy starts to serve. A copy that is catching up first satisfies a probe that
 * is almost as old as the staleness bound. If it served from then on, the next delay would make it
 * refuse reads. So it waits until its lag is small, or is tolerable and has stopped falling.
 */
final class CatchUpGate {
  private static final long SMALL_LAG_NANOS = StalenessBound.MAX_STALENESS_NANOS / 8;
  private static final long TOLERABLE_LAG_NANOS = StalenessBound.MAX_STALENESS_NANOS * 3 / 4;
  private static final long MIN_IMPROVEMENT_NANOS = StalenessBound.MAX_STALENESS_NANOS / 40;
  private static final long STEADY_DURATION_NANOS = StalenessBound.MAX_STALENESS_NANOS;

  private long minLagNanos = Long.MAX_VALUE;
  private long steadySinceNanos;

  /** Takes the age of a satisfied probe, and returns whether the copy may serve. */
  boolean isCaughtUp(long lagNanos, long nowNanos) {
    if (lagNanos < minLagNanos - MIN_IMPROVEMENT_NANOS || lagNanos > TOLERABLE_LAG_NANOS) {
      minLagNanos = lagNanos;
      steadySinceNanos = nowNanos;
    }
    return lagNanos <= SMALL_LAG_NANOS || nowNanos - steadySinceNanos >= STEADY_DURATION_NANOS;
  }
}
