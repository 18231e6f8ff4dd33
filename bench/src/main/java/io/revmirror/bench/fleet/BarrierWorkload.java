package io.revmirror.bench.fleet;

import io.revmirror.bench.coordinator.PhaseResult;
import io.revmirror.bench.driver.revmirror.RevmirrorWriter;
import io.revmirror.bench.report.Latencies;
import io.revmirror.bench.report.Report;
import io.revmirror.bench.system.Tasks;
import io.revmirror.bench.worker.Phase;
import io.revmirror.bench.worker.PhaseRecorder;
import io.revmirror.bench.worker.PoissonArrivals;
import io.revmirror.bench.worker.Worker;
import io.revmirror.bench.worker.WorkerRole;
import io.revmirror.bench.worker.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * Further direct writes, each followed by a revocation barrier. Like propagation, a barrier is
 * timed from the acknowledgement of its write.
 *
 * @param barrierRate barriers a second
 */
public record BarrierWorkload(int barrierRate) implements Workload {
  private static final String LATENCY_NANOS = "barrierNanos";
  private static final long FAILED = -1;

  @Override
  public List<Tasks.Task> createTasks(Worker worker, PhaseRecorder recorder) {
    return worker.getSetup().role() == WorkerRole.DIRECT_WRITER
        ? List.of(() -> runBarriers(worker, recorder))
        : List.of();
  }

  static void addToReport(Report report, PhaseResult result) {
    Latencies latencies =
        Latencies.fromSamples(result.getValues(WorkerRole.DIRECT_WRITER, LATENCY_NANOS), FAILED);
    report.putValue("barrier_count", latencies.getSampleCount());
    report.putValue("barrier_failures", latencies.getFailureCount());
    latencies.addToReport(report, "barrier_");
  }

  private void runBarriers(Worker worker, PhaseRecorder recorder) throws InterruptedException {
    RevmirrorWriter writer = (RevmirrorWriter) worker.getClient();
    RandomGenerator random = recorder.createRandom("barriers");
    DirectWriteLoad writes = new DirectWriteLoad(worker, recorder, 0, Burst.NONE);
    PoissonArrivals arrivals =
        new PoissonArrivals(
            random, (double) barrierRate / worker.getSetup().roleCount(), recorder.getPhase());
    List<CompletableFuture<Long>> samples = new ArrayList<>();
    while (arrivals.moveToNext()) {
      CompletableFuture<Long> revision = new CompletableFuture<>();
      CompletableFuture<Long> sample =
          revision.thenCompose(committed -> timeBarrier(writer, committed, recorder.getPhase()));
      writes.submitWrite(
          arrivals.getOffsetNanos(),
          random,
          () -> revision.complete(recorder.getLastCommitRevision()));
      if (recorder.getPhase().isMeasured(arrivals.getOffsetNanos())) {
        samples.add(sample);
      }
    }
    recorder.putValues(
        LATENCY_NANOS,
        samples.stream().mapToLong(sample -> sample.exceptionally(_ -> FAILED).join()).toArray());
  }

  private static CompletableFuture<Long> timeBarrier(
      RevmirrorWriter writer, long revision, Phase phase) {
    long startNanos = phase.getElapsedNanos();
    return writer
        .getClient()
        .waitForPropagationAsync(revision)
        .thenApply(_ -> phase.getElapsedNanos() - startNanos);
  }
}
