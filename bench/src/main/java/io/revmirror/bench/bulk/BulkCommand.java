package io.revmirror.bench.bulk;

import io.revmirror.bench.coordinator.Coordinator;
import io.revmirror.bench.coordinator.PhaseResult;
import io.revmirror.bench.coordinator.ScenarioOptions;
import io.revmirror.bench.driver.revmirror.RevmirrorWriter;
import io.revmirror.bench.fleet.FixedRateScenario;
import io.revmirror.bench.fleet.FleetReport;
import io.revmirror.bench.fleet.FleetWorkload;
import io.revmirror.bench.report.Latencies;
import io.revmirror.bench.report.Progress;
import io.revmirror.bench.report.Report;
import io.revmirror.bench.system.Processes;
import io.revmirror.bench.system.Tasks;
import io.revmirror.bench.system.Timing;
import io.revmirror.bench.worker.Phase;
import io.revmirror.bench.worker.WorkerRole;
import io.revmirror.client.StoreClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs each job during the measured part of a fleet phase, then checks every mirror's copy. */
@Command(name = "bulk", description = "An unpaced bulk job runs during the fleet load.")
public final class BulkCommand extends FixedRateScenario {
  private static final Duration SLOW_MIRROR_SUSPENDED = Duration.ofMillis(180);
  private static final Duration SLOW_MIRROR_PERIOD = Duration.ofMillis(200);
  private static final int DEFAULT_TABLE_BYTES = 150_000_000;

  @Option(
      names = "--bulk-rows",
      paramLabel = "N",
      description = "Rows in the table that the jobs write. Default: 150 MB of them.")
  private @Nullable Integer bulkRowCount;

  @Option(names = "--row-bytes", paramLabel = "N", description = "The size of a row with its key.")
  private int rowBytes = 150;

  @Option(
      names = "--commit-bytes",
      paramLabel = "N",
      description = "For ATOMIC_COMMITS: the size of the rows of one commit.")
  private int commitBytes = 300_000;

  @Option(
      names = "--bulk-workers",
      paramLabel = "N",
      description = "For ATOMIC_COMMITS: clients, each with one commit in flight.")
  private int workerCount = 4;

  @Option(
      names = "--cases",
      split = ",",
      paramLabel = "CASE",
      defaultValue = "LOAD",
      description = "One phase for each of: ${COMPLETION-CANDIDATES}. The last gives the summary.")
  private List<BulkCase> bulkCases = List.of();

  @Override
  protected void validateOptions() {
    super.validateOptions();

    ScenarioOptions.requireAtLeast("--bulk-rows", Objects.requireNonNullElse(bulkRowCount, 1), 1);
    ScenarioOptions.requireAtLeast("--row-bytes", rowBytes, BulkTable.FIXED_ROW_BYTES);
    ScenarioOptions.requireAtLeast("--commit-bytes", commitBytes, 1);
    ScenarioOptions.requireAtLeast("--bulk-workers", workerCount, 1);
  }

  @Override
  protected Map<WorkerRole, Integer> getAdditionalWorkerCounts() {
    return Map.of(WorkerRole.PASSIVE_MIRROR, bulkCases.contains(BulkCase.SLOW_MIRROR) ? 1 : 0);
  }

  @Override
  protected Report runScenario(Coordinator coordinator) throws Exception {
    StoreClient client = ((RevmirrorWriter) coordinator.getStore().writer()).getClient();
    coordinator.getChecker().setUnrecordedRevisionsAllowed(true);
    // With an odd row count, each overwrite also changes the row's index entry.
    int rowCount =
        Objects.requireNonNullElse(bulkRowCount, (DEFAULT_TABLE_BYTES / rowBytes - 1) | 1);
    AtomicCommitJob atomicCommits =
        new AtomicCommitJob(
            coordinator.getStore(), workerCount, Math.ceilDiv(commitBytes, rowBytes));
    BulkJobs jobs = new BulkJobs(client, new BulkTable(rowCount, rowBytes, 0, 0), atomicCommits);
    List<Report> phases = new ArrayList<>();
    for (BulkCase bulkCase : bulkCases) {
      if (bulkCase == BulkCase.DELETE) {
        jobs.fillTable();
      } else if (bulkCase == BulkCase.EXPIRY_WAVE) {
        jobs.getExpiryJobs().loadDueRows(rowCount);
      }
      phases.add(runCase(coordinator, jobs, bulkCase));
      if (bulkCase.expiresRows()) {
        jobs.getExpiryJobs().removeTable();
      }
      coordinator.runPhase(List.of(jobs.getTable()), Duration.ofMillis(1), _ -> {});
    }
    // A later run on the same store starts from an empty table.
    jobs.runJob(BulkCase.DELETE, () -> !getOptions().hasLocalCluster());
    return Report.combinePhases(phases.getLast(), phases);
  }

