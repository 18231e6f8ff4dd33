package io.revmirror.bench.degraded;

import static java.util.Objects.requireNonNull;

import io.revmirror.bench.coordinator.Coordinator;
import io.revmirror.bench.coordinator.PhaseResult;
import io.revmirror.bench.coordinator.ScenarioOptions;
import io.revmirror.bench.driver.TargetCluster;
import io.revmirror.bench.fleet.FixedRateScenario;
import io.revmirror.bench.fleet.FleetReport;
import io.revmirror.bench.fleet.FleetTimeline;
import io.revmirror.bench.fleet.FleetWorkload;
import io.revmirror.bench.report.Progress;
import io.revmirror.bench.report.Report;
import io.revmirror.bench.system.Timing;
import io.revmirror.bench.worker.WorkerResult;
import io.revmirror.bench.worker.WorkerRole;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the main job with one slow machine from a third of each phase until its end. */
@Command(
    name = "degraded",
    description = "The fleet workload while one node or a twentieth of the mirrors is slow.")
public final class DegradedCommand extends FixedRateScenario {
  private static final int MIRRORS_PER_DEGRADED_MIRROR = 20;

  /** Which machines are slow. */
  enum Machines {
    FOLLOWER,
    LEADER,
    MIRRORS
  }

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "FAULT",
      defaultValue = "delay",
      description = "Of: ${COMPLETION-CANDIDATES}.")
  private List<Degradation> faults = List.of();

  @Option(
      names = "--on",
      split = ",",
      paramLabel = "MACHINES",
      defaultValue = "FOLLOWER,LEADER,MIRRORS",
      description = "Each fault gets one phase on each of these.")
  private List<Machines> machineChoices = List.of();

  @Option(
      names = "--timeline",
      paramLabel = "FILE",
      description = "For external: where to save each host's seconds, for `bench intervals`.")
  private Path timelineFile = Path.of("timeline.json");

  @Mixin private DegradationOptions strengths = new DegradationOptions();

  @Override
  protected void validateOptions() {
    super.validateOptions();

    ScenarioOptions.requireAtLeast(
        "--seconds", getOptions().getMeasuredSeconds(), FleetTimeline.RECOVERY_SECONDS + 2);
    strengths.validateRanges();
    if (faults.equals(List.of(Degradation.EXTERNAL))) {
      if (!Files.isWritable(requireNonNull(timelineFile.toAbsolutePath().getParent()))) {
        throw new IllegalArgumentException(
            "the directory of --timeline " + timelineFile + " is not writable");
      }
      return;
    }
    if (faults.contains(Degradation.EXTERNAL)
        || !getOptions().hasLocalCluster()
        || !getOptions().hasLocalMirrors()) {
      throw new IllegalArgumentException(
          "external must be the only one of --faults, and is required with --endpoints or --listen");
    }
    if (machineChoices.contains(Machines.MIRRORS)) {
      ScenarioOptions.requireAtLeast(
          "with --on mirrors, --mirrors", getOptions().getMirrorCount(), 2);
    }
    if (faults.contains(Degradation.SLOW_DISK)
        && machineChoices.stream().allMatch(Machines.MIRRORS::equals)) {
      throw new IllegalArgumentException(
          "slow-disk needs --on follower or leader, because mirrors do not sync");
    }
  }

  @Override
  protected boolean supportsPeerSystems() {
    return !faults.contains(Degradation.SLOW_DISK);
  }

  @Override
  protected boolean hasPeerProxies() {
    return faults.stream().anyMatch(Degradation::needsProxies);
  }

  @Override
  protected boolean hasClientProxies() {
    return hasPeerProxies();
  }

  @Override
  protected Report runScenario(Coordinator coordinator) throws Exception {
    FleetWorkload fleet = createFleetWorkload();
    if (faults.contains(Degradation.EXTERNAL)) {
      return observeExternalFaults(coordinator, fleet);
    }
    TargetCluster cluster = coordinator.getStore().cluster().orElseThrow();
    List<Report> phases = new ArrayList<>();
    try (SlowDisks disks = new SlowDisks()) {
      if (faults.contains(Degradation.SLOW_DISK)) {
        for (int nodeId = 1; nodeId <= TargetCluster.NODE_COUNT; nodeId++) {
          disks.loadAgent(cluster.findProcess(nodeId).orElseThrow());
        }
      }
      for (Degradation fault : faults) {
        for (Machines choice : machineChoices) {
          if (fault != Degradation.SLOW_DISK || choice != Machines.MIRRORS) {
            phases.add(runFault(coordinator, fleet, disks, fault, choice));
            cluster.startNodes();
          }
        }
      }
    }
    return Report.combineByMaximum("during_p99_ms", phases);
  }

  private Report runFault(
      Coordinator coordinator,
      FleetWorkload fleet,
      SlowDisks disks,
      Degradation fault,
      Machines choice)
      throws Exception {
    List<Integer> sourceNodeIds = coordinator.readSourceNodeIds();
    PhaseResult result =
        coordinator.runPhase(
            List.of(fleet),
            phase -> {
              phase.sleepUntil(phase.getFaultOffsetNanos());
              strengths.degradeUntil(
                  fault,
                  selectMachines(coordinator, choice, sourceNodeIds),
                  disks,
                  phase.startNanos() + phase.durationNanos());
            });
    List<WorkerResult> degradedMirrors =
        result
            .getWorkers(WorkerRole.MIRROR)
            .subList(0, choice == Machines.MIRRORS ? getDegradedMirrorCount() : 0);
    PhaseResult healthy = result.filterWorkers(worker -> !degradedMirrors.contains(worker));
    Report report = new Report();
    report.putValue("fault", fault.toString());
    report.putValue("on", choice.name().toLowerCase(Locale.ROOT));
    int faultSeconds = result.phase().getThirdSeconds();
    FleetTimeline.fromResult(healthy)
        .addFaultFigures(
            report, 0, faultSeconds, faultSeconds, result.phase().getMeasuredSeconds());
    report.putAll(FleetReport.createReport(fleet, healthy));
    if (choice == Machines.MIRRORS) {
      result
          .filterWorkers(degradedMirrors::contains)
          .getCommitSummary(FleetWorkload.TRANSACTION_SERIES)
          .addToReport(report, "degraded_");
    }
    Progress.printLine(
        report.formatFields(
            "fault",
            "on",
            "before_p99_ms",
            "during_p99_ms",
            "p99_ratio",
            "failures_by_code",
            "refused_reads",
            "leader_changes"));
    return report;
  }

  private int getDegradedMirrorCount() {
    return Math.ceilDiv(getOptions().getMirrorCount(), MIRRORS_PER_DEGRADED_MIRROR);
  }

  /** The degraded follower is the one that occurs most often in {@code sourceNodeIds}. */
  private List<DegradationOptions.Machine> selectMachines(
      Coordinator coordinator, Machines choice, List<Integer> sourceNodeIds) throws Exception {
    if (choice == Machines.MIRRORS) {
      List<ProcessHandle> mirrors = coordinator.getLocalProcesses(WorkerRole.MIRROR);
      return IntStream.range(0, getDegradedMirrorCount())
          .mapToObj(
              index ->
                  new DegradationOptions.Machine(
                      mirrors.get(index), getNetwork().getWorkerLink(WorkerRole.MIRROR, index)))
          .toList();
    }
    TargetCluster cluster = coordinator.getStore().cluster().orElseThrow();
    int leaderId = cluster.findLeaderId();
    int nodeId =
        choice == Machines.LEADER
            ? leaderId
            : IntStream.rangeClosed(1, TargetCluster.NODE_COUNT)
                .filter(id -> id != leaderId)
                .boxed()
                .max(Comparator.comparingInt(id -> Collections.frequency(sourceNodeIds, id)))
                .orElseThrow();
    return List.of(
        new DegradationOptions.Machine(
            cluster.findProcess(nodeId).orElseThrow(), getNetwork().getNodeLink(nodeId)));
  }

  private Report observeExternalFaults(Coordinator coordinator, FleetWorkload fleet)
      throws Exception {
    List<Long> terms = new ArrayList<>();
    PhaseResult result =
        coordinator.runPhase(
            List.of(fleet),
            phase -> {
              Progress.printLine(
                  "measurement starts at Unix time %.3f"
                      .formatted(phase.toMeasuredStartUnixSeconds()));
              for (long offsetNanos = phase.warmUpNanos();
                  offsetNanos <= phase.durationNanos();
                  offsetNanos += Timing.NANOS_PER_SECOND) {
                phase.sleepUntil(offsetNanos);
                // A slow node can delay the answer, which then stands for the seconds that have
                // passed.
                boolean isOverdue =
                    !terms.isEmpty()
                        && phase.getElapsedNanos() - offsetNanos > Timing.NANOS_PER_SECOND;
                terms.add(
                    isOverdue
                        ? terms.getLast()
                        : Long.valueOf(coordinator.getStore().writer().readLeaderTerm()));
              }
            });
    RecordedTimeline timeline = RecordedTimeline.fromResult(result, terms);
    timeline.writeTo(timelineFile);
    Report report = new Report();
    report.putValue("fault", Degradation.EXTERNAL.toString());
    report.putAll(FleetReport.createReport(fleet, result));
    report.putValue("by_second", timeline.reportSeconds());
    return report;
  }
}
