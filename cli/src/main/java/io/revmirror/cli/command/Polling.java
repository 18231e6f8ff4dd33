package io.revmirror.cli.command;

import io.revmirror.protocol.ErrorCode;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Waits for a condition that has no notification, such as the state of another process. */
public final class Polling {
  private static final long INTERVAL_NANOS = Duration.ofMillis(20).toNanos();

  private Polling() {}

  /** Returns whether {@code condition} became true within {@code timeout}. */
  public static boolean waitUntil(Duration timeout, BooleanSupplier condition) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - startNanos > timeout.toNanos()) {
        return false;
      }
      LockSupport.parkNanos(INTERVAL_NANOS);
    }
    return true;
  }

  /** Like {@link #waitUntil}, but fails with {@code TIMEOUT}, naming {@code description}. */
  public static void requireWithin(
      Duration timeout, String description, BooleanSupplier condition) {
    if (!waitUntil(timeout, condition)) {
      throw new CommandException(
          ErrorCode.TIMEOUT,
          "timed out after " + timeout.toSeconds() + " s waiting for " + description);
    }
  }
}
