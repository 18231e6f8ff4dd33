package io.revmirror.bench.fleet;

import io.revmirror.bench.data.Dataset;
import io.revmirror.bench.data.Keyspace;
import io.revmirror.bench.data.TableLayout;
import io.revmirror.bench.data.ZipfRanks;
import io.revmirror.bench.driver.TargetMirror;
import io.revmirror.bench.system.Timing;
import io.revmirror.bench.worker.CommitSeries;
import io.revmirror.bench.worker.PartialMirror;
import io.revmirror.bench.worker.PartialMirrorSettings;
import io.revmirror.bench.worker.Phase;
import io.revmirror.bench.worker.PhaseRecorder;
import io.revmirror.bench.worker.PoissonArrivals;
import io.revmirror.bench.worker.RecordingTransaction;
import io.revmirror.bench.worker.RecordingView;
import io.revmirror.bench.worker.Worker;
import io.revmirror.client.MirrorStatistics;
import io.revmirror.client.RejectedException;
import io.revmirror.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The load of a worker's partial mirrors. Every read is recorded for the checker. One in 16 names a
 * row of any keyspace, and must be refused if the mirror does not hold it. A transaction updates a
 * row that it has read, and every second one also writes a row of any keyspace.
 */
final class PartialLoad {
  static final String TRANSACTION_SERIES = "partialTransactions";
  static final String ANSWERED_COUNT = "partialAnsweredCount";
  static final String REFUSED_COUNT = "partialRefusedCount";
  static final String OUT_OF_SCOPE_COUNT = "partialOutOfScopeCount";

  // One value for each mirror.
  static final String START_NANOS = "partialStartNanos";
  static final String MEMORY_BYTES = "partialMemoryBytes";
  static final String SNAPSHOT_BYTES = "partialSnapshotBytes";
  static final String STREAM_BYTES = "partialStreamBytes";

  private static final long TICK_NANOS = 20 * Timing.NANOS_PER_MILLISECOND;
  private static final int UNRESTRICTED_READ_INTERVAL = 16;

  /** A keyspace of a tiny data set may have no loaded row. */
  private static final int MAX_DRAW_COUNT = 1000;

  private static final int ROWS_PER_FINAL_READ = 1000;

  private final PhaseRecorder recorder;
  private final Phase phase;
  private final Dataset dataset;
  private final PartialMirrorSettings settings;
  private final List<PartialMirror> mirrors;

  /** The highest revision that each mirror has read or committed (P5, P6). */
  private final AtomicLongArray minRevisions;

  private long answeredCount;
  private long refusedCount;
  private long outOfScopeCount;

  PartialLoad(Worker worker, PhaseRecorder recorder) {
    this.recorder = recorder;
    phase = recorder.getPhase();
    dataset = worker.getDataset();
    settings = worker.getSetup().partialMirrors();
    mirrors = worker.getPartialMirrors();
    minRevisions = new AtomicLongArray(mirrors.size());
  }

  /** Reads until the phase ends, and then reads every row of one mirror. */
  void issueReads() throws InterruptedException {
    RandomGenerator random = recorder.createRandom("reads");
    ZipfRanks ranks = new ZipfRanks(random, dataset.getRecordCount(), 1);
    double readsPerTick =
        settings.readRate() * mirrors.size() * TICK_NANOS / Timing.NANOS_PER_SECOND;
    double dueReadCount = 0;
    long readCount = 0;
    for (long tickNanos = 0; tickNanos < phase.durationNanos(); tickNanos += TICK_NANOS) {
      phase.sleepUntil(tickNanos);
      if (tickNanos == phase.warmUpNanos()) {
        answeredCount = 0;
        refusedCount = 0;
        outOfScopeCount = 0;
      }
      for (dueReadCount += readsPerTick; dueReadCount >= 1; dueReadCount--) {
        int mirrorIndex = (int) (readCount++ % mirrors.size());
        boolean isUnrestricted = random.nextInt(UNRESTRICTED_READ_INTERVAL) == 0;
        readRow(mirrorIndex, drawRow(ranks, mirrors.get(mirrorIndex), isUnrestricted));
      }
    }
    phase.sleepUntil(phase.durationNanos());
    recorder.putValues(ANSWERED_COUNT, answeredCount);
    recorder.putValues(REFUSED_COUNT, refusedCount);
    recorder.putValues(OUT_OF_SCOPE_COUNT, outOfScopeCount);
    readAllRows(random.nextInt(mirrors.size()));
  }

  void submitTransactions() throws InterruptedException {
    RandomGenerator random = recorder.createRandom("transactions");
    CommitSeries series = recorder.getSeries(TRANSACTION_SERIES);
    PoissonArrivals arrivals =
        new PoissonArrivals(random, settings.transactionRate() * mirrors.size(), phase);
    while (settings.transactionRate() > 0 && arrivals.moveToNext()) {
      int mirrorIndex = random.nextInt(mirrors.size());
      PartialMirror partial = mirrors.get(mirrorIndex);
      Keyspace keyspace = partial.keyspaces().get(random.nextInt(partial.keyspaces().size()));
      if (keyspace.firstRowId() == keyspace.endRowId()) {
        continue;
      }
      int rowId = random.nextInt(keyspace.firstRowId(), keyspace.endRowId());
      int secondRowId = random.nextBoolean() ? random.nextInt(dataset.getRowIdCount()) : rowId;
      long valueSeed = random.nextLong();
      series.submitAt(
          arrivals.getOffsetNanos(),
          body ->
              partial
                  .mirror()
                  .commitTransaction(body)
                  .thenApply(revision -> raiseMinRevision(mirrorIndex, revision)),
          transaction -> updateRows(transaction, rowId, secondRowId, valueSeed),
          () -> {});
    }
  }

