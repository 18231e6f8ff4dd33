package io.revmirror.client.internal.transaction;

import io.revmirror.engine.model.TransactionId;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** The {@code beforeCommit} actions of one attempt, which receive its id before it is sent. */
final class BeforeCommitAction {
  private final Consumer<TransactionId> action;
  private volatile boolean hasFailed;

  BeforeCommitAction(Consumer<TransactionId> action) {
    this.action = action;
  }

  CompletableFuture<?> runAsync(TransactionId transactionId, Executor executor) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            action.accept(transactionId);
          } catch (Throwable e) {
            hasFailed = true;
            throw e;
          }
        },
        executor);
  }

  boolean hasFailed() {
    return hasFailed;
  }
}
