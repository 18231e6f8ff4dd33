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
    List<Map<String, Long>> rows = traces.stream().map(TraceSamples::toRow).toList();
    for (String name : rows.isEmpty() ? List.<String>of() : rows.getFirst().keySet()) {
      recorder.putValues(
          name, rows.stream().mapToLong(row -> row.getOrDefault(name, 0L)).toArray());
    }
  }

  /** Adds the median, the p99 and the mean in the slowest 1% of the traces, for each field. */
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
    }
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
                    PREFIX + "stage_" + stage.name().toLowerCase(Locale.ROOT) + "_ms",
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
