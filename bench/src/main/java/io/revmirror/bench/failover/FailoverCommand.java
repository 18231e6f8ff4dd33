package io.revmirror.bench.failover;

import io.revmirror.bench.coordinator.Coordinator;
import io.revmirror.bench.coordinator.PhaseResult;
import io.revmirror.bench.coordinator.ScenarioCommand;
import io.revmirror.bench.coordinator.ScenarioOptions;
import io.revmirror.bench.driver.TargetCluster;
import io.revmirror.bench.driver.revmirror.RevmirrorCluster;
import io.revmirror.bench.fleet.FleetReport;
import io.revmirror.bench.fleet.FleetWorkload;
import io.revmirror.bench.report.Progress;
import io.revmirror.bench.report.Report;
import io.revmirror.bench.system.ResourceStack;
import io.revmirror.bench.worker.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs the main job with one fault in each phase. */
@Command(
    name = "failover",
    description = "The fleet workload while a store node fails and returns.")
public final class FailoverCommand extends ScenarioCommand {
  @Option(
      names = "--rate",
      paramLabel = "R",
      defaultValue = "6000",
      description = "Transactions a second in the fleet.")
  private int rate;

  @Option(
      names = "--fault",
      split = ",",
      paramLabel = "FAULT",
      defaultValue = "kill-leader",
      description = "One phase for each listed fault: ${COMPLETION-CANDIDATES}.")
  private List<Fault> faults = List.of();

  private final PeerLinks peerLinks = new PeerLinks();

  @Override
  protected void validateOptions() {
    ScenarioOptions.requireAtLeast("--rate", rate, 1);
    ScenarioOptions.requireAtLeast("--seconds", getOptions().getMeasuredSeconds(), 3);
    if (!getOptions().hasLocalCluster()
        && faults.stream().anyMatch(fault -> fault != Fault.EXTERNAL)) {
      throw new IllegalArgumentException(
          "--endpoints needs --fault external, because only a local cluster can be given faults");
    }
  }

  @Override
  protected boolean supportsPeerSystems() {
    return !faults.contains(Fault.CUT_OFF_LEADER);
  }

  @Override
  protected TargetCluster createCluster(Path directory, ResourceStack resources)
      throws IOException {
    TargetCluster cluster = super.createCluster(directory, resources);
    if (faults.contains(Fault.CUT_OFF_LEADER)) {
      peerLinks.insertProxies(((RevmirrorCluster) cluster).getLocalCluster(), resources);
    }
    return cluster;
  }

  @Override
  protected Report runScenario(Coordinator coordinator) throws Exception {
    List<Report> phases = new ArrayList<>();
    for (Fault fault : faults) {
      phases.add(runFault(coordinator, fault));
      Progress.printLine(
          phases
              .getLast()
              .formatFields(
                  "fault",
                  "resume_ms",
                  "longest_commit_gap_ms",
                  "failed_transactions",
                  "refused_reads",
                  "full_reloads"));
    }
    return Report.combinePhases(
        Collections.max(
            phases, Comparator.comparingDouble(phase -> phase.getNumber("longest_commit_gap_ms"))),
        phases);
  }

  private Report runFault(Coordinator coordinator, Fault fault) throws Exception {
    FleetWorkload workload = new FleetWorkload(rate, getOptions().getReadRate());
    List<Workload> workloads = List.of(workload, new SourceNodeSampling());
    Report report = new Report();
    report.putValue("fault", fault.toString());
    PhaseResult result;
    if (fault == Fault.EXTERNAL) {
      result = coordinator.runPhase(workloads);
    } else {
      FaultInjector injector =
          new FaultInjector(coordinator.getStore().cluster().orElseThrow(), peerLinks);
      result = coordinator.runPhase(workloads, phase -> injector.runFault(fault, phase));
      FailoverReport.addResumeTimes(report, result, injector.getFaultOffsetNanos());
      report.putValue(
          "repaired_under_load", result.phase().isMeasured(injector.getRepairedOffsetNanos()));
    }
    FailoverReport.addCommitGaps(report, result);
    FailoverReport.addUnmovedMirrorLatencies(report, result);
    report.putAll(FleetReport.createReport(workload, result));
    return report;
  }
}
