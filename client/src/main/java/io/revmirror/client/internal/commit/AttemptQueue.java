package io.revmirror.client.internal.commit;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.revmirror.protocol.runtime.EventLoop;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntSupplier;

/**
 * Passes first attempts to the event loop. A lone one wakes the loop at once. While the client has
 * many commits in flight, the loop collects them at intervals instead, so that they share one
 * wake-up and one packet. See journal/client-commit-cost.md.
 *
 * <p>Invariant: while a task is queued, a drain is running or scheduled.
 */
final class AttemptQueue implements Executor {
  /** Under load the leader's batches are at least 0.9 ms apart, so few attempts miss one. */
  static final long INTERVAL_NANOS = MICROSECONDS.toNanos(400);

  static final int MIN_BUSY_CALL_COUNT = 16;

  private final EventLoop loop;
  private final IntSupplier pendingCallCount;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isDrainScheduled = new AtomicBoolean();

  /** {@code pendingCallCount} is called on the loop. */
  AttemptQueue(EventLoop loop, IntSupplier pendingCallCount) {
    this.loop = loop;
    this.pendingCallCount = pendingCallCount;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    scheduleDrain();
  }

  /** Runs the queued tasks now, on the loop. Returns whether there was any. */
  boolean runTasks() {
    // Tasks that arrive meanwhile must not keep the loop from its sockets.
    int taskCount = tasks.size();
    for (int index = 0; index < taskCount; index++) {
      tasks.remove().run();
    }
    return taskCount > 0;
  }

  private void scheduleDrain() {
    if (!isDrainScheduled.get() && isDrainScheduled.compareAndSet(false, true)) {
      try {
        loop.execute(this::drainTasks);
      } catch (RuntimeException | Error e) {
        isDrainScheduled.set(false);
        throw e;
      }
    }
  }

  private void drainTasks() {
    boolean isBusy = false;
    try {
      isBusy = runTasks() && pendingCallCount.getAsInt() >= MIN_BUSY_CALL_COUNT;
    } finally {
      if (isBusy) {
        loop.schedule(INTERVAL_NANOS, this::drainTasks);
      } else {
        isDrainScheduled.set(false);
        if (!tasks.isEmpty()) {
          scheduleDrain();
        }
      }
    }
  }
}
