package io.revmirror.client.internal.transaction;

import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;

/** Runs tasks on the thread that waits for their result, so a blocking call reuses async logic. */
final class CallerExecutor implements Executor {
  private final Thread callerThread = Thread.currentThread();

  /** A transaction has one step pending at a time, so this holds at most one task. */
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    LockSupport.unpark(callerThread);
  }

  /** Runs tasks until one of them has completed {@code future}. */
  void runUntilDone(CompletableFuture<?> future) {
    boolean wasInterrupted = false;
    while (!future.isDone()) {
      Runnable task = tasks.poll();
      if (task == null) {
        LockSupport.park(this);
        wasInterrupted |= Thread.interrupted();
      } else {
        task.run();
      }
    }
    if (wasInterrupted) {
      callerThread.interrupt();
    }
  }
}
