package io.revmirror.client.internal.api;

import io.revmirror.client.UnavailableException;
import io.revmirror.client.internal.Futures;
import io.revmirror.protocol.ErrorCode;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/** Repeats an operation with exponential back-off while it is refused as {@code OVERLOADED}. */
final class OverloadBackoff {
  private static final long MIN_DELAY_MILLIS = 10;
  private static final long MAX_DELAY_MILLIS = 1000;
  private static final long MAX_TOTAL_DELAY_MILLIS = 60_000;

  private final LongFunction<CompletableFuture<?>> timer;

  /**
   * {@code timer} returns a future that completes off the event loop after the given nanoseconds.
   */
  OverloadBackoff(LongFunction<CompletableFuture<?>> timer) {
    this.timer = timer;
  }

  <T> CompletableFuture<T> runOperation(Supplier<CompletableFuture<T>> operation) {
    return runAttempt(operation, 0);
  }

  private <T> CompletableFuture<T> runAttempt(
      Supplier<CompletableFuture<T>> operation, long totalDelayMillis) {
    return operation
        .get()
        .exceptionallyCompose(
            failure -> {
              if (!isOverload(failure) || totalDelayMillis >= MAX_TOTAL_DELAY_MILLIS) {
                return CompletableFuture.failedFuture(failure);
              }
              long delayMillis = Math.clamp(totalDelayMillis, MIN_DELAY_MILLIS, MAX_DELAY_MILLIS);
              return timer
                  .apply(TimeUnit.MILLISECONDS.toNanos(delayMillis))
                  .thenCompose(_ -> runAttempt(operation, totalDelayMillis + delayMillis));
            });
  }

  private static boolean isOverload(Throwable failure) {
    return Futures.unwrapFailure(failure) instanceof UnavailableException refusal
        && refusal.getCode() == ErrorCode.OVERLOADED;
  }
}
