package io.revmirror.bench.failover;

import static java.util.Objects.requireNonNull;

import io.revmirror.bench.coordinator.CommitSummary;
import io.revmirror.bench.coordinator.PhaseResult;
import io.revmirror.bench.fleet.Burst;
import io.revmirror.bench.fleet.FleetTimeline;
import io.revmirror.bench.fleet.FleetWorkload;
import io.revmirror.bench.report.Report;
import io.revmirror.bench.system.Timing;
import io.revmirror.bench.worker.CommitSamples;
import io.revmirror.bench.worker.Phase;
import io.revmirror.bench.worker.WorkerRole;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** How long commits stopped, and what a fault cost the mirrors that it did not touch. */
final class FailoverReport {
  /** A transaction that starts this soon after a signal may still reach the node before it acts. */
  private static final long SIGNAL_DELAY_NANOS = 10 * Timing.NANOS_PER_MILLISECOND;

  private static final double MIN_LISTED_GAP_MILLIS = 100;
  private static final int MAX_LISTED_GAP_COUNT = 50;

  private FailoverReport() {}

  /** Adds the intervals in which no transaction of the whole fleet committed. */
  static void addCommitGaps(Report report, PhaseResult result) {
    Phase phase = result.phase();
    LongStream commitNanos =
        result.getCommitSamples(FleetWorkload.TRANSACTION_SERIES).stream()
            .flatMapToLong(samples -> getCommitTimes(samples, 0))
            .filter(phase::isMeasured);
    long[] sortedNanos =
        LongStream.concat(commitNanos, LongStream.of(phase.warmUpNanos(), phase.durationNanos()))
            .sorted()
            .toArray();
    double[] gapMillis =
        IntStream.range(1, sortedNanos.length)
            .mapToDouble(index -> Timing.toMillis(sortedNanos[index] - sortedNanos[index - 1]))
            .toArray();
    report.putNumber("longest_commit_gap_ms", Arrays.stream(gapMillis).max().orElseThrow());
    report.putNumbers(
        "commit_gaps_over_100_ms",
        Arrays.stream(gapMillis)
            .filter(gap -> gap > MIN_LISTED_GAP_MILLIS)
            .limit(MAX_LISTED_GAP_COUNT)
            .toArray());
  }

  /**
   * Adds the time from the fault until a later transaction committed: in any mirror, and in all.
   */
  static void addResumeTimes(Report report, PhaseResult result, long faultOffsetNanos) {
    double[] resumeMillis =
        result.getCommitSamples(FleetWorkload.TRANSACTION_SERIES).stream()
            .mapToDouble(
                samples ->
                    getCommitTimes(samples, faultOffsetNanos + SIGNAL_DELAY_NANOS)
                        .mapToDouble(nanos -> Timing.toMillis(nanos - faultOffsetNanos))
                        .min()
                        .orElse(Double.POSITIVE_INFINITY))
            .sorted()
            .toArray();
    report.putNumber("resume_ms", resumeMillis[0]);
    report.putNumber("all_mirrors_resume_ms", resumeMillis[resumeMillis.length - 1]);
  }

  /** Adds the p99 of the first and second third, on the mirrors that kept their source node. */
  static void addUnmovedMirrorLatencies(Report report, PhaseResult result) {
    List<CommitSamples> samples =
        result.getWorkers(WorkerRole.MIRROR).stream()
            .filter(SourceNodeSampling::hasKeptSourceNode)
            .map(mirror -> requireNonNull(mirror.commits().get(FleetWorkload.TRANSACTION_SERIES)))
            .toList();
    CommitSummary summary = new CommitSummary(result.phase(), samples);
    int thirdSeconds = result.phase().getThirdSeconds();
    report.putValue("unmoved_mirrors", samples.size());
    report.putNumber(
        "unmoved_p99_before_ms", summary.getLatencies(0, thirdSeconds).getPercentileMillis(99));
    report.putNumber(
        "unmoved_p99_during_ms",
        summary.getLatencies(thirdSeconds, 2 * thirdSeconds).getPercentileMillis(99));
  }

  /**
   * Compares the p99 from 2 s after the fault until its repair with that at the same rate before.
   */
  static void addRecoveryLatencies(Report report, PhaseResult result, boolean hasBurst) {
    int thirdSeconds = result.phase().getThirdSeconds();
    FleetTimeline timeline = FleetTimeline.fromResult(result);
    timeline.addFaultFigures(
        report,
        0,
        thirdSeconds - (hasBurst ? Burst.MARGIN_SECONDS : 0),
        thirdSeconds,
        2 * thirdSeconds);
  }

  private static LongStream getCommitTimes(CommitSamples samples, long minScheduledNanos) {
    return IntStream.range(0, samples.revisions().length)
        .filter(
            index ->
                samples.revisions()[index] != CommitSamples.FAILED
                    && samples.scheduledNanos()[index] >= minScheduledNanos)
        .mapToLong(index -> samples.finishedNanos()[index]);
  }
}
