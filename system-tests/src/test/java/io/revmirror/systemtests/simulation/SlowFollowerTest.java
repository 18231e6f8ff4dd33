package io.revmirror.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.client.Client;
import io.revmirror.client.StoreClient;
import io.revmirror.client.admin.AdminClient;
import io.revmirror.client.internal.admin.DefaultAdminClient;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.read.DelayProbe;
import io.revmirror.testkit.ApplicationThread;
import io.revmirror.testkit.Degradation;
import io.revmirror.testkit.Machine;
import io.revmirror.testkit.SimulatedProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** All times are simulated, so the results do not depend on the machine that runs the test. */
class SlowFollowerTest {

  private static final int MIRROR_COUNT = 3;
  private static final long ROUND_TRIP_NANOS = MILLISECONDS.toNanos(2);
  private static final long DELAY_NANOS = MILLISECONDS.toNanos(20);
  private static final long NOISE_INTERVAL_NANOS = MILLISECONDS.toNanos(500);
  private static final long FAULT_DURATION_NANOS = SECONDS.toNanos(60);

  private SimulatedFleet fleet;

  @BeforeEach
  void startFleet() throws IOException {
    fleet = new SimulatedFleet(Long.getLong("fleet.seed", 1), 5, MIRROR_COUNT, ROUND_TRIP_NANOS);
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @ParameterizedTest
  @EnumSource(names = {"OUTPUT_DELAY", "INPUT_DELAY", "NARROW_LINK", "SUSPENSION", "STALLS"})
  void mirrorsLeaveDegradedFollowerWithinTwoSeconds(Degradation degradation) {
    double healthyMillis = fleet.getP99Millis();
    int nodeId = fleet.findBusiestFollower();
    degradation.degradeMachine(fleet.getNodeMachine(nodeId), FAULT_DURATION_NANOS);
    fleet.runInterval(2);
    assertThat(fleet.getSourceNodeIds()).isSubsetOf(fleet.getFollowerIds()).doesNotContain(nodeId);
    assertThat(fleet.getP99Millis()).as("p99 while hedging").isLessThan(2.5 * healthyMillis);
    fleet.runInterval(3);
    assertThat(fleet.getMoveCount()).isZero();
    assertThat(fleet.getP99Millis()).isLessThan(1.5 * healthyMillis);
  }

  @Test
  void hedgingCoversOutputDelayWithSeed57() throws IOException {
    fleet.close();
    fleet = new SimulatedFleet(57, 5, MIRROR_COUNT, ROUND_TRIP_NANOS);
    mirrorsLeaveDegradedFollowerWithinTwoSeconds(Degradation.OUTPUT_DELAY);
  }

  /** Each fetch takes longer than the median commit, which must not delay the next fetch. */
  @Test
  void hedgingCoversOutputDelayWhileFetchesAreSlow() {
    int sourceId = fleet.findBusiestFollower();
    fleet.network.addFixedDelay(
        fleet.members.stream()
            .filter(member -> member.mirror().getStatistics().sourceNodeId() == sourceId)
            .map(SimulatedFleet.Member::machine)
            .toList(),
        fleet.getFollowerIds().stream().map(fleet::getNodeMachine).toList(),
        2 * ROUND_TRIP_NANOS,
        MILLISECONDS.toNanos(500));
    mirrorsLeaveDegradedFollowerWithinTwoSeconds(Degradation.OUTPUT_DELAY);
  }

  @Test
  void mirrorsLeaveFollowerWithOverTwiceTheRoundTrip() {
    int nodeId = fleet.findBusiestFollower();
    fleet.network.addFixedDelay(
        List.of(fleet.getNodeMachine(nodeId)),
        fleet.network.getMachines(),
        ROUND_TRIP_NANOS * 7 / 5,
        FAULT_DURATION_NANOS);
    assertThat(
            fleet.scheduler.runUntil(
                () -> !fleet.getSourceNodeIds().contains(nodeId), SECONDS.toNanos(20)))
        .isTrue();
  }

  @Test
  void mirrorsReturnAfterTheDelayTowardsThemHasEnded() {
    List<Integer> initialIds = fleet.getSourceNodeIds();
    int nodeId = fleet.findBusiestFollower();
    fleet.network.addFixedDelay(
        List.of(fleet.getNodeMachine(nodeId)),
        fleet.members.stream().map(SimulatedFleet.Member::machine).toList(),
        DELAY_NANOS,
        SECONDS.toNanos(2));
    fleet.runInterval(2);
    assertThat(fleet.getSourceNodeIds()).doesNotContain(nodeId);
    assertThat(
            fleet.scheduler.runUntil(
                () -> fleet.getSourceNodeIds().equals(initialIds), SECONDS.toNanos(20)))
        .isTrue();
  }

  @ParameterizedTest
  @EnumSource(names = {"INPUT_DELAY", "PACKET_LOSS", "NARROW_LINK", "SUSPENSION", "STALLS"})
  void degradedMirrorsKeepTheirSource(Degradation degradation) {
    fleet.members.forEach(
        member -> degradation.degradeMachine(member.machine(), FAULT_DURATION_NANOS));
    fleet.runInterval(4);
    assertThat(fleet.getMoveCount()).isZero();
  }

  @Test
  void mirrorsKeepTheirSourceWhenTheWholeNetworkIsSlowAndNoisy() {
    List<Machine> machines = fleet.network.getMachines();
    fleet.network.delayLinks(machines, machines, DELAY_NANOS, FAULT_DURATION_NANOS);
    fleet.runInterval(10);
    assertThat(fleet.getMoveCount()).isZero();
  }

  /** As on a saturated host, a different follower is slow every half second. */
  @Test
  void lastingNoiseExhaustsTheBudgetsOfProbesAndMoves() {
    for (int step = 0; step < 60; step++) {
      fleet.scheduler.schedule(step * NOISE_INTERVAL_NANOS, this::delayRandomFollower);
    }
    fleet.runInterval(22);
    List<Message> sentMessages = recordMessages(fleet.members.getFirst());

    fleet.runInterval(8);

    // At most 1.5 rounds a second of four probes, and the heartbeats to the leader.
    assertThat(sentMessages).filteredOn(DelayProbe.class::isInstance).hasSizeLessThan(8 * 7 + 4);
    assertThat(fleet.getMoveCount()).isLessThanOrEqualTo(2 * MIRROR_COUNT);
  }

  @Test
  void mirrorQueuesOneRoundOfDelayProbesWhileTheLeaderStalls() {
    fleet.runInterval(2);
    List<Message> sentMessages = recordMessages(fleet.members.getFirst());
    int leaderId = IntStream.rangeClosed(1, 5).filter(id -> fleet.getNode(id).isLeader()).sum();

    fleet.getNodeMachine(leaderId).getProcess().pauseFor(SECONDS.toNanos(1));
    fleet.scheduler.runFor(MILLISECONDS.toNanos(370));

    assertThat(sentMessages).filteredOn(DelayProbe.class::isInstance).hasSize(4);
  }

  @Test
  void mirrorThatOnlyReadsLeavesASlowFollowerWithoutExtraRounds() {
    SimulatedFleet.Member reader =
        fleet.startMirror(new Machine("reader", fleet.scheduler, fleet.network));
    fleet.scheduler.runFor(SECONDS.toNanos(17));
    int nodeId = reader.mirror().getStatistics().sourceNodeId();
    List<Message> sentMessages = recordMessages(reader);

    Degradation.OUTPUT_DELAY.degradeMachine(fleet.getNodeMachine(nodeId), FAULT_DURATION_NANOS);
    fleet.runInterval(7);

    assertThat(reader.mirror().getStatistics().sourceNodeId())
        .isIn(fleet.getFollowerIds())
        .isNotEqualTo(nodeId);
    // One round a second, and the heartbeats to the leader.
    assertThat(sentMessages).filteredOn(DelayProbe.class::isInstance).hasSizeLessThan(7 * 6);
  }

  @Test
  void mirrorsLeaveNodeThatBecomesLeader() {
    int nodeId = fleet.findBusiestFollower();
    SimulatedProcess process =
        new Machine("operator", fleet.scheduler, fleet.network).startProcess();
    ApplicationThread.start(
        process,
        () -> {
          try (AdminClient admin = new DefaultAdminClient(fleet.getEndpoints(), process)) {
            admin.transferLeadership(nodeId, Duration.ofSeconds(5)).join();
          }
        });
    fleet.runInterval(2);
    assertThat(fleet.getFollowerIds()).doesNotContain(nodeId).containsAll(fleet.getSourceNodeIds());
  }

  @Test
  void directAndFreshReadsFindTheOnlyFastFollower() {
    Machine machine = fleet.members.getFirst().machine();
    List<Client> clients = new ArrayList<>(List.of(fleet.members.getFirst().mirror()));
    for (int index = 0; index < 3; index++) {
      clients.add(fleet.configureBuilder(StoreClient.builder(), machine.getProcess()).connect());
    }
    List<Long> latenciesNanos = new ArrayList<>();
    clients.forEach(client -> repeatFreshRead(client, machine.getProcess(), latenciesNanos));
    fleet.runInterval(2);
    int sourceId = fleet.getSourceNodeIds().getFirst();
    List<Machine> slowNodes =
        Stream.concat(Stream.of(sourceId), fleet.getFollowerIds().stream())
            .distinct()
            .limit(3)
            .map(fleet::getNodeMachine)
            .toList();
    fleet.network.addFixedDelay(slowNodes, List.of(machine), 2 * DELAY_NANOS, FAULT_DURATION_NANOS);
    fleet.runInterval(6);
    latenciesNanos.clear();
    fleet.runInterval(2);
    assertThat(latenciesNanos).hasSizeGreaterThan(100).allMatch(nanos -> nanos < 2 * DELAY_NANOS);
  }

  private void delayRandomFollower() {
    List<Integer> followerIds = fleet.getFollowerIds();
    int nodeId = followerIds.get(fleet.scheduler.getRandom().nextInt(followerIds.size()));
    fleet.network.addFixedDelay(
        List.of(fleet.getNodeMachine(nodeId)),
        fleet.members.stream().map(SimulatedFleet.Member::machine).toList(),
        2 * DELAY_NANOS,
        NOISE_INTERVAL_NANOS);
  }

  private static List<Message> recordMessages(SimulatedFleet.Member member) {
    List<Message> sentMessages = new ArrayList<>();
    member
        .machine()
        .getProcess()
        .setSendInterceptor(
            message -> {
              sentMessages.add(message);
              return message;
            });
    return sentMessages;
  }

  private void repeatFreshRead(Client client, SimulatedProcess process, List<Long> latenciesNanos) {
    ApplicationThread.start(
        process,
        () -> {
          long startNanos = process.nanoTime();
          client.readFresh(view -> view.get(new byte[] {1}));
          latenciesNanos.add(process.nanoTime() - startNanos);
          fleet.scheduler.schedule(
              DELAY_NANOS, () -> repeatFreshRead(client, process, latenciesNanos));
        });
  }
}
