package io.revmirror.bench.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.revmirror.bench.system.Timing;
import io.revmirror.bench.worker.Phase;
import io.revmirror.bench.worker.PoissonArrivals;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class BurstTest {
  @Test
  void rateIsQuadrupledForTwoSecondsOnEachSideOfTheFault() {
    Phase phase = new Phase(1, 0, 0, 9 * Timing.NANOS_PER_SECOND);
    PoissonArrivals arrivals =
        Burst.AROUND_FAULT.createArrivals(new SplittableRandom(1), 10_000, phase);
    double[] countsBySecond = new double[9];
    while (arrivals.moveToNext()) {
      countsBySecond[phase.toMeasuredSecond(arrivals.getOffsetNanos())]++;
    }

    assertThat(countsBySecond)
        .containsExactly(new double[] {1e4, 4e4, 4e4, 4e4, 4e4, 1e4, 1e4, 1e4, 1e4}, within(800.0));
  }
}
