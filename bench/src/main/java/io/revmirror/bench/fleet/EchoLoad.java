package io.revmirror.bench.fleet;

import io.revmirror.bench.coordinator.PhaseResult;
import io.revmirror.bench.echo.EchoClient;
import io.revmirror.bench.report.Latencies;
import io.revmirror.bench.worker.MeasuredSamples;
import io.revmirror.bench.worker.Phase;
import io.revmirror.bench.worker.PhaseRecorder;
import io.revmirror.bench.worker.PoissonArrivals;
import io.revmirror.bench.worker.Worker;
import io.revmirror.bench.worker.WorkerRole;
import java.io.IOException;

/** One mirror's share of the bare TCP exchanges that run beside the transactions. */
final class EchoLoad {
  private static final String ROUND_TRIP_NANOS = "echoRoundTripNanos";

  /** Gives the p99.9 of a 30 s phase 15 samples above it. */
  private static final double FLEET_RATE = 500;

  /** Bounds the echo's wake-ups in each mirror of a small fleet. */
  private static final double MAX_MIRROR_RATE = 25;

  private EchoLoad() {}

  static void timeRoundTrips(Worker worker, PhaseRecorder recorder)
      throws IOException, InterruptedException {
    Phase phase = recorder.getPhase();
    PoissonArrivals arrivals =
        new PoissonArrivals(
            recorder.createRandom("echo"),
            Math.min(MAX_MIRROR_RATE, FLEET_RATE / worker.getSetup().roleCount()),
            phase);
    MeasuredSamples samples = new MeasuredSamples(phase);
    while (arrivals.moveToNext() && phase.getElapsedNanos() < phase.durationNanos()) {
      phase.sleepUntil(arrivals.getOffsetNanos());
      samples.addSample(arrivals.getOffsetNanos(), worker.getEchoClient().measureRoundTripNanos());
    }
    recorder.putValues(ROUND_TRIP_NANOS, samples.toArray());
  }

  static long[] collectAnsweredNanos(PhaseResult result) {
    return result
        .getValues(WorkerRole.MIRROR, ROUND_TRIP_NANOS)
        .filter(nanos -> nanos != EchoClient.FAILED)
        .toArray();
  }

  static Latencies collectLatencies(PhaseResult result) {
    return Latencies.fromSamples(
        result.getValues(WorkerRole.MIRROR, ROUND_TRIP_NANOS), EchoClient.FAILED);
  }
}