  void recordStatistics() throws InterruptedException {
    phase.sleepUntil(phase.warmUpNanos());
    long[] streamBytes = readStatistic(MirrorStatistics::streamBytes);
    phase.sleepUntil(phase.durationNanos());
    long[] finalStreamBytes = readStatistic(MirrorStatistics::streamBytes);
    for (int index = 0; index < streamBytes.length; index++) {
      streamBytes[index] = finalStreamBytes[index] - streamBytes[index];
    }
    recorder.putValues(STREAM_BYTES, streamBytes);
    recorder.putValues(MEMORY_BYTES, readStatistic(MirrorStatistics::memoryBytes));
    recorder.putValues(SNAPSHOT_BYTES, readStatistic(MirrorStatistics::snapshotBytes));
    recorder.putValues(
        START_NANOS, mirrors.stream().mapToLong(PartialMirror::startNanos).toArray());
  }

  private long[] readStatistic(ToLongFunction<MirrorStatistics> getter) {
    return mirrors.stream()
        .map(partial -> partial.mirror().getClient().getStatistics())
        .mapToLong(getter)
        .toArray();
  }

  /** Draws from the fleet's distribution, so that the rows that change most are read most. */
  private int drawRow(ZipfRanks ranks, PartialMirror partial, boolean isUnrestricted) {
    int rowId;
    int drawCount = 0;
    do {
      rowId = dataset.getRowIdByRank(ranks.sampleRank());
    } while (!isUnrestricted && !partial.containsRow(rowId) && ++drawCount < MAX_DRAW_COUNT);
    return rowId;
  }

  private void readRow(int mirrorIndex, int rowId) {
    PartialMirror partial = mirrors.get(mirrorIndex);
    try {
      if (!readView(mirrorIndex, view -> view.getValue(rowId))) {
        refusedCount++;
      } else if (partial.containsRow(rowId)) {
        answeredCount++;
      } else {
        addViolation(partial, "answered for row " + rowId + ", which is outside its keyspaces");
      }
    } catch (RejectedException e) {
      if (e.getCode() != ErrorCode.OUT_OF_SCOPE || partial.containsRow(rowId)) {
        addViolation(partial, "rejected the read of row " + rowId + ": " + e.getMessage());
      }
      outOfScopeCount++;
    }
  }

  private void readAllRows(int mirrorIndex) {
    for (Keyspace keyspace : mirrors.get(mirrorIndex).keyspaces()) {
      for (int rowId = keyspace.firstRowId();
          rowId < keyspace.endRowId();
          rowId += ROWS_PER_FINAL_READ) {
        int firstRowId = rowId;
        int endRowId = Math.min(rowId + ROWS_PER_FINAL_READ, keyspace.endRowId());
        readView(
            mirrorIndex,
            view -> IntStream.range(firstRowId, endRowId).forEach(id -> view.getValue(id)));
      }
    }
  }

  /** Returns false if the mirror was unavailable. */
  private boolean readView(int mirrorIndex, Consumer<RecordingView> reader) {
    PartialMirror partial = mirrors.get(mirrorIndex);
    long minRevision = minRevisions.get(mirrorIndex);
    List<RecordingView> recordings = new ArrayList<>(1);
    long revision =
        partial
            .mirror()
            .readView(
                view -> {
                  recordings.add(new RecordingView(dataset, view));
                  reader.accept(recordings.getLast());
                });
    if (revision == TargetMirror.REFUSED) {
      return false;
    }
    if (revision < minRevision) {
      addViolation(
          partial, "read at revision %d after it had seen %d".formatted(revision, minRevision));
    }
    raiseMinRevision(mirrorIndex, revision);
    recorder.recordRead(recordings.getLast());
    return true;
  }

  private void updateRows(
      RecordingTransaction transaction, int rowId, int secondRowId, long valueSeed) {
    TableLayout table = dataset.getTableOfRow(rowId);
    byte[] value = transaction.getValue(rowId);
    transaction.putRow(
        rowId,
        value == null ? table.getInitialEntryId(rowId) : table.parseEntryId(value),
        valueSeed);
    if (secondRowId != rowId) {
      transaction.putRow(
          secondRowId,
          dataset.getTableOfRow(secondRowId).getInitialEntryId(secondRowId),
          ~valueSeed);
    }
  }

  private long raiseMinRevision(int mirrorIndex, long revision) {
    minRevisions.accumulateAndGet(mirrorIndex, revision, Math::max);
    return revision;
  }

  private void addViolation(PartialMirror partial, String description) {
    recorder.getViolations().addViolation("partial mirror " + partial.index() + " " + description);
  }
}
