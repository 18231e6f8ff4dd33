package io.revmirror.server.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeBatchBuilder;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.commit.MirrorProgress;
import java.util.Comparator;
import java.util.PriorityQueue;
import org.junit.jupiter.api.Test;

/** Runs an unpaced job against mirrors that are modelled as queues with a byte rate and a delay. */
class PacerTest {
  private static final int COMMIT_BYTES = 64_000;
  private static final long COMMIT_COST_NANOS = 1_300_000;
  private static final long STEP_NANOS = 250_000;
  private static final long WARM_UP_NANOS = 5_000_000_000L;
  private static final long DURATION_NANOS = 2 * WARM_UP_NANOS;

  private record Report(long arrivalNanos, int mirrorIndex, long revision) {}

  private record JobResult(double megabytesPerSecond, double maxQueueingMillis) {}

  @Test
  void rateSettlesJustBelowWhatTheMirrorsApplyWhateverTheirDistance() {
    for (int capacity : new int[] {5, 80}) {
      for (int delayMillis : new int[] {1, 30}) {
        JobResult result = runJob(delayMillis, capacity, capacity, capacity);
        assertThat(result.megabytesPerSecond()).isBetween(0.7 * capacity, 1.0 * capacity);
        assertThat(result.maxQueueingMillis()).isLessThan(50);
      }
    }
  }

  @Test
  void oneSlowMirrorDoesNotSlowTheJob() {
    assertThat(runJob(1, 80, 80, 1).megabytesPerSecond()).isGreaterThan(56);
  }

  @Test
  void lateReportAloneInItsRoundIsNotCongestion() {
    MirrorLagMonitor monitor = new MirrorLagMonitor();
    monitor.recordBatch(createLargeBatch(1), 0);
    monitor.recordProgress(0, new MirrorProgress(2, false), 1_000_000);
    monitor.recordProgress(1, new MirrorProgress(2, false), 1_000_000);
    monitor.recordBatch(createLargeBatch(2), 2_000_000);
    assertThat(monitor.endRound(40_000_000)).isEqualTo(MirrorLagMonitor.Signal.CLEAR);
    monitor.recordProgress(1, new MirrorProgress(2, false), 70_000_000);
    assertThat(monitor.endRound(80_000_000)).isEqualTo(MirrorLagMonitor.Signal.CLEAR);
  }

  @Test
  void saturatedMirrorIsCongestedBeforeItFallsBehind() {
    MirrorLagMonitor monitor = new MirrorLagMonitor();
    monitor.recordBatch(createLargeBatch(1), 0);
    monitor.recordProgress(0, new MirrorProgress(2, true), 1_000_000);
    assertThat(monitor.endRound(40_000_000)).isEqualTo(MirrorLagMonitor.Signal.CONGESTED);
  }

  @Test
  void jobWithoutMirrorsIsNotLimited() {
    assertThat(runJob(1).megabytesPerSecond()).isGreaterThan(250);
  }

  /** The queueing delay in the result is that of the first mirror. */
  private static JobResult runJob(int delayMillis, int... megabytesPerSecondByMirror) {
    MirrorLagMonitor monitor = new MirrorLagMonitor();
    Pacer pacer = new Pacer(monitor, 0);
    PriorityQueue<Report> reports =
        new PriorityQueue<>(Comparator.comparingLong(Report::arrivalNanos));
    long[] idleAtNanos = new long[megabytesPerSecondByMirror.length + 1];
    long revision = 1;
    long measuredBytes = 0;
    long maxQueueingNanos = 0;
    for (long now = 0; now < DURATION_NANOS; now += STEP_NANOS) {
      while (!reports.isEmpty() && reports.peek().arrivalNanos() <= now) {
        Report report = reports.remove();
        monitor.recordProgress(
            report.mirrorIndex(), new MirrorProgress(report.revision(), false), now);
      }
      pacer.adjustRate(now);
      if (pacer.requestDelayNanos(revision, now) > 0) {
        continue;
      }
      if (now >= WARM_UP_NANOS) {
        measuredBytes += COMMIT_BYTES;
        maxQueueingNanos = Math.max(maxQueueingNanos, idleAtNanos[0] - now);
      }
      pacer.chargeExpensiveOperation(revision, COMMIT_COST_NANOS, now);
      monitor.recordBatch(createLargeBatch(revision++), now);
      for (int index = 0; index < megabytesPerSecondByMirror.length; index++) {
        idleAtNanos[index] =
            Math.max(idleAtNanos[index], now)
                + 1000L * COMMIT_BYTES / megabytesPerSecondByMirror[index];
        reports.add(new Report(idleAtNanos[index] + delayMillis * 1_000_000L, index, revision));
      }
    }
    return new JobResult(
        1000.0 * measuredBytes / (DURATION_NANOS - WARM_UP_NANOS), maxQueueingNanos / 1e6);
  }

  private static ChangeBatch createLargeBatch(long baseRevision) {
    return new ChangeBatchBuilder(baseRevision, 0)
        .beginCommit(TransactionId.NONE)
        .putRow(new byte[1], new byte[MirrorProgress.MIN_BATCH_BYTES], 1, 1)
        .endCommit()
        .build();
  }
}
