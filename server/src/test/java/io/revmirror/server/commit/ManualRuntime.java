package io.revmirror.server.commit;

import io.revmirror.engine.disk.Disk;
import io.revmirror.protocol.runtime.Cancellable;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.runtime.Network;
import io.revmirror.protocol.runtime.WorkerPool;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.SplittableRandom;

/** A clock and an event loop that move only when a test tells them to. */
public final class ManualRuntime implements Environment, EventLoop {
  private record Task(long dueNanos, long sequence, Runnable action) {}

  private final Random wallClock = new Random(1);
  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(
          Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::sequence));
  private final SplittableRandom random = new SplittableRandom(1);
  private long nowNanos;
  private long taskCount;

  /** Runs every task that is due within {@code duration}, each at its own time. */
  public void advanceTime(Duration duration) {
    long endNanos = nowNanos + duration.toNanos();
    while (!tasks.isEmpty() && tasks.peek().dueNanos() <= endNanos) {
      Task task = tasks.remove();
      nowNanos = Math.max(nowNanos, task.dueNanos());
      task.action().run();
    }
    nowNanos = Math.max(nowNanos, endNanos);
  }

  /** Makes the running task take {@code duration}. */
  void consumeTime(Duration duration) {
    nowNanos += duration.toNanos();
  }

  @Override
  public void execute(Runnable action) {
    schedule(0, action);
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable action) {
    Task task = new Task(nowNanos + delayNanos, taskCount++, action);
    tasks.add(task);
    return () -> tasks.remove(task);
  }

  @Override
  public boolean isInEventLoop() {
    return true;
  }

  @Override
  public long nanoTime() {
    return nowNanos;
  }

  @Override
  public SplittableRandom getRandom() {
    return random;
  }

  @Override
  public long currentTimeMillis() {
    // Only the origins of commits may depend on it, so it steps by decades at every reading.
    return wallClock.nextLong(1L << 42);
  }

  @Override
  public EventLoop createEventLoop(String name) {
    throw new AssertionError("the write path must not create an event loop");
  }

  @Override
  public WorkerPool createWorkerPool(String name, int threadCount) {
    throw new AssertionError("the write path must not create a worker pool");
  }

  @Override
  public Network getNetwork() {
    throw new AssertionError("the write path must not use the network");
  }

  @Override
  public Disk getDisk() {
    throw new AssertionError("the write path must not use the disk");
  }

  @Override
  public void close() {
    tasks.clear();
  }
}
