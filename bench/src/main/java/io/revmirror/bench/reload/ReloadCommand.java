package io.revmirror.bench.reload;

import io.revmirror.bench.coordinator.Coordinator;
import io.revmirror.bench.coordinator.PhaseResult;
import io.revmirror.bench.coordinator.ScenarioOptions;
import io.revmirror.bench.fleet.FixedRateScenario;
import io.revmirror.bench.fleet.FleetReport;
import io.revmirror.bench.fleet.FleetWorkload;
import io.revmirror.bench.report.Report;
import io.revmirror.bench.worker.WorkerResult;
import io.revmirror.bench.worker.WorkerRole;
import io.revmirror.bench.worker.Workload;
import io.revmirror.client.admin.AdminClient;
import io.revmirror.client.admin.ClusterStatus;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs the main job while further mirrors start cold or return from a pause past compaction. */
@Command(name = "reload", description = "The fleet workload while further mirrors start or reload.")
public final class ReloadCommand extends FixedRateScenario {

  /** Why the mirrors load. */
  enum Mode {
    PAUSED,
    COLD,
    CACHE
  }

  @Option(names = "--mode", description = "Why the mirrors load: ${COMPLETION-CANDIDATES}.")
  private Mode mode = Mode.PAUSED;

  @Option(
      names = "--reloading-mirrors",
      paramLabel = "M",
      defaultValue = "1",
      description = "Mirrors that load at once, in addition to --mirrors.")
  private int reloadingMirrorCount;

  @Option(
      names = "--pause-seconds",
      paramLabel = "S",
      description = "The pause before the compaction. Default: a quarter of --seconds.")
  private @Nullable Integer pauseSeconds;

  @Option(
      names = "--peers",
      arity = "0..1",
      fallbackValue = "0",
      paramLabel = "BASE_PORT",
      description =
          "Let cold mirrors pass chunks to each other, on free ports or on consecutive ones from BASE_PORT.")
  private @Nullable Integer peerBasePort;

  @Option(
      names = "--compact-first",
      description =
          "Compact before the phase, so that a cold start loads a snapshot and little history.")
  private boolean compactsFirst;

  @Override
  protected void validateOptions() {
    super.validateOptions();
    if (peerBasePort != null && mode != Mode.COLD) {
      throw new IllegalArgumentException("--peers needs --mode cold");
    }

    ScenarioOptions.requireAtLeast("--reloading-mirrors", reloadingMirrorCount, 1);
    ScenarioOptions.requireAtLeast("--pause-seconds", getPause().toSeconds(), 1);
  }

  private Duration getPause() {
    return Duration.ofSeconds(
        pauseSeconds != null ? pauseSeconds : Math.ceilDiv(getOptions().getMeasuredSeconds(), 4));
  }

  private WorkerRole getReloadingRole() {
    return mode == Mode.PAUSED ? WorkerRole.PAUSED_MIRROR : WorkerRole.COLD_MIRROR;
  }

  @Override
  protected Map<WorkerRole, Integer> getAdditionalWorkerCounts() {
    return Map.of(getReloadingRole(), reloadingMirrorCount);
  }

  @Override
  protected Report runScenario(Coordinator coordinator) throws Exception {
    try (AdminClient admin = coordinator.getStore().openAdminClient()) {
      if (compactsFirst) {
        admin.compact(MirrorPause.COMPACTION_TIMEOUT).get();
      }
      return measureReload(coordinator, admin);
    }
  }

  private Report measureReload(Coordinator coordinator, AdminClient admin) throws Exception {
    FleetWorkload background = createFleetWorkload();
    List<Workload> workloads =
        List.of(
            background,
            new ReloadWorkload(background.readRate(), mode == Mode.CACHE, peerBasePort));
    if (mode == Mode.CACHE) {
      // This phase gives each mirror the copy that it saves at the start of the next.
      coordinator.runPhase(workloads);
    }
    Report report = new Report();
    report.putValue("mode", mode.name().toLowerCase(Locale.ROOT));
    report.putValue("compacted_first", compactsFirst);
    report.putValue("reloading_mirrors", reloadingMirrorCount);
    ClusterStatus initialStatus = admin.getStatus().get();
    PhaseResult result;
    Function<WorkerResult, LoadInterval> intervalOfMirror = LoadInterval::fromColdMirror;
    if (mode == Mode.PAUSED) {
      MirrorPause pause = new MirrorPause(coordinator, admin, getPause());
      result = coordinator.runPhase(workloads, pause);
      intervalOfMirror = pause::getLoadInterval;
      report.putValue("missed_revisions", pause.getMissedRevisionCount());
    } else {
      result = coordinator.runPhase(workloads);
    }
    ReloadReport.addLoadTimes(
        report,
        result,
        result.getWorkers(getReloadingRole()).stream().map(intervalOfMirror).toList());
    if (mode == Mode.CACHE) {
      ReloadReport.addRestartTimes(report, result.getWorkers(getReloadingRole()));
    }
    report.putValue(
        "snapshot_bytes",
        result.getValues(getReloadingRole(), ReloadWorkload.SNAPSHOT_BYTES).sum());
    ReloadReport.addStoreCosts(report, initialStatus, admin.getStatus().get());
    report.putAll(FleetReport.createReport(background, result));
    return report;
  }
}
