package io.revmirror.raft.simulation;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** Simulated time in milliseconds, and the tasks that wait for it. */
final class Scheduler {
  private record Task(long dueMillis, long sequence, Runnable action) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(
          Comparator.comparingLong(Task::dueMillis).thenComparingLong(Task::sequence));
  private long nowMillis;
  private long nextSequence;

  long getNowMillis() {
    return nowMillis;
  }

  void schedule(long delayMillis, Runnable action) {
    tasks.add(new Task(nowMillis + delayMillis, nextSequence++, action));
  }

  /** Runs tasks until {@code condition} holds; returns false if the timeout expires first. */
  boolean runUntil(BooleanSupplier condition, long timeoutMillis) {
    long deadlineMillis = nowMillis + timeoutMillis;
    while (!condition.getAsBoolean()) {
      if (tasks.isEmpty() || tasks.peek().dueMillis() > deadlineMillis) {
        nowMillis = deadlineMillis;
        return false;
      }
      Task task = tasks.remove();
      nowMillis = task.dueMillis();
      task.action().run();
    }
    return true;
  }
}
