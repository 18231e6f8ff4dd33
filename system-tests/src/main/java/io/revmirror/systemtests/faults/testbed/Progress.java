package io.revmirror.systemtests.faults.testbed;

import io.revmirror.client.OutcomeUnknownException;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.UnavailableException;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;

/** The liveness check: whatever a test waits for must happen within one timeout. */
public final class Progress {
  public static final Duration TIMEOUT = Duration.ofSeconds(90);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private static final Set<Thread> OUTAGE_THREADS = ConcurrentHashMap.newKeySet();

  private Progress() {}

  /** Suspends the timeouts of other threads, because this one is about to remove the majority. */
  public static void beginOutage() {
    OUTAGE_THREADS.add(Thread.currentThread());
  }

  /** Ends the outage of this thread, if it has one. */
  public static void endOutage() {
    OUTAGE_THREADS.remove(Thread.currentThread());
  }

  public static void waitUntil(String description, Callable<Boolean> condition) {
    waitForValue(description, () -> Optional.of(condition.call()).filter(isTrue -> isTrue));
  }

  /** Repeats an idempotent {@code operation} while the store is unavailable. */
  public static <T> T retryOperation(String description, Callable<T> operation) {
    return waitForValue(description, () -> Optional.of(operation.call()));
  }

  /** Repeats {@code supplier} while it returns nothing or the store is unavailable. */
  public static <T> T waitForValue(String description, Callable<Optional<T>> supplier) {
    long remainingNanos = TIMEOUT.toNanos();
    RevmirrorException lastFailure = null;
    while (remainingNanos > 0) {
      long startNanos = System.nanoTime();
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
      if (OUTAGE_THREADS.isEmpty() || OUTAGE_THREADS.contains(Thread.currentThread())) {
        remainingNanos -= System.nanoTime() - startNanos;
      }
    }
    throw new IllegalStateException(
        "no progress: waited %d s for %s".formatted(TIMEOUT.toSeconds(), description), lastFailure);
  }
}
