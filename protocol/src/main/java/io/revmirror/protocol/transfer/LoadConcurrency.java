package io.revmirror.protocol.transfer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Limits the chunks that load at once to one more than the cores that this process gets. Further
 * threads would load nothing sooner on a saturated machine, and would take the share of other
 * processes, such as a serving mirror. Busy threads of the same process raise the limit, so they
 * cannot starve the load. Thread-safe. See journal/background-priority.md.
 */
final class LoadConcurrency {
  /** The process's CPU time advances in steps of 10 ms. */
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(200);

  /** Above 1, so that the limit rises although each thread uses slightly less than a core. */
  private static final double ADDED_THREAD_COUNT = 1.1;

  private final LongSupplier nanoClock;
  private final Supplier<OptionalLong> processCpuClock;
  private volatile int limit = Integer.MAX_VALUE;
  private OptionalLong sampleCpuNanos = OptionalLong.empty();
  private long sampleNanos;

  LoadConcurrency(LongSupplier nanoClock, Supplier<OptionalLong> processCpuClock) {
    this.nanoClock = nanoClock;
    this.processCpuClock = processCpuClock;
    sampleNanos = nanoClock.getAsLong() - INTERVAL_NANOS;
  }

  int getLimit() {
    return limit;
  }

  /** Call it before each load, on its thread. It may block. */
  synchronized void updateLimit() {
    long nowNanos = nanoClock.getAsLong();
    if (nowNanos - sampleNanos < INTERVAL_NANOS) {
      return;
    }
    OptionalLong cpuNanos = processCpuClock.get();
    if (cpuNanos.isPresent() && sampleCpuNanos.isPresent()) {
      double coreCount =
          (double) (cpuNanos.getAsLong() - sampleCpuNanos.getAsLong()) / (nowNanos - sampleNanos);
      limit = (int) Math.max(1, coreCount + ADDED_THREAD_COUNT);
    }
    sampleCpuNanos = cpuNanos;
    sampleNanos = nowNanos;
  }
}
