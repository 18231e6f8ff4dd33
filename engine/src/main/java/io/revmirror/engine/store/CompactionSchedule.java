package io.revmirror.engine.store;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** Is true once in each interval, at a random phase. See journal/synchronized-stalls.md. */
final class CompactionSchedule implements BooleanSupplier {
  private static final long INTERVAL_NANOS = SECONDS.toNanos(20);

  private final LongSupplier nanoClock;
  private long nextCheckNanos;

  CompactionSchedule(LongSupplier nanoClock, RandomGenerator random) {
    this.nanoClock = nanoClock;
    nextCheckNanos = nanoClock.getAsLong() + random.nextLong(INTERVAL_NANOS);
  }

  @Override
  public boolean getAsBoolean() {
    long overdueNanos = nanoClock.getAsLong() - nextCheckNanos;
    if (overdueNanos < 0) {
      return false;
    }
    // The phase survives a pause that all replicas share.
    nextCheckNanos += (overdueNanos / INTERVAL_NANOS + 1) * INTERVAL_NANOS;
    return true;
  }
}
