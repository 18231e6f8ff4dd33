package io.revmirror.client.internal.cache;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Passes tasks to a shared pool, and reports when the last of them has ended. Thread-safe. */
final class DrainableExecutor implements Executor {
  private final Executor workers;
  private final CompletableFuture<Boolean> drained = new CompletableFuture<>();
  private int pendingCount;
  private boolean isDraining;

  DrainableExecutor(Executor workers) {
    this.workers = workers;
  }

  @Override
  public synchronized void execute(Runnable task) {
    if (!isDraining) {
      workers.execute(() -> runTask(task));
      pendingCount++;
    }
  }

  /**
   * Discards later tasks, and completes once the earlier ones have ended. Call it before the pool
   * is closed, because a task that the pool discards never ends.
   */
  synchronized CompletableFuture<?> drainTasks() {
    isDraining = true;
    return pendingCount == 0 ? CompletableFuture.allOf() : drained;
  }

  private void runTask(Runnable task) {
    try {
      task.run();
    } finally {
      if (recordTaskEnd()) {
        drained.complete(true);
      }
    }
  }

  /** Returns whether that task was the last. */
  private synchronized boolean recordTaskEnd() {
    return --pendingCount == 0 && isDraining;
  }
}
