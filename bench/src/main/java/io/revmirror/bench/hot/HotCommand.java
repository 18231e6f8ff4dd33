package io.revmirror.bench.hot;

import io.revmirror.bench.coordinator.CommitSummary;
import io.revmirror.bench.coordinator.Coordinator;
import io.revmirror.bench.coordinator.PhaseResult;
import io.revmirror.bench.coordinator.ScenarioOptions;
import io.revmirror.bench.fleet.ControlPhase;
import io.revmirror.bench.fleet.FixedRateScenario;
import io.revmirror.bench.fleet.FleetReport;
import io.revmirror.bench.fleet.FleetWorkload;
import io.revmirror.bench.report.Latencies;
import io.revmirror.bench.report.Progress;
import io.revmirror.bench.report.Report;
import io.revmirror.bench.worker.CommitSamples;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Measures the latency of an uncontended read-modify-write, then runs each case at a multiple of
 * the rate that this latency allows. The fleet workload runs throughout as the unrelated
 * transactions.
 */
@Command(
    name = "hot",
    description = "All mirrors contend for one index entry during the fleet load.")
public final class HotCommand extends FixedRateScenario {

  private static final int MAX_UNCONTENDED_SECONDS = 10;

  @Option(
      names = "--cases",
      split = ",",
      paramLabel = "CASE",
      defaultValue = "OVERLOAD",
      description = "One phase for each of: ${COMPLETION-CANDIDATES}. The last gives the summary.")
  private List<HotCase> hotCases = List.of();

  @Option(
      names = "--saturation-rate",
      paramLabel = "R",
      description = "The hot rate that the cases multiply. Default: 1 / (uncontended latency).")
  private int saturationRate;

  @Option(
      names = "--reads",
      split = ",",
      paramLabel = "CALL",
      defaultValue = "COUNT",
      description =
          "How transactions read the entry: ${COMPLETION-CANDIDATES}. The cases run for each.")
  private List<HotEntry.Read> reads = List.of();

  @Option(
      names = "--entry-rows",
      split = ",",
      paramLabel = "N",
      defaultValue = "1",
      description = "Rows of the hot entry. The cases run for each size.")
  private List<Integer> entryRowCounts = List.of();

  @Override
  protected void validateOptions() {
    super.validateOptions();
    ScenarioOptions.requireAtLeast("--saturation-rate", saturationRate, 0);

    int entryCount = hotCases.stream().mapToInt(HotCase::getEntryCount).max().orElseThrow();
    for (int rowCount : entryRowCounts) {
      ScenarioOptions.requireAtLeast("--entry-rows", rowCount, 1);
      // The entries may take half of the spare devices, which are two fifths of the records.
      ScenarioOptions.requireAtLeast(
          "with --entry-rows " + rowCount + ", --records",
          getOptions().getRecordCount(),
          5L * rowCount * entryCount);
    }
  }

  @Override
  protected Report runScenario(Coordinator coordinator) throws Exception {
    FleetWorkload fleet = createFleetWorkload();
    // The long warm-up includes the hot transaction's body, which would deoptimize the commit path.
    HotEntry firstEntry = new HotEntry(reads.getFirst(), entryRowCounts.getFirst());
    coordinator.runPhase(
        List.of(fleet, new HotCalibration(firstEntry)), Duration.ofSeconds(1), _ -> {});
    ControlPhase control = ControlPhase.runPhase(coordinator, fleet);
    List<Report> phases = new ArrayList<>();
    for (HotEntry.Read read : reads) {
      for (int rowCount : entryRowCounts) {
        HotEntry entry = new HotEntry(read, rowCount);
        double uncontendedMillis = measureUncontendedMillis(coordinator, fleet, entry);
        double baseRate = saturationRate > 0 ? saturationRate : 1000 / uncontendedMillis;
        for (HotCase hotCase : hotCases) {
          Report report =
              runCase(
                  coordinator,
                  fleet,
                  new HotWorkload(
                      hotCase, entry, hotCase.getReadModifyWriteRate(baseRate), getRate()));
          report.putNumber("uncontended_hot_p50_ms", uncontendedMillis);
          report.putNumber(
              "hot_efficiency",
              report.getNumber("hot_committed_per_second") * uncontendedMillis / 1000);
          control.addToReport(report);
          Progress.printLine(
              report.formatFields(
                  "case",
                  "read",
                  "entry_rows",
                  "hot_rate",
                  "hot_committed_per_second",
                  "hot_efficiency",
                  "hot_attempts_per_commit",
                  "hot_committed_p99_ms",
                  "hot_min_mirror_share",
                  "p99_ms",
                  "p99_ratio"));
          phases.add(report);
        }
      }
    }
    control.repeatAndCompare(coordinator, fleet, phases);
    return Report.combinePhases(phases.getLast(), phases);
  }

