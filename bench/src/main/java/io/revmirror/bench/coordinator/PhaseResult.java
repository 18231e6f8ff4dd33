package io.revmirror.bench.coordinator;

import io.revmirror.bench.check.HistoryChecker;
import io.revmirror.bench.echo.CommitFloor;
import io.revmirror.bench.report.Report;
import io.revmirror.bench.system.Timing;
import io.revmirror.bench.worker.CommitSamples;
import io.revmirror.bench.worker.CpuUsage;
import io.revmirror.bench.worker.Phase;
import io.revmirror.bench.worker.WorkerResult;
import io.revmirror.bench.worker.WorkerRole;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The records of all workers for a phase in which the checker found no wrong answer. */
public record PhaseResult(
    Phase phase,
    List<WorkerResult> workers,
    HistoryChecker.CheckedCounts checkedCounts,
    StoreUsage storeUsage,
    long clockErrorNanos,
    CommitFloor floor,
    long leaderChangeCount) {
  /** Returns the results of the workers with {@code role}, by role index. */
  public List<WorkerResult> getWorkers(WorkerRole role) {
    return workers.stream().filter(worker -> worker.role() == role).toList();
  }

  /** Returns this result with only the workers that {@code filter} accepts. */
  public PhaseResult filterWorkers(Predicate<WorkerResult> filter) {
    return new PhaseResult(
        phase,
        workers.stream().filter(filter).toList(),
        checkedCounts,
        storeUsage,
        clockErrorNanos,
        floor,
        leaderChangeCount);
  }

  /** Returns the samples of {@code seriesName} from each worker that has that series. */
  public List<CommitSamples> getCommitSamples(String seriesName) {
    return workers.stream()
        .flatMap(worker -> Stream.ofNullable(worker.commits().get(seriesName)))
        .toList();
  }

  public CommitSummary getCommitSummary(String seriesName) {
    return new CommitSummary(phase, getCommitSamples(seriesName));
  }

  /** Returns the values that the workers with {@code role} recorded under {@code name}. */
  public LongStream getValues(WorkerRole role, String name) {
    return getWorkers(role).stream()
        .flatMapToLong(worker -> Arrays.stream(worker.values().getOrDefault(name, new long[0])));
  }

  /** Adds the figures that do not depend on the workload. */
  public void addToReport(Report report) {
    report.putValue("checked_commits", checkedCounts.commitCount());
    report.putValue("checked_reads", checkedCounts.readCount());
    report.putValue("full_reloads", workers.stream().mapToLong(WorkerResult::reloadCount).sum());
    for (WorkerRole role : WorkerRole.values()) {
      addWorkerUsage(report, role.name().toLowerCase(Locale.ROOT), getWorkers(role));
    }
    report.putNumbers("store_cpu_cores", storeUsage.cpuCores());
    report.putNumbers("store_rss_mb", storeUsage.residentMegabytes());
    report.putValue("leader_changes", leaderChangeCount);
    floor.addToReport(report);
    report.putNumber("clock_error_ms", Timing.toMillis(clockErrorNanos));
    report.putValue("start_unix_seconds", Math.round(phase.toMeasuredStartUnixSeconds()));
    report.putValue("warm_up_seconds", phase.warmUpNanos() / Timing.NANOS_PER_SECOND);
    report.putValue("seconds", Math.round(phase.getMeasuredSeconds()));
  }

  /** Adds the mean CPU use and the largest memory figures of {@code group}, if it has workers. */
  private void addWorkerUsage(Report report, String name, List<WorkerResult> group) {
    if (group.isEmpty()) {
      return;
    }
    BiConsumer<String, ToLongFunction<CpuUsage>> addCores =
        (part, getNanos) ->
            report.putNumber(
                name + part + "_cpu_cores",
                phase.toCores(group.stream().map(WorkerResult::cpuUsage).mapToLong(getNanos).sum())
                    / (double) group.stream().map(WorkerResult::roleIndex).distinct().count());
    addCores.accept("", CpuUsage::totalNanos);
    if (group.getFirst().role() == WorkerRole.MIRROR) {
      addCores.accept("_harness", CpuUsage::harnessNanos);
      addCores.accept("_product", CpuUsage::productNanos);
      addCores.accept("_read", CpuUsage::readNanos);
      addCores.accept("_jvm", CpuUsage::getJvmNanos);
    }
    report.putNumber(
        name + "_rss_mb",
        group.stream().mapToLong(worker -> worker.memory().currentBytes()).max().orElseThrow()
            / 1e6);
    report.putNumber(
        name + "_peak_rss_mb",
        group.stream().mapToLong(worker -> worker.memory().peakBytes()).max().orElseThrow() / 1e6);
  }
}
