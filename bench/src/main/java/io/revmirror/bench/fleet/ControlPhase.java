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

  /** Adds the comparison to a report that has {@code p99_ms}. */
  public void addToReport(Report report) {
    report.putNumber("control_p99_ms", p99Millis);
    report.putNumber("p99_ratio", report.getNumber("p99_ms") / p99Millis);
  }
}
