package io.revmirror.client.internal.cache;

import io.revmirror.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/** Runs tasks for a third of one worker's time, until the limit is removed. Thread-safe. */
final class ThrottledExecutor implements Executor {
  private static final int IDLE_TO_BUSY_RATIO = 2;

  /** A task that took longer has waited for a processor or the disk. */
  private static final long MAX_BUSY_NANOS = 8_000_000;

  private final Executor workers;
  private final EventLoop timerLoop;
  private final LongSupplier nanoClock;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private boolean isBusy;
  private boolean isLimited = true;

  ThrottledExecutor(Executor workers, EventLoop timerLoop, LongSupplier nanoClock) {
    this.workers = workers;
    this.timerLoop = timerLoop;
    this.nanoClock = nanoClock;
  }

  @Override
  public synchronized void execute(Runnable task) {
    if (!isLimited) {
      workers.execute(task);
    } else if (isBusy) {
      tasks.add(task);
    } else {
      isBusy = true;
      workers.execute(() -> runTask(task));
    }
  }

  synchronized boolean isLimited() {
    return isLimited;
  }

  synchronized void removeLimit() {
    isLimited = false;
    tasks.forEach(workers::execute);
    tasks.clear();
  }

  private void runTask(Runnable task) {
    long startNanos = nanoClock.getAsLong();
    try {
      task.run();
    } finally {
      long busyNanos = Math.min(nanoClock.getAsLong() - startNanos, MAX_BUSY_NANOS);
      timerLoop.schedule(IDLE_TO_BUSY_RATIO * busyNanos, this::startNextTask);
    }
  }

  private synchronized void startNextTask() {
    isBusy = false;
    if (!tasks.isEmpty()) {
      execute(tasks.remove());
    }
  }
}
