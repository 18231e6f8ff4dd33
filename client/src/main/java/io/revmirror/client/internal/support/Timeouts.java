package io.revmirror.client.internal.support;

import java.time.Duration;

/** Validates the timeouts that applications pass. */
public final class Timeouts {
  private static final Duration MAX_TIMEOUT = Duration.ofDays(3650);

  private Timeouts() {}

  public static long toTimeoutNanos(String parameterName, Duration timeout) {
    if (!timeout.isPositive()) {
      throw new IllegalArgumentException(parameterName + " must be positive: " + timeout);
    }
    return (timeout.compareTo(MAX_TIMEOUT) < 0 ? timeout : MAX_TIMEOUT).toNanos();
  }
}
