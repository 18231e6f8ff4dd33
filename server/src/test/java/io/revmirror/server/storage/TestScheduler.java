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
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** Runs the tasks of all {@link TestEnvironment}s on the test's thread, in a seeded order. */
final class TestScheduler {
  private record Timer(long dueNanos, long sequence, Runnable action) {}

  private final RandomGenerator random;
  private final List<TaskQueue> queues = new ArrayList<>();
  private final Queue<Timer> timers =
      new PriorityQueue<>(
          Comparator.comparingLong(Timer::dueNanos).thenComparingLong(Timer::sequence));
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
    queues.add(new TaskQueue());
    return queues.getLast();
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
    List<TaskQueue> runnable =
        queues.stream().filter(queue -> !queue.isPaused && !queue.tasks.isEmpty()).toList();
    if (!runnable.isEmpty()) {
      runnable.get(random.nextInt(runnable.size())).tasks.remove().run();
    } else if (!timers.isEmpty() && timers.peek().dueNanos() <= endNanos) {
      nowNanos = timers.peek().dueNanos();
      timers.remove().action().run();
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
    }

    @Override
    public void execute(Runnable task) {
      if (!closed) {
        tasks.add(task);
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
