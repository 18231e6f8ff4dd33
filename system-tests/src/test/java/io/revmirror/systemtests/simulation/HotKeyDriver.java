package io.revmirror.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.revmirror.testkit.ApplicationThread;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Compares the commit rate of a saturated key with its uncontended latency, in simulated time. It
 * prints the second table of journal/slow-lease-holders.md.
 */
final class HotKeyDriver {
  private static final byte[] KEY = {1};
  private static final int MEASURED_SECONDS = 3;

  private HotKeyDriver() {}

  public static void main(String[] arguments) throws IOException {
    for (int roundTripMicros : List.of(250, 2000)) {
      for (long seed = 0; seed < 3; seed++) {
        try (var fleet = new SimulatedFleet(seed, 5, 12, MICROSECONDS.toNanos(roundTripMicros))) {
          List<Long> latenciesNanos = new ArrayList<>();
          startWriter(fleet, fleet.members.getFirst(), latenciesNanos);
          fleet.runInterval(MEASURED_SECONDS);
          double medianMillis =
              latenciesNanos.stream().sorted().toList().get(latenciesNanos.size() / 2) / 1e6;
          fleet.members.forEach(member -> startWriter(fleet, member, latenciesNanos));
          latenciesNanos.clear();
          fleet.runInterval(MEASURED_SECONDS);
          int commitRate = latenciesNanos.size() / MEASURED_SECONDS;
          System.out.printf(
              "round trip %d us, seed %d: latency %.2f ms, %d commits a second (%.0f%%)%n",
              roundTripMicros, seed, medianMillis, commitRate, commitRate * medianMillis / 10);
        }
      }
    }
  }

  private static void startWriter(
      SimulatedFleet fleet, SimulatedFleet.Member member, List<Long> latenciesNanos) {
    ApplicationThread.start(
        member.machine().getProcess(),
        () -> {
          long startNanos = fleet.scheduler.getNowNanos();
          member
              .mirror()
              .write(transaction -> transaction.put(KEY, transaction.get(KEY).orElse(KEY)));
          latenciesNanos.add(fleet.scheduler.getNowNanos() - startNanos);
          startWriter(fleet, member, latenciesNanos);
        });
  }
}