  private Report runCase(Coordinator coordinator, BulkJobs jobs, BulkCase bulkCase)
      throws Exception {
    FleetWorkload fleet = createFleetWorkload();
    List<ProcessHandle> slowMirrors =
        bulkCase == BulkCase.SLOW_MIRROR ? findSlowMirrors(coordinator) : List.of();
    Report report = new Report();
    report.putValue("case", bulkCase.name());
    report.putValue("row_bytes", rowBytes);
    PhaseResult result =
        coordinator.runPhase(
            List.of(fleet),
            phase ->
                Tasks.runAll(
                    List.of(
                        () -> timeJob(jobs, bulkCase, phase, report),
                        () -> throttleProcesses(slowMirrors, phase))));
    double startSeconds = report.getNumber("job_start_seconds");
    int endSecond = (int) Math.ceil(startSeconds + report.getNumber("job_seconds"));
    Latencies duringJob =
        result
            .getCommitSummary(FleetWorkload.TRANSACTION_SERIES)
            .getLatencies((int) startSeconds, endSecond);
    report.putNumber("p99_during_job_ms", duringJob.getPercentileMillis(99));
    report.putAll(FleetReport.createReport(fleet, result));
    Progress.printLine(
        report.formatFields(
            "case",
            "bulk_rows_per_second",
            "job_seconds",
            "p50_ms",
            "p99_ms",
            "p99_during_job_ms",
            "propagation_p99_ms",
            "refused_reads",
            "full_reloads"));
    return report;
  }

  private static void timeJob(BulkJobs jobs, BulkCase bulkCase, Phase phase, Report report)
      throws InterruptedException {
    phase.sleepUntil(phase.warmUpNanos());
    long preparationNanos = System.nanoTime();
    if (bulkCase.expiresRows()) {
      jobs.getExpiryJobs().buildExpiringIndex();
    }
    report.putNumber("job_start_seconds", Timing.getSecondsSince(preparationNanos));
    long startNanos = System.nanoTime();
    long rowCount = jobs.runJob(bulkCase, () -> phase.getElapsedNanos() < phase.durationNanos());
    double jobSeconds = Timing.getSecondsSince(startNanos);
    report.putNumber("bulk_rows_per_second", (double) rowCount / jobSeconds);
    report.putNumber("job_seconds", jobSeconds);
    if (bulkCase == BulkCase.STEADY_EXPIRY) {
      report.putNumber("expiry_lag_p99_ms", (double) jobs.getExpiryJobs().getLagP99Millis());
    }
  }

  private static List<ProcessHandle> findSlowMirrors(Coordinator coordinator) {
    List<ProcessHandle> processes = coordinator.getLocalProcesses(WorkerRole.PASSIVE_MIRROR);
    if (processes.isEmpty()) {
      throw new IllegalArgumentException("case SLOW_MIRROR needs its mirrors on this machine");
    }
    return processes;
  }

  private static void throttleProcesses(List<ProcessHandle> processes, Phase phase)
      throws Exception {
    phase.sleepUntil(phase.warmUpNanos());
    Processes.suspendPeriodically(
        processes,
        SLOW_MIRROR_SUSPENDED,
        SLOW_MIRROR_PERIOD,
        phase.startNanos() + phase.durationNanos());
  }
}
