package io.revmirror.bench.fleet;

import io.revmirror.bench.coordinator.Coordinator;
import io.revmirror.bench.coordinator.PhaseResult;
import io.revmirror.bench.coordinator.ScenarioOptions;
import io.revmirror.bench.report.Report;
import io.revmirror.bench.system.Processes;
import io.revmirror.bench.system.Tasks;
import io.revmirror.bench.worker.Phase;
import io.revmirror.bench.worker.WorkerRole;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Times revocation barriers beside propagation. */
@Command(name = "barrier", description = "Times wait-propagation under the fleet workload.")
public final class BarrierCommand extends FixedRateScenario {
  @Option(
      names = "--barrier-rate",
      paramLabel = "R",
      defaultValue = "20",
      description = "Further direct writes a second, each followed by a barrier.")
  private int barrierRate;

  @Option(
      names = "--suspend-mirror",
      description = "Add a mirror without load, and suspend it for the middle third of the phase.")
  private boolean suspendsMirror;

  @Override
  protected void validateOptions() {
    super.validateOptions();
    ScenarioOptions.requireAtLeast("--barrier-rate", barrierRate, 1);
  }

  @Override
  protected Map<WorkerRole, Integer> getAdditionalWorkerCounts() {
    return Map.of(WorkerRole.PAUSED_MIRROR, suspendsMirror ? 1 : 0);
  }

  @Override
  protected Report runScenario(Coordinator coordinator) throws Exception {
    FleetWorkload fleet = createFleetWorkload();
    BarrierWorkload barriers = new BarrierWorkload(barrierRate);
    List<ProcessHandle> suspendedMirrors = coordinator.getLocalProcesses(WorkerRole.PAUSED_MIRROR);
    PhaseResult result =
        coordinator.runPhase(
            List.of(fleet, barriers), phase -> suspendMirrors(suspendedMirrors, phase));
    coordinator.compareContent();
    Report report = FleetReport.createReport(fleet, result);
    BarrierWorkload.addToReport(report, result);
    return report;
  }

  private static void suspendMirrors(List<ProcessHandle> mirrors, Phase phase)
      throws InterruptedException {
    phase.sleepUntil(phase.getFaultOffsetNanos());
    Tasks.runForEach(mirrors, 1, Processes::pauseProcess);
    phase.sleepUntil(2 * phase.getFaultOffsetNanos() - phase.warmUpNanos());
    Tasks.runForEach(mirrors, 1, Processes::resumeProcess);
  }
}
