package io.revmirror.bench.fleet;

import io.revmirror.bench.coordinator.Coordinator;
import io.revmirror.bench.report.Progress;
import io.revmirror.bench.report.Report;
import java.util.List;

/** The p99 of the fleet workload alone, against which a scenario's other phases are compared. */
public record ControlPhase(double p99Millis) {
  public static ControlPhase runPhase(Coordinator coordinator, FleetWorkload fleet)
      throws Exception {
    Report report = FleetReport.createReport(fleet, coordinator.runPhase(List.of(fleet)));
    Progress.printLine("control " + report.formatFields("p50_ms", "p99_ms", "failed_transactions"));
    return new ControlPhase(report.getNumber("p99_ms"));
  }

  /**
   * Runs a second control and compares {@code phases} with the faster of the two. The first has the
   * least compiled code, so it alone would understate the ratios.
   */
  public void repeatAndCompare(Coordinator coordinator, FleetWorkload fleet, List<Report> phases)
      throws Exception {
    ControlPhase faster =
        new ControlPhase(Math.min(p99Millis, runPhase(coordinator, fleet).p99Millis));
    phases.forEach(faster::addToReport);
  }

  /** Adds the comparison to a report that has {@code p99_ms}. */
  public void addToReport(Report report) {
    report.putNumber("control_p99_ms", p99Millis);
    report.putNumber("p99_ratio", report.getNumber("p99_ms") / p99Millis);
  }
}
