package io.revmirror.bench.fleet;

import io.revmirror.bench.coordinator.Coordinator;
import io.revmirror.bench.coordinator.PhaseResult;
import io.revmirror.bench.coordinator.ScenarioCommand;
import io.revmirror.bench.coordinator.ScenarioOptions;
import io.revmirror.bench.data.Dataset;
import io.revmirror.bench.report.Progress;
import io.revmirror.bench.report.Report;
import io.revmirror.bench.worker.WorkerRole;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs the main job at one rate, or at several rates in turn for a capacity search. */
@Command(
    name = "fleet",
    description = "Mirrors read and commit while a direct writer changes the same data.")
public final class FleetCommand extends ScenarioCommand {
  private static final int MAX_REPLICA_COUNT = 4;
  private static final double OVERLOAD_P99_MILLIS = 5_000;

  @Option(
      names = "--rate",
      split = ",",
      paramLabel = "R",
      defaultValue = "6000",
      description =
          "Transactions a second in the fleet. A list runs one phase for each rate and reports the capacity.")
  private List<Integer> rates = List.of();

  @Option(
      names = "--passive-mirrors",
      paramLabel = "M",
      description = "Additional mirrors without load, which show the cost of following the stream.")
  private int passiveMirrorCount;

  @Option(
      names = "--replicas",
      paramLabel = "N",
      description =
          "Up to 4 replicas beside the local cluster's voters, which the mirrors then use.")
  private int replicaCount;

  @Option(
      names = "--stop-at-overload",
      description = "Skip the remaining rates after a phase with a p99 above 5 s.")
  private boolean stopsAtOverload;

  @Option(
      names = "--other-writers",
      description =
          "Accept revisions that other programs commit meanwhile, to keys outside the data set.")
  private boolean hasOtherWriters;

  @Option(
      names = "--schemas",
      arity = "0..1",
      fallbackValue = "true",
      split = ",",
      paramLabel = "true|false",
      description =
          "Set a schema on each table. A list, such as false,true, switches them for each phase in turn.")
  private List<Boolean> schemaSettings = List.of(false);

  @Override
  protected void validateOptions() {
    rates.forEach(rate -> ScenarioOptions.requireAtLeast("--rate", rate, 1));
    ScenarioOptions.requireAtLeast("--passive-mirrors", passiveMirrorCount, 0);
    if (replicaCount < 0 || replicaCount > MAX_REPLICA_COUNT) {
      throw new IllegalArgumentException(
          "--replicas must be from 0 to %d, but is %d".formatted(MAX_REPLICA_COUNT, replicaCount));
    }
    if (replicaCount > 0 && !getOptions().hasLocalRevmirrorCluster()) {
      throw new IllegalArgumentException(
          "--replicas needs the local Revmirror cluster; add replicas to another with `member add --replica`");
    }
  }

  @Override
  protected int getReplicaCount() {
    return replicaCount;
  }

  @Override
  protected boolean supportsPeerSystems() {
    return !schemaSettings.contains(true);
  }

  @Override
  protected Map<WorkerRole, Integer> getAdditionalWorkerCounts() {
    return Map.of(WorkerRole.PASSIVE_MIRROR, passiveMirrorCount);
  }

  @Override
  protected Report runScenario(Coordinator coordinator) throws Exception {
    if (hasOtherWriters) {
      coordinator.getChecker().setUnrecordedRevisionsAllowed(true);
    }
    List<Report> phases = new ArrayList<>();
    boolean hasSchemas = false;
    for (int rate : rates) {
      if (schemaSettings.get(phases.size() % schemaSettings.size()) != hasSchemas) {
        hasSchemas = !hasSchemas;
        TableSchemas.switchSchemas(coordinator, hasSchemas);
      }
      FleetWorkload workload = new FleetWorkload(rate, getOptions().getReadRate());
      PhaseResult result = coordinator.runPhase(List.of(workload));
      Report phase = FleetReport.createReport(workload, result);
      addBound(phase, result, getOptions().createDataset(), rate);
      phase.putValue("schemas", hasSchemas);
      phase.putValue("within_capacity", FleetReport.isWithinCapacity(phase));
      Progress.printLine(
          phase.formatFields(
              "rate",
              "committed_per_second",
              "p50_ms",
              "p99_ms",
              "propagation_p99_ms",
              "bound_p99_ms",
              "echo_p99_ms",
              "start_delay_p99_ms",
              "leader_changes",
              "refused_reads"));
      phases.add(phase);
      if (stopsAtOverload && phase.getNumber("p99_ms") > OVERLOAD_P99_MILLIS) {
        break;
      }
    }
    coordinator.compareContent();
    return phases.size() == 1 ? phases.getFirst() : summarizePhases(phases);
  }

  private static void addBound(Report report, PhaseResult result, Dataset dataset, int rate) {
    long[] roundTripNanos = EchoLoad.collectAnsweredNanos(result);
    if (roundTripNanos.length > 0) {
      RandomGenerator random = new SplittableRandom(result.phase().seed());
      TransactionPlanner planner = new TransactionPlanner(dataset, random, rate);
      new QueueingBound(random, roundTripNanos, result.floor().syncNanos())
          .simulateLoad(rate, () -> planner.samplePlan(0).getWrittenRowIds())
          .addToReport(report, "bound_");
    }
  }

  /** Reports the phase with the highest rate within capacity, or else the first, and lists all. */
  private static Report summarizePhases(List<Report> phases) {
    Optional<Report> capacityPhase =
        phases.stream()
            .filter(FleetReport::isWithinCapacity)
            .max(Comparator.comparingDouble(phase -> phase.getNumber("rate")));
    Report summary = new Report();
    summary.putNumber(
        "capacity_per_second", capacityPhase.map(phase -> phase.getNumber("rate")).orElse(0.0));
    summary.putAll(Report.combinePhases(capacityPhase.orElse(phases.getFirst()), phases));
    return summary;
  }
}
