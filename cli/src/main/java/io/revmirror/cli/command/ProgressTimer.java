package io.revmirror.cli.transfer;

import static java.util.concurrent.TimeUnit.SECONDS;

/** Limits progress messages to one every two seconds. */
final class ProgressTimer {
  private static final long INTERVAL_NANOS = SECONDS.toNanos(2);

  private long lastReportNanos = System.nanoTime();

  /** Returns true once per interval. */
  boolean isReportDue() {
    long nowNanos = System.nanoTime();
    if (nowNanos - lastReportNanos < INTERVAL_NANOS) {
      return false;
    }
    lastReportNanos = nowNanos;
    return true;
  }
}
