package io.revmirror.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.testkit.Degradation;
import io.revmirror.testkit.Machine;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** All durations are simulated time. A failed transaction fails the test. */
class SlowLeaderTest {
  private static final int NODE_COUNT = 5;
  private static final long FAULT_NANOS = SECONDS.toNanos(30);

  @AutoClose private final SimulatedFleet fleet;
  private final int leaderId;

  SlowLeaderTest() throws IOException {
    fleet =
        new SimulatedFleet(Long.getLong("fleet.seed", 1), NODE_COUNT, 2, MILLISECONDS.toNanos(2));
    fleet.runInterval(4);
    leaderId = findLeaderId(fleet, NODE_COUNT);
  }

  /** Returns the lowest id of a node that leads, or 0. */
  static int findLeaderId(SimulatedFleet fleet, int nodeCount) {
    List<Integer> followerIds = fleet.getFollowerIds();
    return IntStream.rangeClosed(1, nodeCount)
        .filter(id -> !followerIds.contains(id))
        .findFirst()
        .orElse(0);
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "SLOW_DISK")
  void slowLeaderIsReplacedOnceByANodeWithAFastDisk(Degradation degradation) {
    int slowDiskId = fleet.getFollowerIds().getFirst();
    Degradation.SLOW_DISK.degradeMachine(fleet.getNodeMachine(slowDiskId), FAULT_NANOS);
    fleet.runInterval(1);

    degradation.degradeMachine(fleet.getNodeMachine(leaderId), FAULT_NANOS);
    fleet.runInterval(2);

    int successorId = findLeaderId(fleet, NODE_COUNT);
    assertThat(successorId).isNotIn(0, leaderId, slowDiskId);
    assertLeaderStays(successorId, 3);
  }

  @Test
  void moderatelySlowLeaderIsReplacedOnlyIfThatLasts() {
    List<Machine> leader = List.of(fleet.getNodeMachine(leaderId));
    long delayNanos = MILLISECONDS.toNanos(4);
    fleet.network.addFixedDelay(
        leader, fleet.network.getMachines(), delayNanos, SECONDS.toNanos(3));
    assertLeaderStays(leaderId, 8);

    fleet.network.addFixedDelay(leader, fleet.network.getMachines(), delayNanos, FAULT_NANOS);
    assertLeaderStays(leaderId, 4);
    fleet.runInterval(2);

    assertThat(findLeaderId(fleet, NODE_COUNT)).isNotIn(0, leaderId);
  }

  @Test
  void leaderStaysWhileAFollowerIsSlow() {
    Machine follower = fleet.getNodeMachine(fleet.getFollowerIds().getFirst());
    for (Degradation degradation : Degradation.values()) {
      degradation.degradeMachine(follower, SECONDS.toNanos(2));
      assertLeaderStays(leaderId, 2);
    }
  }

  @Test
  void leaderStaysWhileTheWholeNetworkBecomesSlowAndRecovers() {
    List<Machine> machines = fleet.network.getMachines();
    fleet.network.addFixedDelay(machines, machines, MILLISECONDS.toNanos(40), SECONDS.toNanos(3));

    assertLeaderStays(leaderId, 5);
  }

  @Test
  void leaderStaysWhileTheWholeNetworkLosesPackets() {
    List<Machine> machines = fleet.network.getMachines();
    fleet.network.addPacketLoss(machines, machines, 0.02, FAULT_NANOS);

    assertLeaderStays(leaderId, 20);
  }

  @Test
  void leaderStaysThroughOccasionalPauses() {
    for (int count = 0; count < 3; count++) {
      fleet.getNodeMachine(leaderId).getProcess().pauseFor(MILLISECONDS.toNanos(250));
      assertLeaderStays(leaderId, 1);
    }
  }

  private void assertLeaderStays(int expectedId, int seconds) {
    for (int second = 0; second < seconds; second++) {
      fleet.runInterval(1);
      assertThat(findLeaderId(fleet, NODE_COUNT)).as("second %d", second).isEqualTo(expectedId);
    }
  }
}
