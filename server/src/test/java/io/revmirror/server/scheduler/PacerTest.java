package io.revmirror.server.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeBatchBuilder;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.commit.MirrorProgress;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs an unpaced job against mirrors that are modelled as queues with a byte rate and a delay. */
class PacerTest {
  private static final int COMMIT_BYTES = 64_000;
  private static final long COMMIT_COST_NANOS = 1_300_000;
  private static final long STEP_NANOS = 250_000;
  private static final long WARM_UP_NANOS = 5_000_000_000L;
  private static final long DURATION_NANOS = 2 * WARM_UP_NANOS;

  private record Report(long arrivalNanos, int mirrorIndex, long revision) {}

  private record JobResult(
      double megabytesPerSecond, double maxQueueingMillis, double peakQueueingMillis) {}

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
    monitor.recordProgress(0, new MirrorProgress(2), 1_000_000);
    monitor.recordProgress(1, new MirrorProgress(2), 1_000_000);
    monitor.recordBatch(createLargeBatch(2), 2_000_000);
    assertThat(monitor.endRound(40_000_000)).isEqualTo(MirrorLagMonitor.Signal.CLEAR);
    monitor.recordProgress(1, new MirrorProgress(2), 70_000_000);
    assertThat(monitor.endRound(80_000_000)).isEqualTo(MirrorLagMonitor.Signal.CLEAR);
  }

  @Test
  void mirrorOnANarrowLinkSlowsTheJobBeforeItBecomesStale() {
    for (int capacity : new int[] {3, 6}) {
      JobResult result = runJob(1, capacity, 80, 80);

      assertThat(result.peakQueueingMillis()).isLessThan(1500);
      assertThat(result.megabytesPerSecond()).isGreaterThan(0.7 * capacity);
    }
  }

  /** Ordinary commits are delayed by 1 ms for each 10 MB/s, and the network worsens after 5 s. */
  @ParameterizedTest
  @ValueSource(ints = {0, 10})
  void rateSettlesWhereOrdinaryCommitsAreDelayedByASixth(int laterNetworkDelayMillis) {
    Pacer pacer = new Pacer(new MirrorLagMonitor(), -WARM_UP_NANOS);
    ArrayDeque<Long> recentCommitsNanos = new ArrayDeque<>();
    long measuredBytes = 0;
    for (long now = -WARM_UP_NANOS; now < 3 * WARM_UP_NANOS; now += STEP_NANOS) {
      while (!recentCommitsNanos.isEmpty() && recentCommitsNanos.peek() < now - 100_000_000) {
        recentCommitsNanos.remove();
      }
      long networkNanos = 1_000_000L * (12 + (now > WARM_UP_NANOS ? laterNetworkDelayMillis : 0));
      pacer.recordOrdinaryCommit(1, networkNanos + (long) COMMIT_BYTES * recentCommitsNanos.size());
      pacer.adjustRate(now);
      if (now >= 0 && pacer.requestDelayNanos(now) == 0) {
        pacer.chargeCost(COMMIT_COST_NANOS, now);
        recentCommitsNanos.add(now);
        measuredBytes += now >= 2 * WARM_UP_NANOS ? COMMIT_BYTES : 0;
      }
    }

    double addedMillis = 100.0 * measuredBytes / WARM_UP_NANOS;
    assertThat(addedMillis / (12 + laterNetworkDelayMillis)).isBetween(0.12, 0.22);
  }

  @Test
  void largeCommitDelaysTheNextOneLongerBesideOrdinaryCommits() {
    long[] delaysNanos = new long[2];
    for (int latencyNanos = 0; latencyNanos < 2; latencyNanos++) {
      Pacer pacer = new Pacer(new MirrorLagMonitor(), 0);
      pacer.recordOrdinaryCommit(1, latencyNanos);
      pacer.chargeExpensiveOperation(1, 24_000_000, 0);
      delaysNanos[latencyNanos] = pacer.requestDelayNanos(0);
    }

    assertThat(delaysNanos).containsExactly(118_000_000, 368_000_000);
  }

  @Test
  void jobWithoutMirrorsIsNotLimited() {
    assertThat(runJob(1).megabytesPerSecond()).isGreaterThan(250);
  }

  /** The queueing delays are those of the first mirror. Only the peak includes the warm-up. */
  private static JobResult runJob(int delayMillis, int... megabytesPerSecondByMirror) {
    MirrorLagMonitor monitor = new MirrorLagMonitor();
    Pacer pacer = new Pacer(monitor, 0);
    PriorityQueue<Report> reports =
        new PriorityQueue<>(Comparator.comparingLong(Report::arrivalNanos));
    long[] idleAtNanos = new long[megabytesPerSecondByMirror.length + 1];
    long revision = 1;
    long measuredBytes = 0;
    long maxQueueingNanos = 0;
    long peakQueueingNanos = 0;
    for (long now = 0; now < DURATION_NANOS; now += STEP_NANOS) {
      while (!reports.isEmpty() && reports.peek().arrivalNanos() <= now) {
        Report report = reports.remove();
        monitor.recordProgress(report.mirrorIndex(), new MirrorProgress(report.revision()), now);
      }
      pacer.adjustRate(now);
      if (pacer.requestDelayNanos(revision, now) > 0) {
        continue;
      }
      if (now >= WARM_UP_NANOS) {
        measuredBytes += COMMIT_BYTES;
        maxQueueingNanos = Math.max(maxQueueingNanos, idleAtNanos[0] - now);
      }
      peakQueueingNanos = Math.max(peakQueueingNanos, idleAtNanos[0] - now);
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
        1000.0 * measuredBytes / (DURATION_NANOS - WARM_UP_NANOS),
        maxQueueingNanos / 1e6,
        peakQueueingNanos / 1e6);
  }

  private static ChangeBatch createLargeBatch(long baseRevision) {
    return new ChangeBatchBuilder(baseRevision, 0)
        .beginCommit(TransactionId.NONE)
        .putRow(new byte[1], new byte[MirrorProgress.MIN_BATCH_BYTES], 1, 1)
        .endCommit()
        .build();
  }
}
