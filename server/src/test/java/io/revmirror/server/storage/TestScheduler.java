package io.revmirror.server.storage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.protocol.runtime.Cancellable;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.runtime.WorkerPool;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** Runs the tasks of all {@link TestEnvironment}s on the test's thread, in a seeded order. */
final class TestScheduler {
  private record Timer(long dueNanos, long sequence, Runnable action) {}

  private final RandomGenerator random;
  private final List<TaskQueue> runnableQueues = new ArrayList<>();
  private final NavigableSet<Timer> timers =
      new TreeSet<>(Comparator.comparingLong(Timer::dueNanos).thenComparingLong(Timer::sequence));
  private long nowNanos;
  private long timerCount;

  TestScheduler(long seed) {
    random = new SplittableRandom(seed);
  }

  RandomGenerator getRandom() {
    return random;
  }

  long getNowNanos() {
    return nowNanos;
  }

  TaskQueue createQueue() {
    return new TaskQueue();
  }

  void runForMillis(long millis) {
    long endNanos = nowNanos + MILLISECONDS.toNanos(millis);
    while (runStep(endNanos)) {}
    nowNanos = endNanos;
  }

  <T> T runUntilDone(CompletableFuture<T> future) {
    long endNanos = nowNanos + SECONDS.toNanos(600);
    while (!future.isDone()) {
      assertThat(runStep(endNanos)).as("future completes within 600 simulated seconds").isTrue();
    }
    return future.join();
  }

  private boolean runStep(long endNanos) {
    if (!runnableQueues.isEmpty()) {
      runnableQueues.get(random.nextInt(runnableQueues.size())).runNextTask();
    } else if (!timers.isEmpty() && timers.first().dueNanos() <= endNanos) {
      nowNanos = timers.first().dueNanos();
      timers.pollFirst().action().run();
    } else {
      return false;
    }
    return true;
  }

  /** Stands in for one thread. */
  final class TaskQueue implements EventLoop, WorkerPool {
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private boolean isPaused;
    private boolean closed;

    void setPaused(boolean isPaused) {
      this.isPaused = isPaused;
      updateRunnableQueues();
    }

    private void runNextTask() {
      Runnable task = tasks.remove();
      updateRunnableQueues();
      task.run();
    }

    private void updateRunnableQueues() {
      runnableQueues.remove(this);
      if (!isPaused && !tasks.isEmpty()) {
        runnableQueues.add(this);
      }
    }

    @Override
    public void execute(Runnable task) {
      if (!closed) {
        tasks.add(task);
        updateRunnableQueues();
      }
    }

    @Override
    public Cancellable schedule(long delayNanos, Runnable task) {
      Timer timer = new Timer(nowNanos + delayNanos, timerCount++, () -> execute(task));
      timers.add(timer);
      return () -> timers.remove(timer);
    }

    @Override
    public boolean isInEventLoop() {
      return true;
    }

    @Override
    public void close() {
      closed = true;
    }
  }
}
