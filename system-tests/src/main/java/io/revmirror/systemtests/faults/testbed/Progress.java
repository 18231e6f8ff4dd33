package io.revmirror.systemtests.faults.testbed;

import io.revmirror.client.OutcomeUnknownException;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.UnavailableException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;

/** The liveness check: whatever a test waits for must happen within one timeout. */
public final class Progress {
  public static final Duration TIMEOUT = Duration.ofSeconds(90);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private Progress() {}

  public static void waitUntil(String description, Callable<Boolean> condition) {
    waitForValue(description, () -> Optional.of(condition.call()).filter(isTrue -> isTrue));
  }

  /** Repeats an idempotent {@code operation} while the store is unavailable. */
  public static <T> T retryOperation(String description, Callable<T> operation) {
    return waitForValue(description, () -> Optional.of(operation.call()));
  }

  static <T> T waitForValue(String description, Callable<Optional<T>> supplier) {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    RevmirrorException lastFailure = null;
    while (System.nanoTime() < deadlineNanos) {
      try {
        Optional<T> value = supplier.call();
        if (value.isPresent()) {
          return value.get();
        }
      } catch (UnavailableException | OutcomeUnknownException e) {
        lastFailure = e;
      } catch (Exception e) {
        throw new IllegalStateException("failed while waiting for " + description + ": " + e, e);
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
    throw new IllegalStateException(
        "no progress: waited %d s for %s".formatted(TIMEOUT.toSeconds(), description), lastFailure);
  }
}
