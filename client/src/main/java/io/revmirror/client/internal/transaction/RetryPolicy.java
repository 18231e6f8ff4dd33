package io.revmirror.client.internal.transaction;

import io.revmirror.client.internal.read.ReadBackend;
import io.revmirror.protocol.commit.Conflict;
import java.util.concurrent.CompletableFuture;

/** Decides when a transaction that conflicted runs again. */
final class RetryPolicy {
  private RetryPolicy() {}

  /**
   * Completes when the next attempt may start: as soon as it can read the conflicting change. There
   * is no back-off, because the leader paces contending clients by delaying their replies.
   */
  static CompletableFuture<?> waitForRetry(ReadBackend backend, Conflict conflict) {
    return backend.waitForRevision(conflict.revision());
  }
}
