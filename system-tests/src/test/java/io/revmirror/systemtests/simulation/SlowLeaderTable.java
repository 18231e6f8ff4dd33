package io.revmirror.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.testkit.Degradation;
import io.revmirror.testkit.Machine;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Prints for each fault how soon the leader changes, in simulated time. The arguments are the
 * numbers of nodes and seeds, and the seconds of each run. See journal/slow-leader.md.
 */
record SlowLeaderTable(int nodeCount, int seedCount, int seconds) {
  private static final int STEP_MILLIS = 5;
  private static final long FAULT_NANOS = SECONDS.toNanos(3600);
  private static final int ONSET_MILLIS = 2000;
  private static final int MIRROR_COUNT = 6;

  private record Result(
      int changeMillis, double slowestMillis, double beforeMillis, double afterMillis) {}

  static void main(String[] arguments) throws IOException {
    new SlowLeaderTable(
            Integer.parseInt(arguments[0]),
            Integer.parseInt(arguments[1]),
            Integer.parseInt(arguments[2]))
        .printTable();
  }

  private void printTable() throws IOException {
    System.out.println(
        "| Fault | Runs with a change | Change, ms | Slowest transaction, ms | p99 before | p99 from 2 s |");
    printRow("Leader killed", (_, leader) -> leader.killProcess());
    printRow("Leader paused", (_, leader) -> leader.getProcess().pauseFor(FAULT_NANOS));
    for (Degradation degradation : Degradation.values()) {
      printRow(
          "Leader: " + degradation, (_, leader) -> degradation.degradeMachine(leader, FAULT_NANOS));
    }
    for (int millis : List.of(20, 200)) {
      long delayNanos = MILLISECONDS.toNanos(millis);
      printRow(
          "All nodes: " + millis + " ms each way for 1.5 s",
          (fleet, _) ->
              fleet.network.addFixedDelay(
                  listNodes(fleet), listNodes(fleet), delayNanos, MILLISECONDS.toNanos(1500)));
    }
    for (double percent : List.of(0.1, 0.5, 3.0)) {
      printRow(
          "All nodes: " + percent + "% loss",
          (fleet, _) ->
              fleet.network.addPacketLoss(
                  listNodes(fleet), listNodes(fleet), percent / 100, FAULT_NANOS));
    }
  }

  private List<Machine> listNodes(SimulatedFleet fleet) {
    return IntStream.rangeClosed(1, nodeCount).mapToObj(fleet::getNodeMachine).toList();
  }

  private void printRow(String name, BiConsumer<SimulatedFleet, Machine> fault) throws IOException {
    List<Result> results = new ArrayList<>();
    for (int seed = 0; seed < seedCount; seed++) {
      try (SimulatedFleet fleet =
          new SimulatedFleet(seed, nodeCount, MIRROR_COUNT, MILLISECONDS.toNanos(2))) {
        results.add(measureFault(fleet, fault));
      }
    }
    List<Result> changes = results.stream().filter(result -> result.changeMillis() > 0).toList();
    System.out.printf(
        "| %s | %d | %s | %s | %s | %s |%n",
        name,
        changes.size(),
        formatCell(changes, Result::changeMillis),
        formatCell(results, Result::slowestMillis),
        formatCell(results, Result::beforeMillis),
        formatCell(results, Result::afterMillis));
  }

  private Result measureFault(SimulatedFleet fleet, BiConsumer<SimulatedFleet, Machine> fault) {
    fleet.runInterval(4);
    double beforeMillis = fleet.getP99Millis();
    List<Integer> followerIds = fleet.getFollowerIds();
    fault.accept(fleet, fleet.getNodeMachine(SlowLeaderTest.findLeaderId(fleet, nodeCount)));
    int changeMillis = 0;
    long slowestNanos = 0;
    for (int millis = STEP_MILLIS; millis <= 1000 * seconds; millis += STEP_MILLIS) {
      fleet.scheduler.runFor(MILLISECONDS.toNanos(STEP_MILLIS));
      if (changeMillis == 0 && !fleet.getFollowerIds().containsAll(followerIds)) {
        changeMillis = millis;
      }
      if (millis == ONSET_MILLIS) {
        slowestNanos =
            fleet.members.stream()
                .flatMap(member -> member.latenciesNanos().stream())
                .reduce(0L, Math::max);
        fleet.runInterval(0);
      }
    }
    return new Result(changeMillis, slowestNanos / 1e6, beforeMillis, fleet.getP99Millis());
  }

  /** Formats the median and the maximum. */
  private static String formatCell(List<Result> results, ToDoubleFunction<Result> column) {
    double[] values = results.stream().mapToDouble(column).sorted().toArray();
    return values.length == 0
        ? ""
        : "%.1f / %.1f".formatted(values[values.length / 2], values[values.length - 1]);
  }
}
