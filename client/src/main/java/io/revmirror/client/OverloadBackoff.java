package io.revmirror.client;

import io.revmirror.client.internal.Futures;
import io.revmirror.protocol.ErrorCode;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Repeats an operation with exponential back-off while it is refused as {@code OVERLOADED}. */
final class OverloadBackoff {
  private static final long MIN_DELAY_MILLIS = 10;
  private static final long MAX_DELAY_MILLIS = 1000;
  private static final long MAX_TOTAL_DELAY_MILLIS = 60_000;

  private OverloadBackoff() {}

  static <T> CompletableFuture<T> runOperation(Supplier<CompletableFuture<T>> operation) {
    return runAttempt(operation, 0);
  }

  private static <T> CompletableFuture<T> runAttempt(
      Supplier<CompletableFuture<T>> operation, long totalDelayMillis) {
    return operation
        .get()
        .exceptionallyCompose(
            failure -> {
              if (!isOverload(failure) || totalDelayMillis >= MAX_TOTAL_DELAY_MILLIS) {
                return CompletableFuture.failedFuture(failure);
              }
              long delayMillis = Math.clamp(totalDelayMillis, MIN_DELAY_MILLIS, MAX_DELAY_MILLIS);
              Executor delayed =
                  CompletableFuture.delayedExecutor(delayMillis, TimeUnit.MILLISECONDS);
              return CompletableFuture.allOf()
                  .thenComposeAsync(
                      _ -> runAttempt(operation, totalDelayMillis + delayMillis), delayed);
            });
  }

  private static boolean isOverload(Throwable failure) {
    return Futures.unwrapFailure(failure) instanceof UnavailableException refusal
        && refusal.getCode() == ErrorCode.OVERLOADED;
  }
}
