package io.revmirror.bench.fleet;

import io.revmirror.bench.coordinator.PhaseResult;
import io.revmirror.bench.driver.revmirror.RevmirrorMirror;
import io.revmirror.bench.report.Report;
import io.revmirror.bench.worker.Phase;
import io.revmirror.bench.worker.PhaseRecorder;
import io.revmirror.bench.worker.Worker;
import io.revmirror.bench.worker.WorkerRole;
import io.revmirror.client.ListenerRegistration;
import io.revmirror.client.TransactionTrace;
import io.revmirror.protocol.trace.ProcessActivity;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;

/** Collects the mirrors' transaction traces, and accounts for the slowest 1% of them. */
final class TraceSamples {
  private static final String PREFIX = "trace_";
  private static final String LATENCY = PREFIX + "latency_ms";
  private static final String STAGE_PREFIX = PREFIX + "stage_";

  /** The second of the measured part in which each traced transaction started. */
  private static final String START_SECOND = "traceStartSecond";

  /** Values travel as integers, in millionths of their unit. */
  private static final long SCALE = 1_000_000;

  private TraceSamples() {}

  static void recordTraces(Worker worker, PhaseRecorder recorder) throws InterruptedException {
    if (!(worker.getMirror() instanceof RevmirrorMirror mirror)) {
      return;
    }
    Phase phase = recorder.getPhase();
    Queue<TransactionTrace> traces = new ConcurrentLinkedQueue<>();
    try (ListenerRegistration _ = mirror.getClient().addTraceListener(traces::add)) {
      phase.sleepUntil(phase.warmUpNanos());
      traces.clear();
      phase.sleepUntil(phase.durationNanos());
    }
    List<TransactionTrace> finished = List.copyOf(traces);
    List<Map<String, Long>> rows = finished.stream().map(TraceSamples::toRow).toList();
    for (String name : rows.isEmpty() ? List.<String>of() : rows.getFirst().keySet()) {
      recorder.putValues(
          name, rows.stream().mapToLong(row -> row.getOrDefault(name, 0L)).toArray());
    }
    long startMillis = (long) (1000 * phase.toMeasuredStartUnixSeconds());
    recorder.putValues(
        START_SECOND,
        finished.stream()
            .mapToLong(trace -> Math.floorDiv(trace.startTime().toEpochMilli() - startMillis, 1000))
            .toArray());
  }

  /**
   * Adds the median, the p99 and the mean in the slowest 1% of the traces, for each field, and each
   * stage's mean in each second.
   */
  static void addToReport(Report report, PhaseResult result) {
    long[] latencies = result.getValues(WorkerRole.MIRROR, LATENCY).toArray();
    if (latencies.length == 0) {
      return;
    }
    long slowLatency = getPercentile(latencies, 99);
    report.putValue(PREFIX + "count", latencies.length);
    List<String> names =
        result.getWorkers(WorkerRole.MIRROR).stream()
            .flatMap(worker -> worker.values().keySet().stream())
            .filter(name -> name.startsWith(PREFIX))
            .distinct()
            .sorted()
            .toList();
    for (String name : names) {
      long[] values = result.getValues(WorkerRole.MIRROR, name).toArray();
      double slowMean =
          IntStream.range(0, values.length)
              .filter(index -> latencies[index] >= slowLatency)
              .mapToLong(index -> values[index])
              .average()
              .orElseThrow();
      double[] figures = {
        (double) getPercentile(values, 50), (double) getPercentile(values, 99), slowMean
      };
      report.putNumbers(name, Arrays.stream(figures).map(figure -> figure / SCALE).toArray());
      if (name.startsWith(STAGE_PREFIX)) {
        report.putNumbers(name + "_by_second", getMeansBySecond(result, values));
      }
    }
  }

  /** A second without a trace has a mean of 0. */
  private static double[] getMeansBySecond(PhaseResult result, long[] values) {
    long[] startSeconds = result.getValues(WorkerRole.MIRROR, START_SECOND).toArray();
    double[] sums = new double[(int) Math.ceil(result.phase().getMeasuredSeconds())];
    int[] counts = new int[sums.length];
    for (int index = 0; index < values.length; index++) {
      int second = Math.clamp(startSeconds[index], 0, sums.length - 1);
      sums[second] += (double) values[index] / SCALE;
      counts[second]++;
    }
    return IntStream.range(0, sums.length)
        .mapToDouble(second -> sums[second] / Math.max(1, counts[second]))
        .toArray();
  }

  private static long getPercentile(long[] values, int percent) {
    return Arrays.stream(values).sorted().toArray()[(values.length - 1) * percent / 100];
  }

  private static Map<String, Long> toRow(TransactionTrace trace) {
    Map<String, Long> row = new HashMap<>();
    row.put(LATENCY, trace.latency().toNanos());
    row.put(PREFIX + "attempts", SCALE * trace.attemptCount());
    row.put(PREFIX + "checkpoint_share", trace.isDuringCheckpoint() ? SCALE : 0);
    trace
        .durationsByStage()
        .forEach(
            (stage, duration) ->
                row.put(
                    STAGE_PREFIX + stage.name().toLowerCase(Locale.ROOT) + "_ms",
                    duration.toNanos()));
    putActivity(row, PREFIX + "mirror_", trace.mirrorActivity());
    putActivity(row, PREFIX + "leader_", trace.leaderActivity());
    putActivity(row, PREFIX + "source_", trace.sourceActivity());
    return row;
  }

  private static void putActivity(Map<String, Long> row, String prefix, ProcessActivity activity) {
    row.put(prefix + "collector_pause_ms", SCALE * activity.collectorPauseMillis());
    row.put(prefix + "compilation_ms", SCALE * activity.compilationMillis());
    row.put(prefix + "page_faults", SCALE * activity.pageFaultCount());
  }
}
