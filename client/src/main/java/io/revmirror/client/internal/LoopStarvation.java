package io.revmirror.client.internal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** Infers from late ticks that the event loop gets too little processor time. Thread-safe. */
final class LoopStarvation {
  private static final long MAX_TICK_INTERVAL_NANOS = 2 * ClientContext.TICK_NANOS;
  private static final long RECOVERY_NANOS = MILLISECONDS.toNanos(500);

  private volatile long lastTickNanos;
  private volatile long starvedUntilNanos;

  LoopStarvation(long nowNanos) {
    lastTickNanos = nowNanos;
    starvedUntilNanos = nowNanos;
  }

  void recordTick(long nowNanos) {
    if (isTickLate(nowNanos)) {
      starvedUntilNanos = nowNanos + RECOVERY_NANOS;
    }
    lastTickNanos = nowNanos;
  }

  boolean isStarved(long nowNanos) {
    return isTickLate(nowNanos) || nowNanos - starvedUntilNanos < 0;
  }

  private boolean isTickLate(long nowNanos) {
    return nowNanos - lastTickNanos > MAX_TICK_INTERVAL_NANOS;
  }
}
