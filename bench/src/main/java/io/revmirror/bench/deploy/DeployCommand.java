package io.revmirror.bench.deploy;

import io.revmirror.bench.coordinator.Coordinator;
import io.revmirror.bench.coordinator.PhaseResult;
import io.revmirror.bench.coordinator.ScenarioOptions;
import io.revmirror.bench.fleet.ControlPhase;
import io.revmirror.bench.fleet.FixedRateScenario;
import io.revmirror.bench.fleet.FleetReport;
import io.revmirror.bench.fleet.FleetWorkload;
import io.revmirror.bench.report.Report;
import io.revmirror.bench.system.Timing;
import io.revmirror.bench.worker.Phase;
import io.revmirror.bench.worker.WorkerMessage;
import io.revmirror.bench.worker.WorkerRole;
import java.util.List;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs the main job as a control, and then while one group of mirrors after another restarts. */
@Command(
    name = "deploy",
    description = "The fleet workload while the mirrors' processes restart from their caches.")
public final class DeployCommand extends FixedRateScenario {
  @Option(names = "--groups", paramLabel = "N", description = "Groups of mirrors that take turns.")
  private int groupCount = 6;

  @Option(
      names = "--interval-seconds",
      paramLabel = "S",
      description = "Time between the restarts of two groups. The first starts the measurement.")
  private int intervalSeconds = 15;

  @Override
  protected void validateOptions() {
    super.validateOptions();
    ScenarioOptions.requireAtLeast("--groups", groupCount, 1);
    ScenarioOptions.requireAtLeast("--interval-seconds", intervalSeconds, 1);
    if (!getOptions().hasLocalMirrors()) {
      throw new IllegalArgumentException("--listen is not supported: only local mirrors restart");
    }
  }

  @Override
  protected boolean restartsMirrors() {
    return true;
  }

  @Override
  protected Report runScenario(Coordinator coordinator) throws Exception {
    FleetWorkload fleet = createFleetWorkload();
    ControlPhase control = ControlPhase.runPhase(coordinator, fleet);
    PhaseResult result =
        coordinator.runPhaseWithRestarts(
            List.of(fleet, new RestartSampling()), this::getRestartOffsets);
    Report report = FleetReport.createReport(fleet, result);
    control.addToReport(report);
    addRestartFigures(report, result);
    return report;
  }

  private List<Long> getRestartOffsets(WorkerMessage.Setup setup, Phase phase) {
    if (setup.role() != WorkerRole.MIRROR) {
      return List.of();
    }
    long intervalNanos = intervalSeconds * Timing.NANOS_PER_SECOND;
    return LongStream.iterate(
            phase.warmUpNanos() + setup.roleIndex() % groupCount * intervalNanos + 1,
            offsetNanos -> offsetNanos < phase.durationNanos(),
            offsetNanos -> offsetNanos + groupCount * intervalNanos)
        .boxed()
        .toList();
  }

  private void addRestartFigures(Report report, PhaseResult result) {
    PhaseResult restarted =
        result.filterWorkers(worker -> worker.values().containsKey(RestartSampling.SNAPSHOT_BYTES));
    int restartCount = restarted.workers().size();
    long downtimeNanos =
        getOptions().getMirrorCount() * result.phase().durationNanos()
            - result.getValues(WorkerRole.MIRROR, RestartSampling.LOAD_NANOS).sum();
    report.putValue("restarts", restartCount);
    report.putNumber("mean_restart_seconds", Timing.toMillis(downtimeNanos) / 1000 / restartCount);
    report.putValue(
        "snapshot_bytes",
        restarted.getValues(WorkerRole.MIRROR, RestartSampling.SNAPSHOT_BYTES).sum());
    restarted
        .getCommitSummary(FleetWorkload.TRANSACTION_SERIES)
        .getLatencies()
        .addToReport(report, "restarted_");
  }
}
