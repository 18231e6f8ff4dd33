package io.revmirror.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.revmirror.protocol.stream.FetchRequest;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Prints the hedged fetches of a mirror while the leader stalls five times a second. The arguments
 * are the durations of a stall in ms. See journal/delay-measurement.md.
 */
final class HedgingTable {
  private static final int MIRROR_COUNT = 6;
  private static final int SECONDS = 10;

  private HedgingTable() {}

  static void main(String[] arguments) throws IOException {
    System.out.println("| Stall, ms | Fetches of a mirror in a second | p99, ms |");
    for (String stallMillis : arguments) {
      try (SimulatedFleet fleet = new SimulatedFleet(1, 5, MIRROR_COUNT, 2_000_000)) {
        fleet.runInterval(3);
        AtomicInteger fetchCount = new AtomicInteger();
        for (SimulatedFleet.Member member : fleet.members) {
          member
              .machine()
              .getProcess()
              .setSendInterceptor(
                  message -> {
                    fetchCount.addAndGet(message instanceof FetchRequest ? 1 : 0);
                    return message;
                  });
        }
        for (int count = 0; count < 5 * SECONDS; count++) {
          fleet
              .getNodeMachine(SlowLeaderTest.findLeaderId(fleet, 5))
              .getProcess()
              .pauseFor(MILLISECONDS.toNanos(Long.parseLong(stallMillis)));
          fleet.scheduler.runForMillis(200);
        }
        System.out.printf(
            "| %s | %.1f | %.1f |%n",
            stallMillis, (double) fetchCount.get() / MIRROR_COUNT / SECONDS, fleet.getP99Millis());
      }
    }
  }
}
