package io.revmirror.testkit;

import io.revmirror.protocol.runtime.WorkerPool;
import java.util.ArrayDeque;
import java.util.Queue;

/** Starts tasks in order. Each occupies a thread for a random time and takes effect at its end. */
final class SimulatedWorkerPool implements WorkerPool {
  private static final int PARALLEL_THREAD_COUNT = 4;
  private static final double SLOW_TASK_PROBABILITY = 0.02;

  private final SimulatedProcess process;
  private final Scheduler scheduler;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private int idleThreadCount;
  private boolean isPaused;
  private boolean closed;

  SimulatedWorkerPool(SimulatedProcess process, int threadCount) {
    this.process = process;
    this.scheduler = process.scheduler;
    // Some pools are sized by the core count, on which a run must not depend.
    this.idleThreadCount = threadCount == 1 ? 1 : PARALLEL_THREAD_COUNT;
  }

  @Override
  public void execute(Runnable task) {
    if (!closed) {
      tasks.add(task);
      startQueuedTasks();
    }
  }

  @Override
  public void close() {
    closed = true;
  }

  void setPaused(boolean isPaused) {
    this.isPaused = isPaused;
    startQueuedTasks();
  }

  private void startQueuedTasks() {
    while (!isPaused && idleThreadCount > 0 && !tasks.isEmpty()) {
      idleThreadCount--;
      scheduleTask(0, tasks.remove());
    }
  }

  private void scheduleTask(long stallNanos, Runnable task) {
    double maxMillis =
        scheduler.drawBoolean(SLOW_TASK_PROBABILITY)
            ? scheduler.taskDelays.slowTaskMillis()
            : scheduler.taskDelays.taskMillis();
    scheduler.scheduleTask(
        stallNanos, scheduler.drawNanos(0.02, maxMillis), () -> finishTask(task));
  }

  private void finishTask(Runnable task) {
    if (!process.isAlive()) {
      return;
    }
    if (process.getRemainingWorkerStallNanos() > 0) {
      scheduleTask(process.getRemainingWorkerStallNanos(), task);
      return;
    }
    process.runTask(task);
    idleThreadCount++;
    startQueuedTasks();
  }
}
