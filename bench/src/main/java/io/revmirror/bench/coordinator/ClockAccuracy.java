package io.revmirror.bench.coordinator;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The quality of the clock estimates of one phase.
 *
 * @param roundTripNanos the median over the workers of the shortest round trip to each
 * @param maxErrorNanos the largest sum of half a round trip and the offset's drift over the phase
 */
public record ClockAccuracy(long roundTripNanos, long maxErrorNanos) {
  static ClockAccuracy compareEstimates(
      List<WorkerLink.ClockEstimate> before, List<WorkerLink.ClockEstimate> after) {
    long[] roundTripNanos =
        after.stream().mapToLong(WorkerLink.ClockEstimate::roundTripNanos).sorted().toArray();
    long maxErrorNanos =
        IntStream.range(0, before.size())
            .mapToLong(
                index ->
                    before.get(index).roundTripNanos() / 2
                        + Math.abs(
                            after.get(index).offsetNanos() - before.get(index).offsetNanos()))
            .max()
            .orElseThrow();
    return new ClockAccuracy(roundTripNanos[roundTripNanos.length / 2], maxErrorNanos);
  }
}
