package io.revmirror.bench.hot;

import io.revmirror.bench.data.Mixer;
import io.revmirror.bench.data.RecordType;
import io.revmirror.bench.data.TableLayout;
import io.revmirror.bench.driver.CommitFailedException;
import io.revmirror.bench.driver.revmirror.RevmirrorTransaction;
import io.revmirror.bench.system.Timing;
import io.revmirror.bench.worker.CommitSeries;
import io.revmirror.bench.worker.Phase;
import io.revmirror.bench.worker.PhaseRecorder;
import io.revmirror.bench.worker.PoissonArrivals;
import io.revmirror.bench.worker.RecordingTransaction;
import io.revmirror.bench.worker.Worker;
import io.revmirror.client.Query;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** One worker's share of a {@link HotWorkload}. It adds and removes spare devices only. */
final class HotLoad {
  private static final Duration DISTANT_DELAY = Duration.ofMillis(20);
  private static final Duration SLOW_BODY_DURATION = Duration.ofMillis(300);
  private static final double SLOW_BODIES_PER_SECOND = 0.5;
  private static final int ROWS_PER_FILL_COMMIT = 500;
  private static final long TURN_NANOS = 500 * Timing.NANOS_PER_MILLISECOND;
  private static final Duration CALIBRATION_INTERVAL = Duration.ofMillis(10);

  /** The random choices of one transaction. */
  private record Plan(int entryId, int rowId, long valueSeed) {
    void addDevice(RecordingTransaction transaction) {
      transaction.putRow(rowId, entryId, valueSeed);
    }
  }

  private final Worker worker;
  private final PhaseRecorder recorder;
  private final HotCase hotCase;
  private final HotEntry hotEntry;
  private final TableLayout devices;

  HotLoad(Worker worker, PhaseRecorder recorder, HotCase hotCase, HotEntry hotEntry) {
    this.hotEntry = hotEntry;
    this.worker = worker;
    this.recorder = recorder;
    this.hotCase = hotCase;
    this.devices = worker.getDataset().getTable(RecordType.DEVICE);
  }

  /** Moves spare devices into the entries that are hot at the start of the phase. */
  void fillEntries() throws InterruptedException {
    RandomGenerator random = recorder.createRandom("fill");
    List<List<Plan>> commits =
        IntStream.range(0, hotEntry.rowCount() * hotCase.getEntryCount())
            .mapToObj(index -> createPlan(devices.getFirstRowId() + 2 * index + 1, 0, random))
            .gather(Gatherers.windowFixed(ROWS_PER_FILL_COMMIT))
            .toList();
    for (List<Plan> plans : commits) {
      recorder
          .getSeries("fill")
          .submitAt(0, transaction -> plans.forEach(plan -> plan.addDevice(transaction)));
    }
  }

  /** The mirrors take turns, in which one transaction starts after the previous one has ended. */
  void submitInTurn() throws InterruptedException {
    Phase phase = recorder.getPhase();
    RandomGenerator random = recorder.createRandom(HotWorkload.HOT_SERIES);
    Semaphore finished = new Semaphore(0);
    while (phase.getElapsedNanos() < phase.durationNanos()) {
      long offsetNanos = phase.getElapsedNanos();
      if (offsetNanos / TURN_NANOS % worker.getSetup().roleCount()
          == worker.getSetup().roleIndex()) {
        Plan plan = samplePlan(random, offsetNanos);
        recorder
            .getSeries(HotWorkload.HOT_SERIES)
            .submitAt(offsetNanos, createReadModifyWrite(plan), finished::release);
        finished.acquire();
      }
      Thread.sleep(CALIBRATION_INTERVAL);
    }
  }

  void submitSlowBodies() throws InterruptedException {
    submitAll(
        HotWorkload.SLOW_SERIES,
        SLOW_BODIES_PER_SECOND * worker.getSetup().roleCount(),
        plan ->
            transaction -> {
              toggleMember(plan, transaction);
              Timing.sleepUninterruptibly(SLOW_BODY_DURATION);
            });
  }

