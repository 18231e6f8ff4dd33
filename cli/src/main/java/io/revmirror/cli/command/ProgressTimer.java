package io.revmirror.cli.command;

import static java.util.concurrent.TimeUnit.SECONDS;

/** Limits progress messages to one every two seconds. */
public final class ProgressTimer {
  private static final long INTERVAL_NANOS = SECONDS.toNanos(2);

  private long lastReportNanos = System.nanoTime();

  /** Returns true once per interval. */
  public boolean isReportDue() {
    long nowNanos = System.nanoTime();
    if (nowNanos - lastReportNanos < INTERVAL_NANOS) {
      return false;
    }
    lastReportNanos = nowNanos;
    return true;
  }
}
