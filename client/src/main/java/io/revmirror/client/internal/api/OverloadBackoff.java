package io.revmirror.client.internal.api;

import io.revmirror.client.UnavailableException;
import io.revmirror.client.internal.Futures;
import io.revmirror.protocol.ErrorCode;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;

/** The exponential back-off of an operation that is refused as {@code OVERLOADED}. */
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

  RetrySchedule createSchedule() {
    return new RetrySchedule();
  }

  /** The delays between the attempts of one operation. */
  final class RetrySchedule {
    private long totalDelayMillis;

    boolean allowsRetry(Throwable failure) {
      return isOverload(failure) && totalDelayMillis < MAX_TOTAL_DELAY_MILLIS;
    }

    CompletableFuture<?> startDelay() {
      long delayMillis = Math.clamp(totalDelayMillis, MIN_DELAY_MILLIS, MAX_DELAY_MILLIS);
      totalDelayMillis += delayMillis;
      return timer.apply(TimeUnit.MILLISECONDS.toNanos(delayMillis));
    }
  }

  private static boolean isOverload(Throwable failure) {
    return Futures.unwrapFailure(failure) instanceof UnavailableException refusal
        && refusal.getCode() == ErrorCode.OVERLOADED;
  }
}
