package io.revmirror.systemtests.simulation;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.client.Mirror;
import io.revmirror.client.MirrorState;
import io.revmirror.client.admin.NodeReport;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.admin.NodeRole;
import io.revmirror.protocol.cluster.Member;
import io.revmirror.protocol.snapshot.ManifestRequest;
import io.revmirror.testkit.Machine;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Three voters and their replicas, in simulated time. */
class ReplicaTest {
  private static final long FOREVER_NANOS = HOURS.toNanos(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final byte[] KEY = {1};

  enum Fault {
    KILL,
    PAUSE,
    ISOLATION,
    CUT_FROM_VOTERS
  }

  private SimulatedFleet fleet;

  @BeforeEach
  void startFleet() throws IOException {
    fleet = new SimulatedFleet(Long.getLong("fleet.seed", 1), 3, 3, MILLISECONDS.toNanos(1));
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @Test
  void runningMirrorsDiscoverAReplicaAndMoveToIt() throws IOException {
    addReplica(4);
    fleet.runInterval(4);
    assertThat(fleet.getSourceNodeIds()).containsOnly(4);
    fleet.runAsOperator(
        admin ->
            assertThat(admin.getStatus().join().nodes())
                .filteredOn(node -> node.id() == 4)
                .extracting(NodeReport::role)
                .containsExactly(NodeRole.REPLICA));
  }

  @Test
  void replicaChangesItsKindByNoCommand() throws IOException {
    Endpoint endpoint = new Endpoint(addReplica(4).getHost(), Endpoint.DEFAULT_PORT);
    Member follower = new Member(1, fleet.getEndpoints().getFirst(), Member.Kind.REPLICA);
    fleet.runAsOperator(
        admin -> {
          assertThatThrownBy(admin.addMember(new Member(4, endpoint, true), TIMEOUT)::join)
              .hasMessageContaining("node 4 is a replica and can never vote");
          assertThatThrownBy(admin.addMember(follower, TIMEOUT)::join)
              .hasMessageContaining("cannot become a replica");
          assertThatThrownBy(admin.transferLeadership(4, TIMEOUT)::join)
              .hasMessageContaining("node 4 is not a voter");
          assertThatThrownBy(admin.replaceMember(4, new Member(5, endpoint, true), TIMEOUT)::join)
              .hasMessageContaining("member add --replica");
        });
  }

  @Test
  void replicaWithoutSpaceBacksOffShowsTheCauseAndDelaysNoCompaction() throws IOException {
    byte[] value = new byte[1_000_000];
    new SplittableRandom(1).nextBytes(value);
    fleet.runOnFirstMirror(
        mirror -> IntStream.range(0, 8).forEach(id -> mirror.put(new byte[] {(byte) id}, value)));
    fleet.compactHistory();
    Machine machine = new Machine("replica4", fleet.scheduler, fleet.network);
    machine.getDisk().setCapacityBytes(6_000_000);
    Member replica = fleet.startReplica(4, machine);
    AtomicInteger requestCount = new AtomicInteger();
    machine
        .getProcess()
        .setSendInterceptor(
            message -> {
              requestCount.addAndGet(message instanceof ManifestRequest ? 1 : 0);
              return message;
            });

    fleet.runAsOperator(
        admin -> {
          assertThatThrownBy(admin.addMember(replica, TIMEOUT)::join)
              .hasMessageContaining("cannot store a snapshot");
          assertThat(requestCount.get()).isBetween(3, 3 * 6);
          admin.compact(TIMEOUT).join();
          machine.getDisk().setCapacityBytes(Long.MAX_VALUE);
          admin.addMember(replica, TIMEOUT.multipliedBy(3)).join();
        });
  }

  @Test
  void stoppedReplicasPreventNoStopCompactionOrRemoval() throws IOException {
    List.of(addReplica(4), addReplica(5)).forEach(Machine::killProcess);
    fleet.runAsOperator(
        admin -> {
          IntStream.rangeClosed(1, 4).forEach(id -> admin.waitUntilSafeToStop(id, TIMEOUT).join());
          admin.compact(TIMEOUT).join();
          admin.removeMember(4, TIMEOUT).join();
          assertThat(admin.getStatus().join().nodes())
              .extracting(NodeReport::id)
              .containsExactly(1, 2, 3, 5);
        });
  }

  @ParameterizedTest
  @CsvSource({
    "KILL, 0", "PAUSE, 0", "ISOLATION, 0", "CUT_FROM_VOTERS, 0",
    "KILL, 150", "PAUSE, 150", "ISOLATION, 150", "CUT_FROM_VOTERS, 150"
  })
  void failedReplicaCostsNoReadAndDelaysNoCommit(Fault fault, int roundTripMillis)
      throws IOException {
    List<Machine> region = createRegion("east", 2, roundTripMillis);
    fleet.addReplica(4, region.getFirst());
    Mirror mirror = fleet.startMirror(region.getLast()).mirror();
    fleet.runInterval(8);
    assertThat(mirror.getStatistics().sourceNodeId()).isEqualTo(4);
    double healthyMillis = fleet.getP99Millis();

    injectFault(fault, region.getFirst());
    Duration maxStaleness = Duration.ZERO;
    for (int step = 0; step < 500; step++) {
      fleet.scheduler.runFor(MILLISECONDS.toNanos(10));
      maxStaleness = Collections.max(List.of(maxStaleness, mirror.getStatistics().staleness()));
    }

    assertThat(maxStaleness).isLessThan(Duration.ofMillis(1200));
    assertThat(fleet.getSourceNodeIds()).isSubsetOf(1, 2, 3);
    fleet.runInterval(2);
    assertThat(fleet.getP99Millis()).isLessThan(1.5 * healthyMillis);
  }

  @Test
  void replicaThatIsCutOffConfirmsNothing() throws IOException {
    List<Machine> region = createRegion("east", 2, 70);
    fleet.addReplica(4, region.getFirst());
    Mirror remote = fleet.startMirror(region.getLast()).mirror();
    fleet.runInterval(4);

    blockBothWays(region, listOthers(region));
    fleet.runOnFirstMirror(mirror -> mirror.waitForPropagation(mirror.put(KEY, KEY).revision()));
    assertThat(remote.getStatistics().state()).isEqualTo(MirrorState.STALE);
    assertThat(remote.getStatistics().staleness()).isGreaterThan(Duration.ofSeconds(2));
  }

  @Test
  void eachRegionLoadsAndStreamsFromItsOwnReplica() throws IOException {
    List<Machine> east = createRegion("east", 3, 70);
    List<Machine> west = createRegion("west", 3, 150);
    fleet.addReplica(4, east.getFirst());
    fleet.addReplica(5, west.getFirst());
    fleet.compactHistory();
    List<Long> servedBytes = listServedSnapshotBytes();
    east.subList(1, 3).forEach(fleet::startMirror);
    west.subList(1, 3).forEach(fleet::startMirror);
    fleet.runInterval(5);
    fleet.runInterval(10);

    assertThat(fleet.getMoveCount()).isZero();
    assertThat(fleet.getSourceNodeIds().subList(0, 3)).isSubsetOf(1, 2, 3);
    assertThat(fleet.getSourceNodeIds()).endsWith(4, 4, 5, 5);
    assertThat(listServedSnapshotBytes().subList(0, 3)).isEqualTo(servedBytes.subList(0, 3));
    assertThat(listServedSnapshotBytes().subList(3, 5)).allMatch(bytes -> bytes > 0);
  }

  @Test
  void clientsKeepTwoReplicasConnectedAndReachAllForABarrier() throws IOException {
    for (int id = 4; id <= 9; id++) {
      addReplica(id);
    }
    fleet.runInterval(10);
    // Each mirror also has the connection of its stream.
    assertThat(countReplicaConnections()).isEqualTo(3 * fleet.members.size());

    fleet.runOnFirstMirror(
        mirror -> {
          long startNanos = fleet.scheduler.getNowNanos();
          mirror.waitForPropagation(mirror.put(KEY, KEY).revision());
          assertThat(fleet.scheduler.getNowNanos() - startNanos)
              .isLessThan(MILLISECONDS.toNanos(50));
        });
  }

  @Test
  void mirrorsOverflowFromAFullReplicaAndStay() throws IOException {
    addReplica(4);
    for (int index = 0; index < 140; index++) {
      fleet.startMirror(new Machine("idle" + index, fleet.scheduler, fleet.network));
    }
    fleet.runInterval(4);
    assertThat(Collections.frequency(fleet.getSourceNodeIds(), 4)).isEqualTo(128);
    fleet.runInterval(6);
    assertThat(fleet.getMoveCount()).isZero();
  }

  private Machine addReplica(int nodeId) throws IOException {
    Machine machine = new Machine("replica" + nodeId, fleet.scheduler, fleet.network);
    fleet.addReplica(nodeId, machine);
    return machine;
  }

  /** Returns new machines that are {@code roundTripMillis} away from all existing ones. */
  private List<Machine> createRegion(String name, int machineCount, int roundTripMillis) {
    List<Machine> region =
        IntStream.range(0, machineCount)
            .mapToObj(index -> new Machine(name + index, fleet.scheduler, fleet.network))
            .toList();
    long delayNanos = MILLISECONDS.toNanos(roundTripMillis) / 2;
    if (delayNanos > 0) {
      fleet.network.addFixedDelay(region, listOthers(region), delayNanos, FOREVER_NANOS);
      fleet.network.addFixedDelay(listOthers(region), region, delayNanos, FOREVER_NANOS);
    }
    return region;
  }

  private void injectFault(Fault fault, Machine replica) {
    switch (fault) {
      case KILL -> replica.killProcess();
      case PAUSE -> replica.getProcess().pauseFor(SECONDS.toNanos(60));
      case ISOLATION -> blockBothWays(List.of(replica), fleet.network.getMachines());
      case CUT_FROM_VOTERS ->
          blockBothWays(
              List.of(replica), IntStream.of(1, 2, 3).mapToObj(fleet::getNodeMachine).toList());
    }
  }

  private void blockBothWays(List<Machine> side, List<Machine> otherSide) {
    fleet.network.blockLinks(side, otherSide, FOREVER_NANOS);
    fleet.network.blockLinks(otherSide, side, FOREVER_NANOS);
  }

  private List<Machine> listOthers(List<Machine> region) {
    return fleet.network.getMachines().stream().filter(other -> !region.contains(other)).toList();
  }

  private int countReplicaConnections() {
    return IntStream.rangeClosed(4, 9)
        .map(id -> fleet.getNode(id).getService().join().getConnectionCount())
        .sum();
  }

  private List<Long> listServedSnapshotBytes() {
    List<Long> servedBytes = new ArrayList<>();
    for (int id = 1; id <= 5; id++) {
      var status = fleet.getNode(id).getStatus();
      fleet.scheduler.runUntil(status::isDone, SECONDS.toNanos(1));
      servedBytes.add(status.resultNow().replica().servedSnapshotBytes());
    }
    return servedBytes;
  }
}
