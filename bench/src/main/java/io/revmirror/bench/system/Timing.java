package io.revmirror.bench.system;

import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;

/** Time constants, and waiting on {@link System#nanoTime} without spinning. */
public final class Timing {
  public static final long NANOS_PER_MILLISECOND = 1_000_000;
  public static final long NANOS_PER_SECOND = 1_000_000_000;

  private static final long POLL_INTERVAL_NANOS = 20 * NANOS_PER_MILLISECOND;

  private Timing() {}

  public static void sleepUntil(long deadlineNanos) throws InterruptedException {
    for (long now = System.nanoTime(); now - deadlineNanos < 0; now = System.nanoTime()) {
      LockSupport.parkNanos(deadlineNanos - now);
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
    }
  }

  /** Polls {@code condition}; {@code description} completes the message "timed out waiting for". */
  public static void waitUntil(String description, Duration timeout, Callable<Boolean> condition)
      throws Exception {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.call()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new TimeoutException(
            "timed out after " + timeout.toSeconds() + " s waiting for " + description);
      }
      sleepUntil(System.nanoTime() + POLL_INTERVAL_NANOS);
    }
  }

  public static double toMillis(long nanos) {
    return (double) nanos / NANOS_PER_MILLISECOND;
  }

  public static double getSecondsSince(long startNanos) {
    return (double) (System.nanoTime() - startNanos) / NANOS_PER_SECOND;
  }

  /** Sleeps where no checked exception may be thrown, such as in the body of a transaction. */
  public static void sleepUninterruptibly(Duration duration) {
    new CompletableFuture<>()
        .completeOnTimeout(duration, duration.toNanos(), TimeUnit.NANOSECONDS)
        .join();
  }
}
