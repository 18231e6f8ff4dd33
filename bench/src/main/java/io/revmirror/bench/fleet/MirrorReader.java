package io.revmirror.bench.fleet;

import io.revmirror.bench.data.Dataset;
import io.revmirror.bench.data.TableLayout;
import io.revmirror.bench.data.ZipfRanks;
import io.revmirror.bench.driver.TargetMirror;
import io.revmirror.bench.driver.TargetView;
import io.revmirror.bench.worker.MeasuredSamples;
import io.revmirror.bench.worker.Phase;
import io.revmirror.bench.worker.PhaseRecorder;
import io.revmirror.bench.worker.RecordingView;
import io.revmirror.bench.worker.Worker;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Issues default reads, each through its own view: 80% point reads and 20% index lookups of up to
 * 10 rows. A row is drawn with Zipf 0.99, and a lookup reads the entry that the row was loaded
 * into.
 *
 * <p>Every read is checked for P5 and P6. One in 256 is recorded for the checker, and another one
 * in 256 is timed. Not thread-safe.
 */
final class MirrorReader {
  static final int SAMPLE_INTERVAL = 256;

  private static final int READS_PER_LOOKUP = 5;
  private static final int LOOKUP_LIMIT = 10;
  private static final byte[] NO_KEY = {};

  private final Dataset dataset;
  private final TargetMirror mirror;
  private final PhaseRecorder recorder;
  private final ZipfRanks ranks;
  private final MeasuredSamples pointReadNanos;
  private final MeasuredSamples lookupNanos;

  private long preparedCount;
  private long readCount;
  private long lastRevision;
  private long valueChecksum;

  MirrorReader(Worker worker, PhaseRecorder recorder) {
    this.recorder = recorder;
    dataset = worker.getDataset();
    mirror = worker.getMirror();
    pointReadNanos = new MeasuredSamples(recorder.getPhase());
    lookupNanos = new MeasuredSamples(recorder.getPhase());
    ranks = new ZipfRanks(recorder.createRandom("reads"), dataset.getRecordCount(), 1);
  }

  /** The input of one read. A reused instance would cost a G1 write barrier for each key. */
  final class PreparedRead implements Consumer<TargetView>, BiConsumer<byte[], byte[]> {
    final int rowId = dataset.getRowIdByRank(ranks.sampleRank());
    final boolean isLookup = preparedCount++ % READS_PER_LOOKUP == 0;
    final TableLayout table = dataset.getTableOfRow(rowId);
    final byte[] key = isLookup ? NO_KEY : table.createKey(rowId);
    final String entryName = isLookup ? table.getEntryName(table.getInitialEntryId(rowId)) : "";

    @Override
    public void accept(TargetView view) {
      if (isLookup) {
        view.findRows(table.getType(), entryName, LOOKUP_LIMIT, this);
      } else {
        consumeValue(view.getValue(key));
      }
    }

    @Override
    public void accept(byte[] foundKey, byte[] value) {
      consumeValue(value);
    }
  }

  PreparedRead prepareRead() {
    return new PreparedRead();
  }

  /** Returns false if the mirror refused {@code read}. */
  boolean issueRead(PreparedRead read) {
    long samplePosition = readCount++ % SAMPLE_INTERVAL;
    if (samplePosition == 0) {
      return issueRecordedRead(read.rowId, read.isLookup);
    }
    return samplePosition == SAMPLE_INTERVAL / 2
        ? issueTimedRead(read, read.isLookup ? lookupNanos : pointReadNanos)
        : readView(read);
  }

  /** Issues a read of no rows and returns the highest revision that this reader has seen. */
  long pollRevision() {
    readView(_ -> {});
    return lastRevision;
  }

  /** Uses the content of {@code value}, so that the compiler cannot remove the read. */
  private void consumeValue(byte @Nullable [] value) {
    valueChecksum += value == null ? 0 : value[value.length / 2];
  }

  private boolean issueRecordedRead(int rowId, boolean isLookup) {
    List<RecordingView> recordings = new ArrayList<>();
    boolean answered =
        readView(
            view -> {
              recordings.add(new RecordingView(dataset, view));
              if (isLookup) {
                recordings
                    .getLast()
                    .findRows(dataset.getTableOfRow(rowId).getInitialEntryId(rowId), LOOKUP_LIMIT);
              } else {
                recordings.getLast().getValue(rowId);
              }
            });
    if (answered) {
      recorder.recordRead(recordings.getLast());
    }
    return answered;
  }

  private boolean issueTimedRead(Consumer<TargetView> reader, MeasuredSamples samples) {
    Phase phase = recorder.getPhase();
    long startNanos = phase.getElapsedNanos();
    boolean answered = readView(reader);
    samples.addSample(startNanos, phase.getElapsedNanos() - startNanos);
    return answered;
  }

  private boolean readView(Consumer<TargetView> reader) {
    long minRevision = Math.max(lastRevision, recorder.getLastCommitRevision());
    long revision = mirror.readView(reader);
    if (revision == TargetMirror.REFUSED) {
      return false;
    }
    if (revision < minRevision) {
      recorder
          .getViolations()
          .addViolation(
              "a read has revision %d, but its process had read or committed %d"
                  .formatted(revision, minRevision));
    }
    lastRevision = Math.max(lastRevision, revision);
    return true;
  }

  /** Passes the timed samples to the recorder. */
  void publishSamples() {
    recorder.putValues(ReadLoad.POINT_READ_NANOS, pointReadNanos.toArray());
    recorder.putValues(ReadLoad.LOOKUP_NANOS, lookupNanos.toArray());
    recorder.putValues("valueChecksum", valueChecksum);
  }
}
