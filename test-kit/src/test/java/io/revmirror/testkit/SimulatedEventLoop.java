package io.revmirror.testkit;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.revmirror.protocol.runtime.Cancellable;
import io.revmirror.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;

/** Runs its tasks in order, each after a random delay, so that loops interleave differently. */
final class SimulatedEventLoop implements EventLoop {
  private static final long MAX_TASK_DELAY_NANOS = MICROSECONDS.toNanos(40);
  private static final double PREEMPTION_PROBABILITY = 0.002;

  private final SimulatedProcess process;
  private final Scheduler scheduler;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private boolean scheduled;
  private boolean running;
  private boolean closing;

  SimulatedEventLoop(SimulatedProcess process) {
    this.process = process;
    this.scheduler = process.scheduler;
  }

  @Override
  public void execute(Runnable task) {
    if (scheduled) {
      tasks.add(task);
    } else if (!closing) {
      tasks.add(task);
      scheduleNextTask();
    }
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    AtomicBoolean cancelled = new AtomicBoolean();
    Runnable guardedTask =
        () -> {
          if (!cancelled.get() && !closing) {
            task.run();
          }
        };
    scheduler.schedule(
        delayNanos,
        () -> {
          if (!cancelled.get()) {
            execute(guardedTask);
          }
        });
    return () -> cancelled.set(true);
  }

  @Override
  public boolean isInEventLoop() {
    return running || (process.allowsDirectCalls && !scheduler.isRunningEvent);
  }

  @Override
  public void close() {
    execute(
        () -> {
          closing = true;
          process.sockets.closeConnections(connection -> equals(connection.getEventLoop()));
        });
  }

  boolean isClosing() {
    return closing;
  }

  private void scheduleNextTask() {
    scheduled = !tasks.isEmpty();
    if (scheduled) {
      long delayNanos =
          scheduler.drawBoolean(PREEMPTION_PROBABILITY)
              ? scheduler.drawNanos(0.1, scheduler.taskDelays.preemptionMillis())
              : scheduler.getRandom().nextLong(MAX_TASK_DELAY_NANOS);
      scheduler.scheduleTask(0, delayNanos, this::runNextTask);
    }
  }

  private void runNextTask() {
    if (!process.isAlive()) {
      return;
    }
    if (process.getRemainingPauseNanos() > 0) {
      scheduler.schedule(process.getRemainingPauseNanos(), this::scheduleNextTask);
      return;
    }
    running = true;
    process.runTask(tasks.remove());
    running = false;
    scheduleNextTask();
  }
}
