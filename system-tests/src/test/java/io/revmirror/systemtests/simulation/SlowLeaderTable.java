package io.revmirror.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.systemtests.simulation.runtime.Degradation;
import io.revmirror.systemtests.simulation.runtime.Machine;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Prints for each fault how soon the leader changes, in simulated time. The arguments are the
 * numbers of nodes and seeds, and the seconds of each run. See journal/slow-leader.md.
 */
record SlowLeaderTable(int nodeCount, int seedCount, int seconds) {
  private static final int STEP_MILLIS = 5;
  private static final long FAULT_NANOS = SECONDS.toNanos(3600);

  static void main(String[] arguments) throws IOException {
    new SlowLeaderTable(
            Integer.parseInt(arguments[0]),
            Integer.parseInt(arguments[1]),
            Integer.parseInt(arguments[2]))
        .printTable();
  }

  private void printTable() throws IOException {
    System.out.println("| Fault | Runs with a change | Median ms | Maximum ms |");
    for (Degradation degradation : Degradation.values()) {
      printRow(
          "Leader: " + degradation, (_, leader) -> degradation.degradeMachine(leader, FAULT_NANOS));
    }
    for (int millis : List.of(20, 200)) {
      printRow(
          "All links: " + millis + " ms each way",
          (fleet, _) ->
              fleet.network.addFixedDelay(
                  fleet.network.getMachines(),
                  fleet.network.getMachines(),
                  MILLISECONDS.toNanos(millis),
                  SECONDS.toNanos(seconds) / 2));
    }
    for (double percent : List.of(0.1, 0.5, 3.0)) {
      printRow(
          "All links: " + percent + "% loss",
          (fleet, _) ->
              fleet.network.addPacketLoss(
                  fleet.network.getMachines(),
                  fleet.network.getMachines(),
                  percent / 100,
                  FAULT_NANOS));
    }
  }

  private void printRow(String name, BiConsumer<SimulatedFleet, Machine> fault) throws IOException {
    List<Integer> changeMillis = new ArrayList<>();
    for (int seed = 0; seed < seedCount; seed++) {
      try (SimulatedFleet fleet = new SimulatedFleet(seed, nodeCount, 2, MILLISECONDS.toNanos(2))) {
        fleet.runInterval(3);
        int leaderId = SlowLeaderTest.findLeaderId(fleet, nodeCount);
        List<Integer> followerIds = fleet.getFollowerIds();
        fault.accept(fleet, fleet.getNodeMachine(leaderId));
        for (int millis = STEP_MILLIS; millis <= 1000 * seconds; millis += STEP_MILLIS) {
          fleet.scheduler.runFor(MILLISECONDS.toNanos(STEP_MILLIS));
          if (!fleet.getFollowerIds().containsAll(followerIds)) {
            changeMillis.add(millis);
            break;
          }
        }
      }
    }
    changeMillis.sort(null);
    System.out.printf(
        "| %s | %d | %s |%n",
        name,
        changeMillis.size(),
        changeMillis.isEmpty()
            ? "|"
            : changeMillis.get(changeMillis.size() / 2) + " | " + changeMillis.getLast());
  }
}
