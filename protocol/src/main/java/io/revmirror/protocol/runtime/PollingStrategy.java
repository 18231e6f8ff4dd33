package io.revmirror.protocol.runtime;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Polls before a loop sleeps, but only while its events are frequent. A sleeping loop costs each
 * sender a system call, and on a virtual machine it resumes late and with cold caches. Polling
 * yields the processor to other threads of its scheduling group, but not to another container or
 * session. See journal/latency-breakdown.md.
 */
final class PollingStrategy implements SelectStrategy {
  private static final long MAX_POLL_NANOS = MICROSECONDS.toNanos(1500);
  private static final long MAX_MEAN_INTERVAL_NANOS = MICROSECONDS.toNanos(750);
  private static final int SMOOTHING_FACTOR = 16;

  private final BooleanSupplier hasDueTasks;
  private final LongSupplier clock;
  private long lastIdleNanos;
  private long meanIntervalNanos = MAX_POLL_NANOS;

  PollingStrategy(BooleanSupplier hasDueTasks, LongSupplier clock) {
    this.hasDueTasks = hasDueTasks;
    this.clock = clock;
    this.lastIdleNanos = clock.getAsLong();
  }

  @Override
  @SuppressWarnings("ThreadPriorityCheck") // Correctness does not depend on the yield.
  public int calculateStrategy(IntSupplier selectNow, boolean hasTasks) throws Exception {
    if (hasTasks) {
      return selectNow.get();
    }
    long idleNanos = clock.getAsLong();
    meanIntervalNanos += (idleNanos - lastIdleNanos - meanIntervalNanos) / SMOOTHING_FACTOR;
    lastIdleNanos = idleNanos;
    while (meanIntervalNanos < MAX_MEAN_INTERVAL_NANOS
        && clock.getAsLong() - idleNanos < MAX_POLL_NANOS) {
      int readyCount = selectNow.get();
      if (readyCount > 0 || hasDueTasks.getAsBoolean()) {
        return readyCount;
      }
      Thread.yield();
    }
    return SELECT;
  }
}
