package io.revmirror.client.internal.admin;

import io.revmirror.client.internal.Failures;
import io.revmirror.client.internal.Futures;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Fails the futures of an {@link AdminClient} whose event loop has stopped. Thread-safe. */
final class AdminCalls {
  private final Queue<CompletableFuture<?>> pendingCalls = new ConcurrentLinkedQueue<>();
  private volatile boolean isClosed;

  /** Returns {@code call}, which fails with {@code CLOSED} unless it ends before {@link #close}. */
  <T> CompletableFuture<T> trackCall(CompletableFuture<T> call) {
    pendingCalls.add(call);
    Futures.addCallback(call, (_, _) -> pendingCalls.removeIf(CompletableFuture::isDone));
    if (isClosed) {
      call.completeExceptionally(Failures.createClosedFailure());
    }
    return call;
  }

  void close() {
    isClosed = true;
    pendingCalls.forEach(call -> call.completeExceptionally(Failures.createClosedFailure()));
  }
}
