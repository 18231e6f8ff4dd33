package io.revmirror.bench.coordinator;

import io.revmirror.bench.report.Latencies;
import io.revmirror.bench.report.Report;
import io.revmirror.bench.worker.CommitSamples;
import io.revmirror.bench.worker.Phase;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The statistics of one series of transactions over all workers. Latencies cover those scheduled in
 * the measured part of the phase; the rate covers those that committed in it.
 */
public final class CommitSummary {
  private static final int WINDOW_SECONDS = 10;

  private final Phase phase;
  private final Latencies latencies = new Latencies();
  private final Latencies firstAttemptLatencies = new Latencies();
  private final List<Latencies> latenciesBySecond;
  private final Map<String, Long> failureCounts = new TreeMap<>();
  private long finishedCommitCount;
  private long scheduledCommitCount;
  private long attemptCount;

  public CommitSummary(Phase phase, List<CommitSamples> workerSamples) {
    this.phase = phase;
    latenciesBySecond =
        Stream.generate(Latencies::new)
            .limit((long) Math.ceil(phase.getMeasuredSeconds()))
            .toList();
    for (CommitSamples samples : workerSamples) {
      samples.failureCounts().forEach((code, count) -> failureCounts.merge(code, count, Long::sum));
      for (int index = 0; index < samples.revisions().length; index++) {
        addSample(samples, index);
      }
    }
    latenciesBySecond.forEach(latencies::addAll);
  }

  private void addSample(CommitSamples samples, int index) {
    long scheduledNanos = samples.scheduledNanos()[index];
    long finishedNanos = samples.finishedNanos()[index];
    boolean committed = samples.revisions()[index] != CommitSamples.FAILED;
    if (committed && phase.isMeasured(finishedNanos)) {
      finishedCommitCount++;
    }
    if (!phase.isMeasured(scheduledNanos)) {
      return;
    }
    attemptCount += samples.attemptCounts()[index];
    Latencies second = latenciesBySecond.get(phase.toMeasuredSecond(scheduledNanos));
    if (committed) {
      scheduledCommitCount++;
      second.recordNanos(finishedNanos - scheduledNanos);
      if (samples.attemptCounts()[index] == 1) {
        firstAttemptLatencies.recordNanos(finishedNanos - scheduledNanos);
      }
    } else {
      second.recordFailure();
    }
  }

  public Latencies getLatencies() {
    return latencies;
  }

  /** Returns the latencies of the transactions scheduled in a range of measured seconds. */
  public Latencies getLatencies(int fromSecond, int toSecondExclusive) {
    Latencies window = new Latencies();
    latenciesBySecond.stream().limit(toSecondExclusive).skip(fromSecond).forEach(window::addAll);
    return window;
  }

  public Map<String, Long> getFailureCounts() {
    return failureCounts;
  }

  public double getCommittedPerSecond() {
    return (double) finishedCommitCount / phase.getMeasuredSeconds();
  }

  /** Returns the attempts of all transactions, failed ones included, for each that committed. */
  public double getAttemptsPerCommit() {
    return (double) attemptCount / (double) scheduledCommitCount;
  }

  /** Adds this series' figures, each with {@code namePrefix} before its name. */
  public void addToReport(Report report, String namePrefix) {
    report.putNumber(namePrefix + "committed_per_second", getCommittedPerSecond());
    latencies.addToReport(report, namePrefix);
    report.putNumber(
        namePrefix + "first_attempt_p50_ms", firstAttemptLatencies.getPercentileMillis(50));
    report.putNumber(
        namePrefix + "first_attempt_p99_ms", firstAttemptLatencies.getPercentileMillis(99));
    report.putNumber(namePrefix + "worst_10s_p99_ms", getWorstWindowP99Millis());
    report.putNumbers(
        namePrefix + "p99_ms_by_second",
        latenciesBySecond.stream().mapToDouble(second -> second.getPercentileMillis(99)).toArray());
    report.putNumber(namePrefix + "attempts_per_commit", getAttemptsPerCommit());
    report.putValue(
        namePrefix + "failed_transactions",
        failureCounts.values().stream().mapToLong(Long::longValue).sum());
    report.putValue(namePrefix + "failures_by_code", failureCounts);
  }

  private double getWorstWindowP99Millis() {
    return IntStream.rangeClosed(0, Math.max(0, latenciesBySecond.size() - WINDOW_SECONDS))
        .mapToDouble(
            second -> getLatencies(second, second + WINDOW_SECONDS).getPercentileMillis(99))
        .max()
        .orElseThrow();
  }
}
