package io.revmirror.bench.fleet;

import io.revmirror.bench.system.Timing;
import io.revmirror.bench.worker.CpuMeter;
import io.revmirror.bench.worker.MeasuredSamples;
import io.revmirror.bench.worker.Phase;
import io.revmirror.bench.worker.PhaseRecorder;
import io.revmirror.bench.worker.Worker;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;

/**
 * Paces one mirror's reads on one thread. Every 2 ms it notes the revision that a default read
 * shows, which gives propagation, then issues the reads that are due and sleeps.
 */
public final class ReadLoad {
  /** The measurement with the number of refused reads in each second. */
  static final String REFUSED_COUNTS = "refusedReadCounts";

  static final String ANSWERED_COUNT = "answeredReadCount";

  static final String POINT_READ_NANOS = "pointReadNanos";
  static final String LOOKUP_NANOS = "lookupNanos";
  static final String JOIN_NANOS = "joinNanos";
  static final String VISIBLE_REVISIONS = "visibleRevisions";
  static final String VISIBLE_SINCE_NANOS = "visibleSinceNanos";

  /** Each tick costs about 50 microseconds, for the wake-up and for reloading code and roots. */
  private static final long TICK_NANOS = 2 * Timing.NANOS_PER_MILLISECOND;

  /** Reads that are overdue by more than this are skipped, which lowers the reported rate. */
  private static final long MAX_BACKLOG_NANOS = 100 * Timing.NANOS_PER_MILLISECOND;

  /** One tick in this many is timed, because separating the generator from the reads costs CPU. */
  private static final int CPU_SAMPLE_INTERVAL = 17;

  private final Worker worker;
  private final PhaseRecorder recorder;
  private final Phase phase;
  private final MirrorReader reader;
  private final double readsPerTick;
  private final LongArrayList visibleRevisions =
      new LongArrayList(MeasuredSamples.INITIAL_CAPACITY);
  private final LongArrayList visibleSinceNanos =
      new LongArrayList(MeasuredSamples.INITIAL_CAPACITY);
  private long visibleRevision;
  private double dueReadCount;
  private long tickCount;

  // For each second, those of the warm-up included: see MeasuredSamples.
  private final long[] answeredCounts;
  private final long[] refusedCounts;

  public ReadLoad(Worker worker, PhaseRecorder recorder, double readsPerSecond) {
    this.worker = worker;
    this.recorder = recorder;
    phase = recorder.getPhase();
    answeredCounts = new long[toSecondIndex(phase.durationNanos() - 1) + 1];
    refusedCounts = new long[answeredCounts.length];
    reader = new MirrorReader(worker, recorder);
    readsPerTick = readsPerSecond * TICK_NANOS / Timing.NANOS_PER_SECOND;
  }

  /** Reads until the phase ends, then waits for one fresh read. */
  public void issueReads() throws Exception {
    // The mirrors' ticks are spread evenly, as independent servers' would be.
    long tickNanos =
        phase.joinNanos()
            + TICK_NANOS * worker.getSetup().roleIndex() / worker.getSetup().roleCount();
    while (tickNanos < phase.durationNanos()) {
      phase.sleepUntil(tickNanos);
      runTick(tickNanos);
      tickNanos = Math.max(tickNanos + TICK_NANOS, phase.getElapsedNanos() - MAX_BACKLOG_NANOS);
    }
    phase.sleepUntil(phase.durationNanos());
    recordVisibleRevision(worker.waitForFreshRevision());
    reader.publishSamples();
    recorder.putValues(ANSWERED_COUNT, Arrays.stream(dropWarmUp(answeredCounts)).sum());
    recorder.putValues(REFUSED_COUNTS, dropWarmUp(refusedCounts));
    recorder.putValues(JOIN_NANOS, phase.joinNanos());
    recorder.putValues(VISIBLE_REVISIONS, visibleRevisions.toLongArray());
    recorder.putValues(VISIBLE_SINCE_NANOS, visibleSinceNanos.toLongArray());
  }

  private void runTick(long offsetNanos) {
    recordVisibleRevision(reader.pollRevision());
    dueReadCount += readsPerTick * phase.getLoadShare(offsetNanos);
    int readCount = (int) dueReadCount;
    dueReadCount -= readCount;
    boolean isTimed = tickCount++ % CPU_SAMPLE_INTERVAL == 0;
    int tickAnsweredCount =
        isTimed ? issueTimedBatch(readCount) : issueBatch(readCount, reader::prepareRead);
    answeredCounts[toSecondIndex(offsetNanos)] += tickAnsweredCount;
    refusedCounts[toSecondIndex(offsetNanos)] += readCount - tickAnsweredCount;
  }

  /** Counts from the start of the phase, whose warm-up lasts whole seconds. */
  private static int toSecondIndex(long offsetNanos) {
    return (int) (offsetNanos / Timing.NANOS_PER_SECOND);
  }

  private long[] dropWarmUp(long[] counts) {
    return Arrays.copyOfRange(counts, toSecondIndex(phase.warmUpNanos()), counts.length);
  }

  /** Draws all inputs first, so that the time of the reads excludes the generator. */
  private int issueTimedBatch(int readCount) {
    List<MirrorReader.PreparedRead> preparedReads = new ArrayList<>(readCount);
    while (preparedReads.size() < readCount) {
      preparedReads.add(reader.prepareRead());
    }
    Iterator<MirrorReader.PreparedRead> reads = preparedReads.iterator();
    long initialCpuNanos = CpuMeter.getThreadCpuNanos();
    int batchAnsweredCount = issueBatch(readCount, reads::next);
    recorder
        .getCpuMeter()
        .addReadNanos(CPU_SAMPLE_INTERVAL * (CpuMeter.getThreadCpuNanos() - initialCpuNanos));
    return batchAnsweredCount;
  }

  /** A refusal may follow a wait, so it ends the batch, and the rest counts as refused. */
  private int issueBatch(int readCount, Supplier<MirrorReader.PreparedRead> reads) {
    int batchAnsweredCount = 0;
    while (batchAnsweredCount < readCount && reader.issueRead(reads.get())) {
      batchAnsweredCount++;
    }
    return batchAnsweredCount;
  }

  private void recordVisibleRevision(long revision) {
    if (revision > visibleRevision) {
      visibleRevision = revision;
      visibleRevisions.add(revision);
      visibleSinceNanos.add(phase.getElapsedNanos());
    }
  }
}