  private double measureUncontendedMillis(
      Coordinator coordinator, FleetWorkload fleet, HotEntry entry) throws Exception {
    Duration measured =
        Duration.ofSeconds(Math.min(getOptions().getMeasuredSeconds(), MAX_UNCONTENDED_SECONDS));
    return coordinator
        .runPhase(List.of(fleet, new HotCalibration(entry)), measured, _ -> {})
        .getCommitSummary(HotWorkload.HOT_SERIES)
        .getLatencies()
        .getPercentileMillis(50);
  }

  private static Report runCase(Coordinator coordinator, FleetWorkload fleet, HotWorkload hot)
      throws Exception {
    PhaseResult result = coordinator.runPhase(List.of(fleet, hot));
    Report report = new Report();
    report.putValue("case", hot.hotCase().name());
    report.putValue("read", hot.entry().read().name());
    report.putValue("entry_rows", hot.entry().rowCount());
    report.putValue(
        "hot_rate", hot.hotCase() == HotCase.GUARDED ? hot.writeRate() : hot.readModifyWriteRate());
    CommitSummary hotSummary = result.getCommitSummary(HotWorkload.HOT_SERIES);
    hotSummary.addToReport(report, "hot_");
    report.putNumber("hot_attempts_per_commit_with_failures", hotSummary.getAttemptsPerCommit());
    addCommittedFigures(report, result);
    if (hot.hotCase() == HotCase.BLIND_WRITERS) {
      result.getCommitSummary(HotWorkload.BLIND_SERIES).addToReport(report, "blind_");
    }
    if (hot.hotCase() == HotCase.SLOW_BODY) {
      result.getCommitSummary(HotWorkload.SLOW_SERIES).addToReport(report, "slow_");
    }
    report.putAll(FleetReport.createReport(fleet, result));
    return report;
  }

  /** Under overload most hot transactions are refused by design; these describe the others. */
  private static void addCommittedFigures(Report report, PhaseResult result) {
    Latencies latencies = new Latencies();
    LongSummaryStatistics attemptCounts = new LongSummaryStatistics();
    LongSummaryStatistics commitsByMirror = new LongSummaryStatistics();
    for (CommitSamples samples : result.getCommitSamples(HotWorkload.HOT_SERIES)) {
      long initialCount = attemptCounts.getCount();
      for (int index = 0; index < samples.revisions().length; index++) {
        long scheduledNanos = samples.scheduledNanos()[index];
        if (samples.revisions()[index] != CommitSamples.FAILED
            && result.phase().isMeasured(scheduledNanos)) {
          latencies.recordNanos(samples.finishedNanos()[index] - scheduledNanos);
          attemptCounts.accept(samples.attemptCounts()[index]);
        }
      }
      commitsByMirror.accept(attemptCounts.getCount() - initialCount);
    }
    report.putNumber("hot_attempts_per_commit", attemptCounts.getAverage());
    report.putNumber("hot_committed_p50_ms", latencies.getPercentileMillis(50));
    report.putNumber("hot_committed_p99_ms", latencies.getPercentileMillis(99));
    report.putNumber(
        "hot_min_mirror_share", (double) commitsByMirror.getMin() / commitsByMirror.getAverage());
  }
}
