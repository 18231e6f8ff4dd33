package io.revmirror.bench.reload;

import static java.util.Objects.requireNonNull;

import io.revmirror.bench.coordinator.PhaseResult;
import io.revmirror.bench.fleet.FleetWorkload;
import io.revmirror.bench.report.Latencies;
import io.revmirror.bench.report.Report;
import io.revmirror.bench.worker.Phase;
import io.revmirror.bench.worker.WorkerResult;
import io.revmirror.client.admin.ClusterStatus;
import io.revmirror.client.internal.admin.DefaultNodeReport;
import io.revmirror.protocol.admin.NodeStatus;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** How long mirrors took to load, and what that cost the fleet's transactions. */
final class ReloadReport {
  private ReloadReport() {}

  static void addLoadTimes(Report report, PhaseResult result, List<LoadInterval> intervals) {
    double[] seconds = intervals.stream().mapToDouble(LoadInterval::getSeconds).sorted().toArray();
    report.putNumber("first_serving_seconds", seconds[0]);
    report.putNumber("median_serving_seconds", seconds[seconds.length / 2]);
    report.putNumber("all_serving_seconds", seconds[seconds.length - 1]);

    Phase phase = result.phase();
    long startNanos = intervals.stream().mapToLong(LoadInterval::startNanos).min().orElseThrow();
    long endNanos = intervals.stream().mapToLong(LoadInterval::servingNanos).max().orElseThrow();
    Latencies latencies =
        result
            .getCommitSummary(FleetWorkload.TRANSACTION_SERIES)
            .getLatencies(phase.toMeasuredSecond(startNanos), phase.toMeasuredSecond(endNanos) + 1);
    report.putNumber("p99_during_reload_ms", latencies.getPercentileMillis(99));
    report.putValue("finished_under_load", phase.isMeasured(endNanos));
  }

  /** Adds the longest {@code close()}, and the longest sum of that and the following start. */
  static void addRestartTimes(Report report, List<WorkerResult> mirrors) {
    report.putNumber(
        "close_seconds",
        mirrors.stream().mapToDouble(ReloadReport::getCloseSeconds).max().orElseThrow());
    report.putNumber(
        "restart_seconds",
        mirrors.stream()
            .mapToDouble(
                mirror ->
                    getCloseSeconds(mirror) + LoadInterval.fromColdMirror(mirror).getSeconds())
            .max()
            .orElseThrow());
  }

  private static double getCloseSeconds(WorkerResult mirror) {
    return requireNonNull(mirror.values().get(ReloadWorkload.CLOSE_NANOS))[0] / 1e9;
  }

  /** Adds the elections, and the snapshot bytes that nodes sent, between two statuses. */
  static void addStoreCosts(Report report, ClusterStatus before, ClusterStatus after) {
    int leaderId = before.findLeader().orElseThrow().id();
    report.putValue("elections", getTerm(after) - getTerm(before));
    report.putValue(
        "store_snapshot_bytes",
        sumServedBytes(after, _ -> true) - sumServedBytes(before, _ -> true));
    report.putValue(
        "leader_snapshot_bytes",
        sumServedBytes(after, id -> id == leaderId) - sumServedBytes(before, id -> id == leaderId));
  }

  private static long getTerm(ClusterStatus cluster) {
    return getNodeStatuses(cluster).mapToLong(node -> node.topology().term()).max().orElseThrow();
  }

  private static long sumServedBytes(ClusterStatus cluster, IntPredicate includesNodeId) {
    return getNodeStatuses(cluster)
        .filter(node -> includesNodeId.test(node.nodeId()))
        .mapToLong(node -> node.replica().servedSnapshotBytes())
        .sum();
  }

  private static Stream<NodeStatus> getNodeStatuses(ClusterStatus cluster) {
    return cluster.nodes().stream()
        .flatMap(node -> Stream.ofNullable(DefaultNodeReport.getStatus(node)));
  }
}
