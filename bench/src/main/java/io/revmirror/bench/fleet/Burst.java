package io.revmirror.bench.fleet;

import io.revmirror.bench.system.Timing;
import io.revmirror.bench.worker.Phase;
import io.revmirror.bench.worker.PoissonArrivals;
import java.util.random.RandomGenerator;

/** A period in which transactions and direct writes arrive at a multiple of their rate. */
public enum Burst {
  NONE(1),
  /** From {@link #MARGIN_SECONDS} before the fault of the phase until as long after it. */
  AROUND_FAULT(4);

  public static final int MARGIN_SECONDS = 2;

  final int rateFactor;

  Burst(int rateFactor) {
    this.rateFactor = rateFactor;
  }

  boolean isActive(Phase phase, long offsetNanos) {
    return this != NONE
        && Math.abs(offsetNanos - phase.getFaultOffsetNanos())
            < MARGIN_SECONDS * Timing.NANOS_PER_SECOND;
  }

  PoissonArrivals createArrivals(RandomGenerator random, double baseRate, Phase phase) {
    return new PoissonArrivals(
        random,
        baseRate * rateFactor,
        phase,
        offsetNanos -> isActive(phase, offsetNanos) ? 1 : 1.0 / rateFactor);
  }
}
