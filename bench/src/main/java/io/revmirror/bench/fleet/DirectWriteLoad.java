package io.revmirror.bench.fleet;

import io.revmirror.bench.data.Dataset;
import io.revmirror.bench.worker.CommitSeries;
import io.revmirror.bench.worker.PhaseRecorder;
import io.revmirror.bench.worker.PoissonArrivals;
import io.revmirror.bench.worker.Worker;
import java.util.random.RandomGenerator;

/** Blind writes from a process without a mirror: one for every ten transactions. */
final class DirectWriteLoad {
  private static final double WRITES_PER_TRANSACTION = 0.1;
  private static final double DELETE_PROBABILITY = 0.2;

  private final Worker worker;
  private final PhaseRecorder recorder;
  private final CommitSeries series;
  private final double fleetRate;
  private final Burst burst;

  DirectWriteLoad(Worker worker, PhaseRecorder recorder, double fleetRate, Burst burst) {
    this.worker = worker;
    this.recorder = recorder;
    this.fleetRate = fleetRate;
    this.burst = burst;
    series = recorder.getSeries(FleetWorkload.DIRECT_WRITE_SERIES);
  }

  /** Puts uniformly chosen rows back into their initial entry; some also delete the spare row. */
  void submitWrites() throws InterruptedException {
    RandomGenerator random = recorder.createRandom("direct writes");
    double rate =
        fleetRate
            * (WRITES_PER_TRANSACTION - RaceSchedule.RACED_SHARE)
            / worker.getSetup().roleCount();
    PoissonArrivals arrivals = burst.createArrivals(random, rate, recorder.getPhase());
    while (arrivals.moveToNext()) {
      submitWrite(arrivals.getOffsetNanos(), random, () -> {});
    }
  }

  void submitWrite(long offsetNanos, RandomGenerator random, Runnable onFinished)
      throws InterruptedException {
    Dataset dataset = worker.getDataset();
    int rowId = 2 * random.nextInt(dataset.getRecordCount());
    int entryId = dataset.getTableOfRow(rowId).getInitialEntryId(rowId);
    long valueSeed = random.nextLong();
    boolean deletesSpareRow = random.nextDouble() < DELETE_PROBABILITY;
    series.submitAt(
        offsetNanos,
        transaction -> {
          transaction.putRow(rowId, entryId, valueSeed);
          if (deletesSpareRow) {
            transaction.deleteRow(rowId + 1);
          }
        },
        onFinished);
  }

  /** Puts a spare row into the entry that each raced transaction reads. */
  void submitRacingWrites() throws InterruptedException {
    RandomGenerator random = recorder.createRandom("racing writes");
    RaceSchedule.runRaces(
        worker,
        recorder.getPhase(),
        fleetRate,
        (offsetNanos, plan) -> {
          int spareRowId =
              worker.getDataset().getTableOfEntry(plan.entryId()).sampleLoadedRowId(random) + 1;
          long valueSeed = random.nextLong();
          series.submitAt(
              offsetNanos,
              transaction -> transaction.putRow(spareRowId, plan.entryId(), valueSeed));
        });
  }
}
