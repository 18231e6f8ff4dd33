package io.revmirror.bench.worker;

import io.revmirror.bench.system.Timing;
import java.util.function.LongToDoubleFunction;
import java.util.random.RandomGenerator;

/** The arrival times of an open-loop load: they do not depend on how fast requests complete. */
public final class PoissonArrivals {
  private final RandomGenerator random;
  private final double meanIntervalNanos;
  private final Phase phase;
  private final LongToDoubleFunction getRateShare;
  private double offsetNanos;

  /** Creates arrivals that last for {@code phase}; a {@code ratePerSecond} of 0 gives none. */
  public PoissonArrivals(RandomGenerator random, double ratePerSecond, Phase phase) {
    this(random, ratePerSecond, phase, _ -> 1);
  }

  /** Creates arrivals at the share of {@code ratePerSecond} that applies at each offset. */
  public PoissonArrivals(
      RandomGenerator random,
      double ratePerSecond,
      Phase phase,
      LongToDoubleFunction getRateShare) {
    this.getRateShare = getRateShare;
    this.random = random;
    meanIntervalNanos = Timing.NANOS_PER_SECOND / ratePerSecond;
    this.phase = phase;
    offsetNanos = (double) phase.joinNanos();
  }

  /** Moves to the next arrival, without waiting; returns false if it is past the phase. */
  public boolean moveToNext() {
    do {
      offsetNanos += random.nextExponential() * meanIntervalNanos;
    } while (random.nextDouble()
        >= phase.getLoadShare(getOffsetNanos()) * getRateShare.applyAsDouble(getOffsetNanos()));
    return offsetNanos < phase.durationNanos();
  }

  public long getOffsetNanos() {
    return (long) offsetNanos;
  }
}
