package io.revmirror.bench.fleet;

import io.revmirror.bench.worker.Phase;
import io.revmirror.bench.worker.PoissonArrivals;
import io.revmirror.bench.worker.Worker;
import java.util.SplittableRandom;

/**
 * The transactions that a direct write races with. Every worker derives the same schedule from the
 * phase's seed. At each arrival one mirror starts the transaction, and the direct writer sends a
 * row into the entry that the transaction reads; half of these entries start empty.
 */
final class RaceSchedule {
  /** The share of all transactions that are raced. */
  static final double RACED_SHARE = 0.005;

  private static final double EMPTY_ENTRY_PROBABILITY = 0.5;

  /** What one side does in a race. */
  @FunctionalInterface
  interface Participant {
    void startAt(long offsetNanos, TransactionPlan plan) throws InterruptedException;
  }

  private RaceSchedule() {}

  /** Passes the races of {@code worker} to {@code participant}; workers of a role take turns. */
  static void runRaces(Worker worker, Phase phase, double fleetRate, Participant participant)
      throws InterruptedException {
    SplittableRandom random = new SplittableRandom(phase.seed());
    TransactionPlanner planner = new TransactionPlanner(worker.getDataset(), random, fleetRate);
    PoissonArrivals arrivals =
        new PoissonArrivals(
            random, fleetRate * RACED_SHARE, phase.selectInterval(0, phase.durationNanos()));
    for (long raceIndex = 0; arrivals.moveToNext(); raceIndex++) {
      TransactionPlan plan = planner.samplePlan(EMPTY_ENTRY_PROBABILITY);
      if (raceIndex % worker.getSetup().roleCount() == worker.getSetup().roleIndex()
          && arrivals.getOffsetNanos() >= phase.joinNanos()) {
        participant.startAt(arrivals.getOffsetNanos(), plan);
      }
    }
  }
}
