package io.revmirror.bench.fleet;

import io.revmirror.bench.coordinator.PhaseResult;
import io.revmirror.bench.report.Report;
import io.revmirror.bench.system.Timing;
import io.revmirror.bench.worker.WorkerResult;
import io.revmirror.bench.worker.WorkerRole;
import java.util.List;
import java.util.stream.LongStream;

/** The figures of a {@link PartialLoad}. Those of one mirror are means over all of them. */
final class PartialReport {
  private PartialReport() {}

  /** Returns the number of default reads that partial mirrors have refused as unavailable. */
  static long countRefusedReads(PhaseResult result) {
    return getValues(result, PartialLoad.REFUSED_COUNT).sum();
  }

  static void addToReport(Report report, PhaseResult result) {
    List<WorkerResult> workers = result.getWorkers(WorkerRole.PARTIAL_PROCESS);
    if (workers.isEmpty()) {
      return;
    }
    long[] startNanos = getValues(result, PartialLoad.START_NANOS).sorted().toArray();
    int mirrorCount = startNanos.length;
    double seconds = result.phase().getMeasuredSeconds();
    report.putValue("partial_mirrors", mirrorCount);
    report.putNumber(
        "partial_reads_per_second",
        (double) getValues(result, PartialLoad.ANSWERED_COUNT).sum() / seconds);
    report.putValue("partial_refused_reads", countRefusedReads(result));
    report.putValue(
        "partial_out_of_scope_reads", getValues(result, PartialLoad.OUT_OF_SCOPE_COUNT).sum());
    result.getCommitSummary(PartialLoad.TRANSACTION_SERIES).addToReport(report, "partial_");
    long cpuNanos = workers.stream().mapToLong(worker -> worker.cpuUsage().totalNanos()).sum();
    long harnessNanos =
        workers.stream().mapToLong(worker -> worker.cpuUsage().harnessNanos()).sum();
    report.putNumber(
        "partial_mirror_cpu_millicores",
        1000 * result.phase().toCores(cpuNanos - harnessNanos) / mirrorCount);
    report.putNumber("partial_mirror_memory_mb", getMean(result, PartialLoad.MEMORY_BYTES) / 1e6);
    report.putNumber(
        "partial_mirror_snapshot_mb", getMean(result, PartialLoad.SNAPSHOT_BYTES) / 1e6);
    report.putNumber(
        "partial_mirror_stream_bytes_per_second",
        getMean(result, PartialLoad.STREAM_BYTES) / seconds);
    report.putNumber("partial_start_median_ms", Timing.toMillis(startNanos[mirrorCount / 2]));
    report.putNumber("partial_start_max_ms", Timing.toMillis(startNanos[mirrorCount - 1]));
  }

  private static double getMean(PhaseResult result, String name) {
    return getValues(result, name).average().orElseThrow();
  }

  private static LongStream getValues(PhaseResult result, String name) {
    return result.getValues(WorkerRole.PARTIAL_PROCESS, name);
  }
}
