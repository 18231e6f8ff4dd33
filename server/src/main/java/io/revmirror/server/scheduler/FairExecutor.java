package io.revmirror.server.scheduler;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Shares a worker pool between clients by the time that their tasks take. A client occupies one
 * thread at most. Thread-safe.
 */
public final class FairExecutor {
  private static final long QUANTUM_NANOS = MILLISECONDS.toNanos(1);

  private final FairQueue<Runnable> queue = new FairQueue<>(QUANTUM_NANOS);
  private final Executor workers;
  private final LongSupplier nanoClock;
  private int idleThreadCount;

  public FairExecutor(Executor workers, int threadCount, LongSupplier nanoClock) {
    this.workers = workers;
    this.idleThreadCount = threadCount;
    this.nanoClock = nanoClock;
  }

  /** Returns an executor for the tasks of one client, which bounds their number itself. */
  public Executor getExecutor(long clientId) {
    return task -> addTask(clientId, task);
  }

  private synchronized void addTask(long clientId, Runnable task) {
    queue.addItem(clientId, task, nanoClock.getAsLong());
    startNextTask();
  }

  private void startNextTask() {
    Flow<Runnable> flow = idleThreadCount > 0 ? queue.selectFlow() : null;
    if (flow != null) {
      idleThreadCount--;
      flow.isSuspended = true;
      Runnable task = flow.removeFirst();
      workers.execute(() -> runTask(flow, task));
    }
  }

  private void runTask(Flow<Runnable> flow, Runnable task) {
    long startNanos = nanoClock.getAsLong();
    try {
      task.run();
    } finally {
      finishTask(flow, startNanos);
    }
  }

  private synchronized void finishTask(Flow<Runnable> flow, long startNanos) {
    long nowNanos = nanoClock.getAsLong();
    idleThreadCount++;
    flow.deficitNanos -= nowNanos - startNanos;
    queue.removeIdleFlows(nowNanos);
    queue.resumeFlow(flow);
    startNextTask();
  }
}