  void submitBlindWrites(int rate) throws InterruptedException {
    submitAll(HotWorkload.BLIND_SERIES, rate, plan -> plan::addDevice);
  }

  void submitGuardedWrites(int rate) throws InterruptedException {
    submitAll(
        HotWorkload.HOT_SERIES, rate, plan -> transaction -> addUnderQuota(plan, transaction));
  }

  void submitReadModifyWrites(int rate) throws InterruptedException {
    submitAll(HotWorkload.HOT_SERIES, rate, this::createReadModifyWrite);
  }

  private Consumer<RecordingTransaction> createReadModifyWrite(Plan plan) {
    boolean isFirstMirror = worker.getSetup().roleIndex() == 0;
    AtomicBoolean isRetry = new AtomicBoolean();
    return transaction -> {
      if (isFirstMirror && hotCase == HotCase.ABANDONED && isRetry.getAndSet(true)) {
        throw new CommitFailedException("ABANDONED");
      }
      toggleMember(plan, transaction);
      if (isFirstMirror && hotCase == HotCase.DISTANT) {
        Timing.sleepUninterruptibly(DISTANT_DELAY);
      }
    };
  }

  private void addUnderQuota(Plan plan, RecordingTransaction transaction) {
    RevmirrorTransaction target = (RevmirrorTransaction) transaction.getTarget();
    Query<byte[]> entry =
        target.selectEntry(RecordType.DEVICE, devices.getEntryName(plan.entryId()));
    target.getTransaction().requireCountAtMost(entry, devices.getEndRowId());
    plan.addDevice(transaction);
  }

  private void toggleMember(Plan plan, RecordingTransaction transaction) {
    if (hotEntry.read() == HotEntry.Read.FIND) {
      findAndResize(plan, transaction);
      return;
    }
    transaction.countRows(plan.entryId());
    byte[] value = transaction.getValue(plan.rowId());
    if (value != null && devices.parseEntryId(value) == plan.entryId()) {
      transaction.deleteRow(plan.rowId());
    } else {
      plan.addDevice(transaction);
    }
  }

  /** Keeps the entry at its initial size, on which the cost of a find depends. */
  private void findAndResize(Plan plan, RecordingTransaction transaction) {
    List<byte[]> keys = transaction.findRows(plan.entryId(), Integer.MAX_VALUE);
    if (keys.size() > hotEntry.rowCount()) {
      transaction.deleteRow(
          devices.parseRowId(keys.get(Math.floorMod(plan.valueSeed(), keys.size()))));
    } else {
      plan.addDevice(transaction);
    }
  }

  /** Submits from other threads, so that a slow first attempt does not delay later arrivals. */
  private void submitAll(
      String seriesName,
      double totalRate,
      Function<Plan, Consumer<RecordingTransaction>> bodyFactory)
      throws InterruptedException {
    CommitSeries series = recorder.getSeries(seriesName);
    RandomGenerator random = recorder.createRandom(seriesName);
    double rate = totalRate / worker.getSetup().roleCount();
    PoissonArrivals arrivals = new PoissonArrivals(random, rate, recorder.getPhase());
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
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

  private Plan samplePlan(RandomGenerator random, long offsetNanos) {
    return createPlan(devices.sampleLoadedRowId(random) + 1, offsetNanos, random);
  }

  /** All workers derive the same hot entries from the phase's seed. Each has its own rows. */
  private Plan createPlan(int rowId, long offsetNanos, RandomGenerator random) {
    int entryCount = hotCase.getEntryCount();
    long period = hotCase == HotCase.MOVING ? offsetNanos / Timing.NANOS_PER_SECOND : 0;
    long entrySeed = Mixer.deriveSeed(recorder.getPhase().seed(), period + rowId / 2 % entryCount);
    return new Plan(
        devices.sampleEmptyEntryId(new SplittableRandom(entrySeed)), rowId, random.nextLong());
  }
}
