package io.revmirror.client.internal;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Runs tasks on virtual threads. A burst of short tasks, such as the completions of one batch,
 * shares a few threads, because waking a carrier for each costs more than the task does.
 *
 * <p>Invariant: while a task is queued, a thread has been started that has yet to take one. A task
 * that blocks or throws therefore delays no other.
 */
public final class BurstExecutor implements Executor {
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean hasSpareThread = new AtomicBoolean();

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    startSpareThread();
  }

  private void startSpareThread() {
    if (!tasks.isEmpty() && hasSpareThread.compareAndSet(false, true)) {
      try {
        Thread.startVirtualThread(this::runTasks);
      } catch (RuntimeException | Error e) {
        hasSpareThread.set(false);
        throw e;
      }
    }
  }

  private void runTasks() {
    hasSpareThread.set(false);
    for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
      try {
        startSpareThread();
      } finally {
        task.run();
      }
      var _ = Thread.interrupted();
    }
  }
}
