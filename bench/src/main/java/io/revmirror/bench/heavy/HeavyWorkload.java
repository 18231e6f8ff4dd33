package io.revmirror.bench.heavy;

import io.grpc.StatusRuntimeException;
import io.revmirror.bench.coordinator.PhaseResult;
import io.revmirror.bench.report.Latencies;
import io.revmirror.bench.report.Report;
import io.revmirror.bench.system.ResourceStack;
import io.revmirror.bench.system.Tasks;
import io.revmirror.bench.system.Timing;
import io.revmirror.bench.worker.Phase;
import io.revmirror.bench.worker.PhaseRecorder;
import io.revmirror.bench.worker.Worker;
import io.revmirror.bench.worker.WorkerRole;
import io.revmirror.bench.worker.Workload;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.Snapshot;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongLists;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** The heavy client repeats one request on each of its threads, in the measured part of a phase. */
public record HeavyWorkload(HeavyCase heavyCase, int threadCount, int smallRowCount)
    implements Workload {
  private static final String LATENCY_NANOS = "heavyLatencyNanos";
  private static final String ELAPSED_NANOS = "heavyElapsedNanos";
  private static final String FAILURE_PREFIX = "heavyFailures/";

  /** Keeps a request that the client library refuses by itself from taking a core. */
  private static final Duration DELAY_AFTER_FAILURE = Duration.ofMillis(1);

  private record Outcomes(LongList latencyNanos, Map<String, Long> failureCounts) {}

  @Override
  public List<Tasks.Task> createTasks(Worker worker, PhaseRecorder recorder) {
    return worker.getSetup().role() == WorkerRole.HEAVY_CLIENT
        ? List.of(() -> runClient(worker, recorder))
        : List.of();
  }

  private void runClient(Worker worker, PhaseRecorder recorder) throws Exception {
    Phase phase = recorder.getPhase();
    Outcomes outcomes =
        new Outcomes(LongLists.synchronize(new LongArrayList()), new ConcurrentHashMap<>());
    worker.waitForFreshRevision();
    try (ResourceStack resources = new ResourceStack()) {
      HeavyClient client = resources.addResource(new HeavyClient(worker, recorder, smallRowCount));
      phase.sleepUntil(phase.warmUpNanos());
      if (heavyCase == HeavyCase.ETCD_STALLED_WATCHES) {
        new EtcdRequests(client).openStalledWatches(resources);
      }
      Tasks.runForEach(
          IntStream.range(0, threadCount)
              .mapToObj(index -> heavyCase.createRequest(client, index))
              .toList(),
          threadCount,
          request -> repeatRequest(request, phase, outcomes));
      recorder.putValues(ELAPSED_NANOS, phase.getElapsedNanos() - phase.warmUpNanos());
      worker.waitForFreshRevision();
      try (Snapshot snapshot = client.mirror.pinSnapshot()) {
        client.checkFinalState(snapshot);
      }
    }
    recorder.putValues(LATENCY_NANOS, outcomes.latencyNanos().toLongArray());
    outcomes
        .failureCounts()
        .forEach((code, count) -> recorder.putValues(FAILURE_PREFIX + code, count));
  }

  private static void repeatRequest(Tasks.Task request, Phase phase, Outcomes outcomes)
      throws Exception {
    do {
      long startNanos = System.nanoTime();
      try {
        request.run();
        outcomes.latencyNanos().add(System.nanoTime() - startNanos);
      } catch (RuntimeException failure) {
        String code =
            switch (Tasks.unwrapFailure(failure)) {
              case RevmirrorException storeFailure -> storeFailure.getCode().name();
              case StatusRuntimeException etcdFailure -> etcdFailure.getStatus().getCode().name();
              default -> throw failure;
            };
        outcomes.failureCounts().merge(code, 1L, Long::sum);
        Thread.sleep(DELAY_AFTER_FAILURE);
      }
    } while (phase.getElapsedNanos() < phase.durationNanos());
  }

  /** Adds the heavy client's own figures. Its rate covers the time until its last request ended. */
  static void addToReport(Report report, PhaseResult result) {
    long[] latencyNanos = result.getValues(WorkerRole.HEAVY_CLIENT, LATENCY_NANOS).toArray();
    double seconds =
        (double) result.getValues(WorkerRole.HEAVY_CLIENT, ELAPSED_NANOS).sum()
            / Timing.NANOS_PER_SECOND;
    report.putNumber("heavy_completed_per_second", latencyNanos.length / seconds);
    Latencies latencies = new Latencies();
    Arrays.stream(latencyNanos).forEach(latencies::recordNanos);
    latencies.addToReport(report, "heavy_completed_");
    Map<String, Long> failureCounts = new TreeMap<>();
    result
        .getWorkers(WorkerRole.HEAVY_CLIENT)
        .getFirst()
        .values()
        .forEach(
            (name, values) -> {
              if (name.startsWith(FAILURE_PREFIX)) {
                failureCounts.put(name.substring(FAILURE_PREFIX.length()), values[0]);
              }
            });
    report.putValue("heavy_failures_by_code", failureCounts);
  }
}
