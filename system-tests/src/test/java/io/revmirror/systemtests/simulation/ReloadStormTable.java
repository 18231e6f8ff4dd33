package io.revmirror.systemtests.simulation;

import io.revmirror.systemtests.simulation.ReloadStorm.Bottleneck;
import java.io.IOException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Prints the simulated p99 while 60 machines download snapshots. The arguments are link rates in
 * MB/s. See journal/snapshot-congestion-control.md.
 */
final class ReloadStormTable {
  private static final int SEED_COUNT = 3;

  private ReloadStormTable() {}

  static void main(String[] arguments) {
    System.out.println(
        "| Bottleneck | MB/s | For each seed: p99 in ms before / in the first second / afterward (utilization) |");
    for (Bottleneck bottleneck : Bottleneck.values()) {
      for (String rate : arguments) {
        System.out.println(
            IntStream.range(0, SEED_COUNT)
                .parallel()
                .mapToObj(seed -> measureStorm(seed, bottleneck, 1e6 * Double.parseDouble(rate)))
                .collect(
                    Collectors.joining(" | ", "| " + bottleneck + " | " + rate + " | ", " |")));
      }
    }
  }

  private static String measureStorm(long seed, Bottleneck bottleneck, double bytesPerSecond) {
    try (SimulatedFleet fleet = new SimulatedFleet(seed, 5, 12, 2_000_000)) {
      ReloadStorm.Result result =
          ReloadStorm.measureStorm(fleet, 60, bottleneck, bytesPerSecond, 6);
      return "%.1f / %.1f / %.1f (%.0f%%)"
          .formatted(
              result.healthyMillis(),
              result.onsetMillis(),
              result.stormMillis(),
              100 * result.utilization());
    } catch (IOException | AssertionError e) {
      return e.toString();
    }
  }
}
