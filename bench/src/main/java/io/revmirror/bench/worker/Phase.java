package io.revmirror.bench.worker;

import io.revmirror.bench.system.Timing;

/**
 * The timing of one period of load: a warm-up, which is checked but not measured, then the measured
 * part. Recorded times are offsets from the start, so they compare across machines.
 *
 * @param seed the seed of all random choices, equal in all workers
 * @param startNanos the start on the {@link System#nanoTime} clock of the process that holds this
 * @param warmUpNanos the offset at which measurement starts
 * @param durationNanos the offset at which the load ends
 * @param joinNanos the offset at which the load begins: 0, unless the process has restarted
 */
public record Phase(
    long seed, long startNanos, long warmUpNanos, long durationNanos, long joinNanos) {
  public Phase(long seed, long startNanos, long warmUpNanos, long durationNanos) {
    this(seed, startNanos, warmUpNanos, durationNanos, 0);
  }

  /** Returns this phase for a process whose load runs from {@code fromNanos} to {@code toNanos}. */
  public Phase selectInterval(long fromNanos, long toNanos) {
    return new Phase(seed, startNanos, warmUpNanos, toNanos, Math.min(fromNanos, toNanos));
  }

  /** Returns this phase for a clock that is {@code clockOffsetNanos} ahead. */
  public Phase shiftClock(long clockOffsetNanos) {
    return new Phase(seed, startNanos + clockOffsetNanos, warmUpNanos, durationNanos, joinNanos);
  }

  public long getElapsedNanos() {
    return System.nanoTime() - startNanos;
  }

  public void sleepUntil(long offsetNanos) throws InterruptedException {
    Timing.sleepUntil(startNanos + offsetNanos);
  }

  /** Returns the share of the full load, which rises linearly over two thirds of the warm-up. */
  public double getLoadShare(long offsetNanos) {
    return Math.min(1, (double) (offsetNanos + 1) / (warmUpNanos * 2.0 / 3));
  }

  /** For reports. Load loops use {@link MeasuredSamples}. */
  public boolean isMeasured(long offsetNanos) {
    return offsetNanos >= warmUpNanos && offsetNanos < durationNanos;
  }

  /** Converts CPU time that was spent in the measured part to a number of busy cores. */
  public double toCores(long cpuNanos) {
    return (double) cpuNanos / (double) (durationNanos - warmUpNanos);
  }

  /** Returns the zero-based second of the measured part that contains {@code offsetNanos}. */
  public int toMeasuredSecond(long offsetNanos) {
    return (int) ((offsetNanos - warmUpNanos) / Timing.NANOS_PER_SECOND);
  }

  public double getMeasuredSeconds() {
    return (double) (durationNanos - warmUpNanos) / Timing.NANOS_PER_SECOND;
  }

  /** Returns the wall-clock time at which measurement starts, in seconds since 1970. */
  public double toMeasuredStartUnixSeconds() {
    return (System.currentTimeMillis() + Timing.toMillis(warmUpNanos - getElapsedNanos())) / 1000;
  }

  /** Returns a third of the measured part, in whole seconds. Faults begin after the first third. */
  public int getThirdSeconds() {
    return (int) getMeasuredSeconds() / 3;
  }

  public long getFaultOffsetNanos() {
    return warmUpNanos + getThirdSeconds() * Timing.NANOS_PER_SECOND;
  }
}
