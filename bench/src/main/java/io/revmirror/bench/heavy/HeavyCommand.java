package io.revmirror.bench.heavy;

import io.revmirror.bench.coordinator.Coordinator;
import io.revmirror.bench.coordinator.PhaseResult;
import io.revmirror.bench.coordinator.ScenarioOptions;
import io.revmirror.bench.driver.revmirror.RevmirrorWriter;
import io.revmirror.bench.fleet.ControlPhase;
import io.revmirror.bench.fleet.FixedRateScenario;
import io.revmirror.bench.fleet.FleetReport;
import io.revmirror.bench.fleet.FleetWorkload;
import io.revmirror.bench.report.Progress;
import io.revmirror.bench.report.Report;
import io.revmirror.bench.worker.WorkerRole;
import io.revmirror.client.StoreClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs a control phase, then one phase for each expensive request and thread count. */
@Command(
    name = "heavy",
    description = "One more client repeats an expensive request during the fleet load.")
public final class HeavyCommand extends FixedRateScenario {
  /** The requests address this many rows, and a delete of them exceeds the default commit limit. */
  private static final int MIN_ROW_COUNT = 100_000;

  @Option(
      names = "--cases",
      split = ",",
      paramLabel = "CASE",
      description = "The requests to repeat.")
  private List<HeavyCase> heavyCases = new ArrayList<>(List.of(HeavyCase.values()));

  @Option(
      names = "--threads",
      split = ",",
      paramLabel = "N",
      defaultValue = "16",
      description = "Threads of the heavy client. Each case gets one phase for each count.")
  private List<Integer> threadCounts = List.of();

  @Option(
      names = "--heavy-rows",
      paramLabel = "N",
      description = "Rows of the table that scans and ranges cover.")
  private int smallRowCount = 300_000;

  @Override
  protected void validateOptions() {
    super.validateOptions();

    ScenarioOptions.requireAtLeast("--heavy-rows", smallRowCount, MIN_ROW_COUNT);
    threadCounts.forEach(count -> ScenarioOptions.requireAtLeast("--threads", count, 1));
  }

  @Override
  protected Map<WorkerRole, Integer> getAdditionalWorkerCounts() {
    return Map.of(WorkerRole.HEAVY_CLIENT, 1);
  }

  @Override
  protected Report runScenario(Coordinator coordinator) throws Exception {
    StoreClient store = ((RevmirrorWriter) coordinator.getStore().writer()).getClient();
    FleetWorkload fleet = createFleetWorkload();
    ControlPhase control = ControlPhase.runPhase(coordinator, fleet);
    coordinator.getChecker().setUnrecordedRevisionsAllowed(true);
    List<Report> phases = new ArrayList<>();
    HeavyCase previousCase = null;
    for (HeavyCase heavyCase : heavyCases) {
      for (int threadCount : threadCounts) {
        if (previousCase == null || !heavyCase.canReuseData(previousCase)) {
          heavyCase.data.replaceData(store, smallRowCount);
        }
        previousCase = heavyCase;
        Report report =
            runCase(coordinator, fleet, new HeavyWorkload(heavyCase, threadCount, smallRowCount));
        control.addToReport(report);
        Progress.printLine(
            report.formatFields(
                "case",
                "threads",
                "p50_ms",
                "p99_ms",
                "p99_ms_by_second",
                "echo_p99_ms",
                "p99_ratio",
                "failures_by_code",
                "refused_reads",
                "leader_changes",
                "heavy_completed_per_second",
                "heavy_failures_by_code",
                "store_rss_mb"));
        phases.add(report);
        coordinator.getStore().restoreLocalNodes();
      }
    }
    HeavyData.NONE.replaceData(store, 0);
    control.repeatAndCompare(coordinator, fleet, phases);
    return Report.combineByMaximum("p99_ms", phases);
  }

  private static Report runCase(Coordinator coordinator, FleetWorkload fleet, HeavyWorkload heavy)
      throws Exception {
    PhaseResult result = coordinator.runPhase(List.of(fleet, heavy));
    Report report = new Report();
    report.putValue("case", heavy.heavyCase().name());
    report.putValue("threads", heavy.threadCount());
    HeavyWorkload.addToReport(report, result);
    report.putAll(FleetReport.createReport(fleet, result));
    return report;
  }
}
