package io.revmirror.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.protocol.cluster.Hello;
import io.revmirror.testkit.Machine;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** How often a client dials stopped nodes, in simulated time. */
class RedialTest {
  private static final int MEASURED_SECONDS = 8;

  @Test
  void stoppedNodeIsDialedOftenOnlyWhileTheClientNeedsIt() throws IOException {
    try (SimulatedFleet fleet = new SimulatedFleet(1, 5, 0, MILLISECONDS.toNanos(2))) {
      Machine machine =
          fleet.startMirror(new Machine("reader", fleet.scheduler, fleet.network)).machine();
      List<Integer> followerIds = fleet.getFollowerIds();

      fleet.getNodeMachine(followerIds.getFirst()).killProcess();
      assertThat(countDials(fleet, machine)).as("one node, every 1.6 s").isBetween(4, 6);

      followerIds.subList(1, 3).forEach(nodeId -> fleet.getNodeMachine(nodeId).killProcess());
      assertThat(countDials(fleet, machine)).as("three nodes, every 0.4 s").isGreaterThan(50);
    }
  }

  private static int countDials(SimulatedFleet fleet, Machine machine) {
    fleet.runInterval(3);
    AtomicInteger dialCount = new AtomicInteger();
    machine
        .getProcess()
        .setSendInterceptor(
            message -> {
              dialCount.addAndGet(message instanceof Hello ? 1 : 0);
              return message;
            });
    fleet.runInterval(MEASURED_SECONDS);
    return dialCount.get();
  }
}
