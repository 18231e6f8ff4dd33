package io.revmirror.systemtests.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.testkit.Degradation;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Prints the simulated p99 under each degradation of one follower. The arguments are the numbers of
 * nodes and mirrors, and the round trip in microseconds. See journal/slow-followers.md.
 */
final class SlowFollowerTable {
  private static final int SEED_COUNT = 3;

  private SlowFollowerTable() {}

  static void main(String[] arguments) {
    System.out.println(
        "| Fault | For each seed: p99 in ms before / in the first 2 s / afterward (mirrors that stayed) |");
    Arrays.stream(Degradation.values())
        .parallel()
        .map(
            degradation ->
                IntStream.range(0, SEED_COUNT)
                    .mapToObj(seed -> measureFault(degradation, seed, arguments))
                    .collect(Collectors.joining(" | ", "| " + degradation + " | ", " |")))
        .forEachOrdered(System.out::println);
  }

  private static String measureFault(Degradation degradation, long seed, String[] arguments) {
    try (SimulatedFleet fleet =
        new SimulatedFleet(
            seed,
            Integer.parseInt(arguments[0]),
            Integer.parseInt(arguments[1]),
            1000 * Long.parseLong(arguments[2]))) {
      fleet.runInterval(3);
      double beforeMillis = fleet.getP99Millis();
      int nodeId = fleet.findBusiestFollower();
      degradation.degradeMachine(fleet.getNodeMachine(nodeId), SECONDS.toNanos(60));
      fleet.runInterval(2);
      double onsetMillis = fleet.getP99Millis();
      fleet.runInterval(3);
      return "%.1f / %.1f / %.1f (%d)"
          .formatted(
              beforeMillis,
              onsetMillis,
              fleet.getP99Millis(),
              Collections.frequency(fleet.getSourceNodeIds(), nodeId));
    } catch (IOException | AssertionError e) {
      return e.toString();
    }
  }
}
