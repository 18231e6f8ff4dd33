package io.revmirror.bench.hot;

import io.revmirror.bench.data.Mixer;
import io.revmirror.bench.data.RecordType;
import io.revmirror.bench.data.TableLayout;
import io.revmirror.bench.driver.CommitFailedException;
import io.revmirror.bench.driver.revmirror.RevmirrorTransaction;
import io.revmirror.bench.system.Timing;
import io.revmirror.bench.worker.CommitSeries;
import io.revmirror.bench.worker.PhaseRecorder;
import io.revmirror.bench.worker.PoissonArrivals;
import io.revmirror.bench.worker.RecordingTransaction;
import io.revmirror.bench.worker.Worker;
import io.revmirror.client.Query;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** One worker's share of a {@link HotWorkload}. It adds and removes spare devices only. */
final class HotLoad {
  private static final int SEVERAL_ENTRY_COUNT = 8;
  private static final int DISTANT_DELAY_MILLIS = 20;

  /** The random choices of one transaction. */
  private record Plan(int entryId, int rowId, long valueSeed) {
    void addDevice(RecordingTransaction transaction) {
      transaction.putRow(rowId, entryId, valueSeed);
    }
  }

  private final Worker worker;
  private final PhaseRecorder recorder;
  private final HotCase hotCase;
  private final TableLayout devices;

  HotLoad(Worker worker, PhaseRecorder recorder, HotCase hotCase) {
    this.worker = worker;
    this.recorder = recorder;
    this.hotCase = hotCase;
    this.devices = worker.getDataset().getTable(RecordType.DEVICE);
  }

  void submitBlindWrites(int rate) throws InterruptedException {
    submitAll(HotWorkload.BLIND_SERIES, rate, plan -> plan::addDevice);
  }

  void submitGuardedWrites(int rate) throws InterruptedException {
    submitAll(
        HotWorkload.HOT_SERIES, rate, plan -> transaction -> addUnderQuota(plan, transaction));
  }

  void submitReadModifyWrites(int rate) throws InterruptedException {
    boolean isFirstMirror = worker.getSetup().roleIndex() == 0;
    submitAll(
        HotWorkload.HOT_SERIES,
        rate,
        plan -> {
          AtomicBoolean isRetry = new AtomicBoolean();
          return transaction -> {
            if (isFirstMirror && hotCase == HotCase.ABANDONED && isRetry.getAndSet(true)) {
              throw new CommitFailedException("ABANDONED");
            }
            toggleMember(plan, transaction);
            if (isFirstMirror && hotCase == HotCase.DISTANT) {
              new CompletableFuture<>()
                  .completeOnTimeout(plan, DISTANT_DELAY_MILLIS, TimeUnit.MILLISECONDS)
                  .join();
            }
          };
        });
  }

  private void addUnderQuota(Plan plan, RecordingTransaction transaction) {
    RevmirrorTransaction target = (RevmirrorTransaction) transaction.getTarget();
    Query<byte[]> entry =
        target.selectEntry(RecordType.DEVICE, devices.getEntryName(plan.entryId()));
    target.getTransaction().requireCountAtMost(entry, devices.getEndRowId());
    plan.addDevice(transaction);
  }

  private void toggleMember(Plan plan, RecordingTransaction transaction) {
    transaction.countRows(plan.entryId());
    byte[] value = transaction.getValue(plan.rowId());
    if (value != null && devices.parseEntryId(value) == plan.entryId()) {
      transaction.deleteRow(plan.rowId());
    } else {
      plan.addDevice(transaction);
    }
  }

  /** Submits from virtual threads, so that a slow first attempt does not delay later arrivals. */
  private void submitAll(
      String seriesName, int totalRate, Function<Plan, Consumer<RecordingTransaction>> bodyFactory)
      throws InterruptedException {
    CommitSeries series = recorder.getSeries(seriesName);
    RandomGenerator random = recorder.createRandom(seriesName);
    double rate = (double) totalRate / worker.getSetup().roleCount();
    PoissonArrivals arrivals = new PoissonArrivals(random, rate, recorder.getPhase());
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      while (arrivals.moveToNext()) {
        long offsetNanos = arrivals.getOffsetNanos();
        Consumer<RecordingTransaction> body = bodyFactory.apply(samplePlan(random, offsetNanos));
        recorder.getPhase().sleepUntil(offsetNanos);
        var _ =
            executor.submit(
                () -> {
                  series.submitAt(offsetNanos, body);
                  return series;
                });
      }
    }
  }

  /** All workers derive the same hot entries from the phase's seed. Each has its own rows. */
  private Plan samplePlan(RandomGenerator random, long offsetNanos) {
    int entryCount = hotCase == HotCase.SEVERAL ? SEVERAL_ENTRY_COUNT : 1;
    long period = hotCase == HotCase.MOVING ? offsetNanos / Timing.NANOS_PER_SECOND : 0;
    int rowId = devices.sampleLoadedRowId(random) + 1;
    long entrySeed = Mixer.deriveSeed(recorder.getPhase().seed(), period + rowId / 2 % entryCount);
    return new Plan(
        devices.sampleEmptyEntryId(new SplittableRandom(entrySeed)), rowId, random.nextLong());
  }
}
