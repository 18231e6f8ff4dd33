package io.revmirror.bench.fleet;

import io.revmirror.bench.worker.CommitSeries;
import io.revmirror.bench.worker.Phase;
import io.revmirror.bench.worker.PhaseRecorder;
import io.revmirror.bench.worker.PoissonArrivals;
import io.revmirror.bench.worker.Worker;
import java.util.random.RandomGenerator;

/** One mirror's share of the fleet's transactions. */
final class TransactionLoad {
  private final Worker worker;
  private final Phase phase;
  private final CommitSeries series;
  private final RandomGenerator random;
  private final double fleetRate;
  private final Burst burst;

  TransactionLoad(Worker worker, PhaseRecorder recorder, double fleetRate, Burst burst) {
    this.worker = worker;
    this.fleetRate = fleetRate;
    this.burst = burst;
    phase = recorder.getPhase();
    series = recorder.getSeries(FleetWorkload.TRANSACTION_SERIES);
    random = recorder.createRandom("transactions");
  }

  void submitTransactions() throws InterruptedException {
    TransactionPlanner planner = new TransactionPlanner(worker.getDataset(), random, fleetRate);
    TransactionPlanner burstPlanner =
        new TransactionPlanner(worker.getDataset(), random, fleetRate * burst.rateFactor);
    double rate = fleetRate * (1 - RaceSchedule.RACED_SHARE) / worker.getSetup().roleCount();
    PoissonArrivals arrivals = burst.createArrivals(random, rate, phase);
    while (arrivals.moveToNext()) {
      long offsetNanos = arrivals.getOffsetNanos();
      submitPlan(
          offsetNanos, (burst.isActive(phase, offsetNanos) ? burstPlanner : planner).samplePlan(0));
    }
  }

  void submitRacedTransactions() throws InterruptedException {
    RaceSchedule.runRaces(worker, phase, fleetRate, this::submitPlan);
  }

  private void submitPlan(long offsetNanos, TransactionPlan plan) throws InterruptedException {
    series.submitAt(offsetNanos, transaction -> plan.runAttempt(worker.getDataset(), transaction));
  }
}
