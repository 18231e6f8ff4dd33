package io.revmirror.client.internal.transaction;

import io.revmirror.client.internal.ClientContext;
import io.revmirror.client.internal.read.ReadBackend;
import io.revmirror.protocol.commit.Conflict;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Decides when a transaction that conflicted runs again. */
final class RetryPolicy {
  private static final long BASE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final int MAX_DOUBLING_COUNT = 10;

  private RetryPolicy() {}

  /**
   * Completes after a random delay whose bound doubles with each conflict, once the next attempt
   * can read the conflicting change.
   */
  static CompletableFuture<?> waitForRetry(
      ClientContext context, ReadBackend backend, Conflict conflict, int conflictCount) {
    long maxDelayNanos = BASE_DELAY_NANOS << Math.min(conflictCount, MAX_DOUBLING_COUNT);
    CompletableFuture<Long> delay = new CompletableFuture<>();
    context
        .getLoop()
        .schedule(
            context.getEnvironment().getRandom().nextLong(maxDelayNanos),
            () -> delay.complete(conflict.revision()));
    return delay.thenCompose(backend::waitForRevision);
  }
}
