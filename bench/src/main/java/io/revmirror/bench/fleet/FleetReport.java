package io.revmirror.bench.fleet;

import io.revmirror.bench.coordinator.CommitSummary;
import io.revmirror.bench.coordinator.PhaseResult;
import io.revmirror.bench.report.Latencies;
import io.revmirror.bench.report.Report;
import io.revmirror.bench.worker.CommitSeries;
import io.revmirror.bench.worker.WorkerRole;
import java.util.List;
import java.util.stream.LongStream;

/** The figures of a phase that ran a {@link FleetWorkload}. Other scenarios add theirs to them. */
public final class FleetReport {
  private static final double CAPACITY_P99_MILLIS = 20;
  private static final double CAPACITY_PROPAGATION_P99_MILLIS = 100;

  private FleetReport() {}

  public static Report createReport(FleetWorkload workload, PhaseResult result) {
    Report report = new Report();
    report.putValue("rate", workload.transactionRate());
    result.getCommitSummary(FleetWorkload.TRANSACTION_SERIES).addToReport(report, "");
    Latencies propagation = measurePropagation(result);
    report.putNumber("propagation_p50_ms", propagation.getPercentileMillis(50));
    report.putNumber("propagation_p99_ms", propagation.getPercentileMillis(99));
    report.putNumber("propagation_max_ms", propagation.getPercentileMillis(100));
    CommitSummary directWrites = result.getCommitSummary(FleetWorkload.DIRECT_WRITE_SERIES);
    report.putNumber("direct_committed_per_second", directWrites.getCommittedPerSecond());
    report.putNumber("direct_p99_ms", directWrites.getLatencies().getPercentileMillis(99));
    report.putValue("direct_failures_by_code", directWrites.getFailureCounts());
    report.putValue("read_rate", workload.readRate());
    report.putNumber(
        "reads_per_second",
        (double) result.getValues(WorkerRole.MIRROR, ReadLoad.ANSWERED_COUNT).sum()
            / result.phase().getMeasuredSeconds());
    report.putValue(
        "refused_reads",
        result.getValues(WorkerRole.MIRROR, ReadLoad.REFUSED_COUNTS).sum()
            + PartialReport.countRefusedReads(result));
    addReadLatencies(
        report, "point_read", result.getValues(WorkerRole.MIRROR, ReadLoad.POINT_READ_NANOS));
    addReadLatencies(report, "lookup", result.getValues(WorkerRole.MIRROR, ReadLoad.LOOKUP_NANOS));
    report.putValue("read_sample_interval", MirrorReader.SAMPLE_INTERVAL);
    Latencies startDelays = new Latencies();
    result
        .getValues(
            WorkerRole.MIRROR, CommitSeries.START_DELAY_PREFIX + FleetWorkload.TRANSACTION_SERIES)
        .forEach(startDelays::recordNanos);
    startDelays.addToReport(report, "start_delay_");
    EchoLoad.collectLatencies(result).addToReport(report, "echo_");
    TraceSamples.addToReport(report, result);
    PartialReport.addToReport(report, result);
    result.addToReport(report);
    report.putNumber("p99_floors", report.getNumber("p99_ms") / report.getNumber("floor_ms"));
    return report;
  }

  /** Returns whether a report from {@link #createReport} meets the conditions of capacity. */
  static boolean isWithinCapacity(Report report) {
    return report.getNumber("p99_ms") <= CAPACITY_P99_MILLIS
        && report.getNumber("propagation_p99_ms") <= CAPACITY_PROPAGATION_P99_MILLIS
        && report.getNumber("refused_reads") == 0;
  }

  private static Latencies measurePropagation(PhaseResult result) {
    List<RevisionTimeline> timelines =
        result.getWorkers(WorkerRole.MIRROR).stream().map(RevisionTimeline::fromResult).toList();
    return Propagation.measureDelays(
        result.phase(), result.getCommitSamples(FleetWorkload.DIRECT_WRITE_SERIES), timelines);
  }

  private static void addReadLatencies(Report report, String name, LongStream sampleNanos) {
    Latencies latencies = new Latencies();
    sampleNanos.forEach(latencies::recordNanos);
    report.putNumber(name + "_p50_us", 1000 * latencies.getPercentileMillis(50));
    report.putNumber(name + "_p99_us", 1000 * latencies.getPercentileMillis(99));
  }
}
