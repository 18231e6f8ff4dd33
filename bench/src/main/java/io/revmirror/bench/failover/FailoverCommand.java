package io.revmirror.bench.failover;

import io.revmirror.bench.coordinator.Coordinator;
import io.revmirror.bench.coordinator.PhaseResult;
import io.revmirror.bench.coordinator.ScenarioOptions;
import io.revmirror.bench.fleet.Burst;
import io.revmirror.bench.fleet.FixedRateScenario;
import io.revmirror.bench.fleet.FleetReport;
import io.revmirror.bench.fleet.FleetWorkload;
import io.revmirror.bench.report.Progress;
import io.revmirror.bench.report.Report;
import io.revmirror.bench.worker.Workload;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs the main job with one fault in each phase. */
@Command(
    name = "failover",
    description = "The fleet workload while a store node fails and returns.")
public final class FailoverCommand extends FixedRateScenario {

  @Option(
      names = "--fault",
      split = ",",
      paramLabel = "FAULT",
      defaultValue = "kill-leader",
      description = "One phase for each listed fault: ${COMPLETION-CANDIDATES}.")
  private List<Fault> faults = List.of();

  @Option(
      names = "--burst",
      description = "Quadruple the rate from 2 s before the fault until 2 s after it.")
  private boolean hasBurst;

  @Override
  protected void validateOptions() {
    super.validateOptions();

    ScenarioOptions.requireAtLeast(
        "--seconds",
        getOptions().getMeasuredSeconds(),
        hasBurst ? 3 * (Burst.MARGIN_SECONDS + 1) : 3);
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
  protected boolean hasPeerProxies() {
    return faults.contains(Fault.CUT_OFF_LEADER);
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
                  "p99_ratio",
                  "failed_transactions",
                  "refused_reads",
                  "full_reloads"));
    }
    return Report.combineByMaximum("longest_commit_gap_ms", phases);
  }

  private Report runFault(Coordinator coordinator, Fault fault) throws Exception {
    FleetWorkload workload =
        new FleetWorkload(
            getRate(), getOptions().getReadRate(), hasBurst ? Burst.AROUND_FAULT : Burst.NONE);
    List<Workload> workloads = List.of(workload, new SourceNodeSampling());
    Report report = new Report();
    report.putValue("fault", fault.toString());
    PhaseResult result;
    if (fault == Fault.EXTERNAL) {
      result = coordinator.runPhase(workloads);
    } else {
      FaultInjector injector =
          new FaultInjector(coordinator.getStore().cluster().orElseThrow(), getNetwork());
      result = coordinator.runPhase(workloads, phase -> injector.runFault(fault, phase));
      FailoverReport.addResumeTimes(report, result, injector.getFaultOffsetNanos());
      FailoverReport.addRecoveryLatencies(report, result, hasBurst);
      report.putValue(
          "repaired_under_load", result.phase().isMeasured(injector.getRepairedOffsetNanos()));
    }
    FailoverReport.addCommitGaps(report, result);
    FailoverReport.addUnmovedMirrorLatencies(report, result);
    report.putAll(FleetReport.createReport(workload, result));
    return report;
  }
}
