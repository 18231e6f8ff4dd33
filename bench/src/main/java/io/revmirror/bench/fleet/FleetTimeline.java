package io.revmirror.bench.fleet;

import static java.util.Objects.requireNonNull;

import io.revmirror.bench.coordinator.CommitSummary;
import io.revmirror.bench.coordinator.PhaseResult;
import io.revmirror.bench.report.Latencies;
import io.revmirror.bench.report.Report;
import io.revmirror.bench.worker.WorkerRole;
import java.util.List;
import java.util.stream.IntStream;

/** The transactions, by scheduled start, and refused reads of some mirrors in each second. */
public record FleetTimeline(List<Second> seconds) {
  /** How long after the start of a fault the latency has to be back. */
  public static final int RECOVERY_SECONDS = 2;

  /** The figures of one second, or of several together. */
  public record Second(Latencies latencies, long refusedReadCount) {
    static Second mergeAll(List<Second> parts) {
      Latencies latencies = new Latencies();
      parts.forEach(part -> latencies.addAll(part.latencies));
      return new Second(latencies, parts.stream().mapToLong(Second::refusedReadCount).sum());
    }

    public void addToReport(Report report, String namePrefix) {
      report.putValue(namePrefix + "transactions", latencies.getSampleCount());
      latencies.addToReport(report, namePrefix);
      report.putValue(namePrefix + "failed_transactions", latencies.getFailureCount());
      report.putValue(namePrefix + "refused_reads", refusedReadCount);
    }
  }

  public static FleetTimeline fromResult(PhaseResult result) {
    CommitSummary summary = result.getCommitSummary(FleetWorkload.TRANSACTION_SERIES);
    List<long[]> refusedCounts =
        result.getWorkers(WorkerRole.MIRROR).stream()
            .map(mirror -> requireNonNull(mirror.values().get(ReadLoad.REFUSED_COUNTS)))
            .toList();
    return new FleetTimeline(
        IntStream.range(0, (int) result.phase().getMeasuredSeconds())
            .mapToObj(
                index ->
                    new Second(
                        summary.getLatencies(index, index + 1),
                        refusedCounts.stream().mapToLong(counts -> counts[index]).sum()))
            .toList());
  }

  /** Merges the timelines of different mirrors in the same phase. */
  public static FleetTimeline mergeAll(List<FleetTimeline> parts) {
    return new FleetTimeline(
        IntStream.range(0, parts.getFirst().seconds.size())
            .mapToObj(
                index ->
                    Second.mergeAll(parts.stream().map(part -> part.seconds.get(index)).toList()))
            .toList());
  }

  /**
   * Compares the seconds from {@code beforeIndex} up to {@code onsetIndex} with the whole seconds
   * from {@link #RECOVERY_SECONDS} after {@code faultSeconds} until {@code endSeconds}.
   */
  public void addFaultFigures(
      Report report, int beforeIndex, int onsetIndex, double faultSeconds, double endSeconds) {
    int endIndex = (int) endSeconds;
    int recoveryIndex = Math.min(endIndex, (int) Math.ceil(faultSeconds) + RECOVERY_SECONDS);
    List<Second> during = seconds.subList(recoveryIndex, endIndex);
    Second.mergeAll(seconds.subList(beforeIndex, onsetIndex)).addToReport(report, "before_");
    Second.mergeAll(seconds.subList(onsetIndex, recoveryIndex)).addToReport(report, "onset_");
    Second.mergeAll(during).addToReport(report, "during_");
    report.putNumber(
        "during_worst_second_p99_ms",
        during.stream()
            .filter(second -> second.latencies.getSampleCount() > 0)
            .mapToDouble(second -> second.latencies.getPercentileMillis(99))
            .max()
            .orElse(Double.NaN));
    report.putNumber(
        "p99_ratio", report.getNumber("during_p99_ms") / report.getNumber("before_p99_ms"));
  }
}
