package io.revmirror.client.internal.sync;

import io.revmirror.protocol.runtime.Cancellable;
import io.revmirror.protocol.runtime.EventLoop;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;

/** An event loop whose tasks run when the test advances its clock. */
final class ManualEventLoop implements EventLoop {
  private record Timer(long dueNanos, long sequence, Runnable task) {}

  private final Queue<Timer> timers =
      new PriorityQueue<>(
          Comparator.comparingLong(Timer::dueNanos).thenComparingLong(Timer::sequence));
  private long nowNanos;
  private long timerCount;

  long getNanoTime() {
    return nowNanos;
  }

  void advanceClock(long durationNanos) {
    long endNanos = nowNanos + durationNanos;
    while (!timers.isEmpty() && timers.element().dueNanos() <= endNanos) {
      nowNanos = timers.element().dueNanos();
      timers.remove().task().run();
    }
    nowNanos = endNanos;
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    Timer timer = new Timer(nowNanos + delayNanos, timerCount++, task);
    timers.add(timer);
    return () -> timers.remove(timer);
  }

  @Override
  public boolean isInEventLoop() {
    return true;
  }

  @Override
  public void close() {
    timers.clear();
  }
}
