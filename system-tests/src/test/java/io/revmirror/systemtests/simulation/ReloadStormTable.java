package io.revmirror.systemtests.simulation;

import io.revmirror.systemtests.simulation.ReloadStorm.Bottleneck;
import java.io.IOException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Prints the simulated p99 while machines download snapshots. Each argument is a case, as in {@code
 * NODE_UPLINKS,JITTER,60,215}: the bottleneck, the noise, the number of downloads and the link rate
 * in MB/s. See journal/snapshot-congestion-control.md.
 */
final class ReloadStormTable {
  private static final int SEED_COUNT = 3;

  private ReloadStormTable() {}

  static void main(String[] arguments) {
    System.out.println(
        "| Case | For each seed: p99 in ms before / in the first second / afterward (utilization) |");
    for (String argument : arguments) {
      System.out.println(
          IntStream.range(0, SEED_COUNT)
              .parallel()
              .mapToObj(seed -> measureStorm(seed, argument.split(",", -1)))
              .collect(Collectors.joining(" | ", "| " + argument + " | ", " |")));
    }
  }

  private static String measureStorm(long seed, String[] fields) {
    try (SimulatedFleet fleet = new SimulatedFleet(seed, 5, 12, 2_000_000)) {
      ReloadStorm.Result result =
          ReloadStorm.measureStorm(
              fleet,
              Integer.parseInt(fields[2]),
              Bottleneck.valueOf(fields[0]),
              ReloadStorm.Noise.valueOf(fields[1]),
              1e6 * Double.parseDouble(fields[3]),
              6);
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
