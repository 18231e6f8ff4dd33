package io.revmirror.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.client.RevmirrorException;
import io.revmirror.client.StoreClient;
import io.revmirror.client.admin.AdminClient;
import io.revmirror.client.admin.RecoveryOptions;
import io.revmirror.client.internal.admin.DefaultAdminClient;
import io.revmirror.engine.ExpectedFailure;
import io.revmirror.engine.disk.SimulatedDisk;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.cluster.Member;
import io.revmirror.server.NodeConfig;
import io.revmirror.server.StoreNode;
import io.revmirror.server.consensus.DigestMismatchException;
import io.revmirror.testkit.ApplicationThread;
import io.revmirror.testkit.Machine;
import io.revmirror.testkit.SimulatedProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Elections beside former hosts, rolled-back disks and learners. */
class ElectionLimitsTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final long PARTITION_NANOS = SECONDS.toNanos(600);
  private static final long ROUND_TRIP_NANOS = MILLISECONDS.toNanos(2);
  private static final Path DATA_DIRECTORY = Path.of("/data");

  @AutoClose private SimulatedFleet fleet;

  @Test
  void copiesAtOtherEndpointsElectNoLeaderBesideTheOriginals() throws IOException {
    startFleet(3);
    List<Machine> formerHosts = new ArrayList<>();
    List<Machine> newHosts = new ArrayList<>();
    Map<Integer, Endpoint> newEndpoints = new TreeMap<>();
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      formerHosts.add(fleet.getNodeMachine(nodeId));
      formerHosts.getLast().losePower();
      newHosts.add(new Machine("moved" + nodeId, fleet.scheduler, fleet.network));
      newHosts.getLast().getDisk().restoreImage(formerHosts.getLast().getDisk().copyImage());
      newEndpoints.put(nodeId, new Endpoint("moved" + nodeId, Endpoint.DEFAULT_PORT));
    }
    List<StoreNode> movedNodes = new ArrayList<>();
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      movedNodes.add(startNode(nodeId, newEndpoints, newHosts.get(nodeId - 1)));
    }
    fleet.runInterval(5);
    assertThat(movedNodes).as("copies").noneMatch(StoreNode::isLeader);

    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      fleet.startNode(nodeId);
    }
    fleet.runInterval(5);

    assertThat(fleet.getFollowerIds()).as("originals that do not lead").hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodeOnTheDiskOfACloneExitsAndTheOthersCommit(boolean hasCheckpoint) throws IOException {
    AdminClient admin = startFleet(3);
    List<SimulatedDisk.Image> images = new ArrayList<>();
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      images.add(fleet.getNodeMachine(nodeId).getDisk().copyImage());
    }
    rebootOnImages(images);
    for (int count = 0; count < 10; count++) {
      fleet.scheduler.runUntilDone(admin.revokeIdentity("clone" + count, TIMEOUT));
    }
    if (hasCheckpoint) {
      fleet.scheduler.runUntilDone(admin.compact(TIMEOUT));
    }
    SimulatedDisk.Image clonedImage = fleet.getNodeMachine(3).getDisk().copyImage();
    rebootOnImages(images);

    fleet.getNodeMachine(3).killProcess();
    fleet.getNodeMachine(3).getDisk().restoreImage(clonedImage);
    fleet.startNode(3);
    fleet.scheduler.runForMillis(10_000);

    assertThat(fleet.getNode(3).getTermination())
        .failsWithin(Duration.ZERO)
        .withThrowableThat()
        .withRootCauseInstanceOf(DigestMismatchException.class);
    fleet.scheduler.runUntilDone(admin.revokeIdentity("original", TIMEOUT));
  }

  private void rebootOnImages(List<SimulatedDisk.Image> images) throws IOException {
    for (int nodeId = 1; nodeId <= images.size(); nodeId++) {
      fleet.getNodeMachine(nodeId).losePower();
      fleet.getNodeMachine(nodeId).getDisk().restoreImage(images.get(nodeId - 1));
      fleet.startNode(nodeId);
    }
    fleet.runInterval(5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void currentHostsElectALeaderAfterFormerHostsConnectedDuringTheirRestart(boolean reboots)
      throws IOException {
    AdminClient admin = startFleet(3);
    Map<Integer, Machine> formerHosts = new TreeMap<>();
    Map<Integer, Endpoint> formerEndpoints = new TreeMap<>();
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      formerHosts.put(nodeId, fleet.getNodeMachine(nodeId));
      formerEndpoints.put(nodeId, fleet.getEndpoints().get(nodeId - 1));
      fleet.moveNode(nodeId);
      admin = connectAdmin("admin" + nodeId);
      fleet.scheduler.runUntilDone(admin.waitUntilReady(TIMEOUT));
    }
    fleet.scheduler.runUntilDone(admin.transferLeadership(1, TIMEOUT));
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      startNode(nodeId, new TreeMap<>(formerEndpoints), formerHosts.get(nodeId));
      // The configuration of each former host has the moves that preceded its own.
      formerEndpoints.put(nodeId, fleet.getEndpoints().get(nodeId - 1));
    }
    // The former hosts must redial between the kills and the resignation of the leader.
    fleet.scheduler.runForMillis(3000);
    assertThat(fleet.getFollowerIds()).containsExactly(2, 3);

    fleet.getNodeMachine(2).killProcess();
    fleet.getNodeMachine(3).killProcess();
    fleet.runInterval(13);
    if (reboots) {
      fleet.getNodeMachine(2).losePower();
      fleet.getNodeMachine(3).losePower();
    }
    fleet.startNode(2);
    fleet.startNode(3);
    fleet.runInterval(5);
    formerHosts.values().forEach(Machine::killProcess);
    fleet.runInterval(20);

    assertThat(fleet.getFollowerIds()).as("current hosts that do not lead").hasSize(2);
  }

  @Test
  void transferToAVoterThatReachesNoMajorityStartsNoElection() throws IOException {
    AdminClient admin = startFleet(5);
    fleet.scheduler.runUntilDone(admin.transferLeadership(1, TIMEOUT));
    fleet.network.blockLinks(
        List.of(fleet.getNodeMachine(2)),
        List.of(fleet.getNodeMachine(3), fleet.getNodeMachine(4), fleet.getNodeMachine(5)),
        SECONDS.toNanos(20));
    fleet.runInterval(5);

    CompletableFuture<Integer> transfer = admin.transferLeadership(2, TIMEOUT);
    int leaderlessMillis = 0;
    for (int elapsedMillis = 0; elapsedMillis < 10_000; elapsedMillis += 10) {
      fleet.scheduler.runForMillis(10);
      leaderlessMillis += fleet.getFollowerIds().size() == 5 ? 10 : 0;
    }

    assertThat(leaderlessMillis).as("milliseconds without a leader").isZero();
    assertThat(fleet.scheduler.runUntilDone(transfer))
        .as("leader after the partition")
        .isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5})
  void transferWithoutAnIdSkipsAVoterThatReachesNoMajority(int partitionedId) throws IOException {
    AdminClient admin = startFleet(5);
    fleet.scheduler.runUntilDone(admin.transferLeadership(1, TIMEOUT));
    fleet.network.blockLinks(
        List.of(fleet.getNodeMachine(partitionedId)),
        Stream.of(2, 3, 4, 5).filter(id -> id != partitionedId).map(fleet::getNodeMachine).toList(),
        PARTITION_NANOS);
    fleet.runInterval(5);

    int leaderId = fleet.scheduler.runUntilDone(admin.transferLeadership(0, TIMEOUT));

    assertThat(leaderId).isNotIn(1, partitionedId);
    assertThat(fleet.getNode(leaderId).isLeader()).isTrue();
  }

  @Test
  void founderWhoseDiskAndConfigurationPrecedeAGrowthElectsNoLeader() throws IOException {
    AdminClient admin = startFleet(1);
    Machine founder = fleet.getNodeMachine(1);
    SimulatedDisk.Image oldDisk = founder.getDisk().copyImage();
    Map<Integer, Endpoint> oldEndpoints = Map.of(1, fleet.getEndpoints().getFirst());
    List<Member> newMembers =
        List.of(
            new Member(2, fleet.addEmptyNode(2), true), new Member(3, fleet.addEmptyNode(3), true));
    founder.killProcess();
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      fleet.startNode(nodeId);
    }
    newMembers.forEach(member -> fleet.scheduler.runUntilDone(admin.addMember(member, TIMEOUT)));

    founder.losePower();
    founder.getDisk().restoreImage(oldDisk);
    fleet.network.blockLinks(fleet.network.getMachines(), List.of(founder), PARTITION_NANOS);
    StoreNode node = startNode(1, oldEndpoints, founder);
    fleet.runInterval(5);

    ExpectedFailure.assertFails(
        "the founder leads", () -> assertThat(node.isLeader()).as("the founder leads").isFalse());
  }

  @Test
  void threeOfFiveVotersElectALeaderAfterTwoAddedNodesHaveStopped() throws IOException {
    AdminClient admin = startFleet(5);
    tryAddTwoLearners(admin, 6, 7);
    fleet.scheduler.runUntilDone(admin.transferLeadership(5, TIMEOUT));
    List.of(4, 5, 6, 7).forEach(nodeId -> fleet.getNodeMachine(nodeId).killProcess());
    fleet.runInterval(10);

    assertThat(fleet.scheduler.runUntilDone(admin.getStatus()).findLeader()).isPresent();
  }

  @Test
  void recoveryElectsALeaderAfterTwoLearnersOfAnOlderClusterHaveStopped() throws IOException {
    fleet = new SimulatedFleet(1, 7, /* learnerCount= */ 2, 0, ROUND_TRIP_NANOS);
    AdminClient admin = connectAdmin("admin");
    fleet.scheduler.runUntilDone(admin.transferLeadership(5, TIMEOUT));
    List<Integer> stoppedIds = List.of(4, 5, 6, 7);
    stoppedIds.forEach(nodeId -> fleet.getNodeMachine(nodeId).killProcess());

    assertOnlyARecoveryElectsALeader(admin, stoppedIds);
  }

  @Test
  void recoveryElectsALeaderWhileTwoLearnersOfAnOlderClusterHaveALaterMembership()
      throws IOException {
    AdminClient admin = startFleetWithTwoLearners();
    partitionLeaderFromVoters();
    var _ = admin.revokeIdentity("app", Duration.ofSeconds(1));
    fleet.scheduler.runForMillis(100);
    fleet.getNodeMachine(3).killProcess();

    assertOnlyARecoveryElectsALeader(admin, List.of(3));
  }

  /** A known issue: journal/bug-leaderless-learners-and-starts.md. */
  private void assertOnlyARecoveryElectsALeader(AdminClient admin, List<Integer> absentIds) {
    fleet.runInterval(10);
    boolean hasLeader = fleet.scheduler.runUntilDone(admin.getStatus()).findLeader().isPresent();
    ExpectedFailure.assertFails(
        "a voter leads", () -> assertThat(hasLeader).as("a voter leads").isTrue());

    fleet.scheduler.runUntilDone(admin.recover(RecoveryOptions.ofAbsentIds(absentIds)));
    assertThat(List.of(1, 2, 3, 4, 5))
        .anyMatch(id -> !absentIds.contains(id) && fleet.getNode(id).isLeader());
  }

  @Test
  void safeToStopCountsTheSecondStoppedLearnerOfAnOlderCluster() throws IOException {
    fleet = new SimulatedFleet(1, 7, /* learnerCount= */ 2, 0, ROUND_TRIP_NANOS);
    AdminClient admin = connectAdmin("admin");
    fleet.scheduler.runUntilDone(admin.transferLeadership(1, TIMEOUT));
    List.of(5, 6, 7).forEach(nodeId -> fleet.getNodeMachine(nodeId).killProcess());

    assertFails(admin.waitUntilSafeToStop(1, TIMEOUT), ErrorCode.NOT_READY);
    fleet.scheduler.runUntilDone(admin.removeMember(7, TIMEOUT));
    fleet.scheduler.runUntilDone(admin.waitUntilSafeToStop(1, TIMEOUT));
  }

  @Test
  void twoOfThreeVotersElectALeaderWhileTwoRunningLearnersHaveLongerLogs() throws IOException {
    AdminClient admin = startFleetWithTwoLearners();
    SimulatedProcess process = new Machine("app", fleet.scheduler, fleet.network).startProcess();
    Executor executor = task -> ApplicationThread.start(process, task);
    StoreClient client =
        fleet.scheduler.runUntilDone(
            CompletableFuture.supplyAsync(
                () -> fleet.configureBuilder(StoreClient.builder(), process).connect(), executor));
    fleet.scheduler.runUntilDone(
        CompletableFuture.runAsync(() -> client.put(new byte[1], new byte[1]), executor));
    List<SimulatedDisk> learnerDisks =
        List.of(fleet.getNodeMachine(4).getDisk(), fleet.getNodeMachine(5).getDisk());
    List<Long> previousBytes = learnerDisks.stream().map(SimulatedDisk::getUsedBytes).toList();
    partitionLeaderFromVoters();
    // An identity's revocation would be a membership entry, as in the next test.
    CompletableFuture<?> write =
        CompletableFuture.runAsync(() -> client.put(new byte[1], new byte[300_000]), executor);
    fleet.scheduler.runForMillis(100);
    assertThat(write).isNotDone();
    assertThat(learnerDisks)
        .zipSatisfy(
            previousBytes, (disk, bytes) -> assertThat(disk.getUsedBytes()).isGreaterThan(bytes));
    fleet.getNodeMachine(3).killProcess();
    fleet.runInterval(10);

    assertThat(fleet.scheduler.runUntilDone(admin.getStatus()).findLeader()).isPresent();
  }

  @Test
  void twoOfThreeVotersElectALeaderAfterALearnerRebootedBesideAPartitionedLeader()
      throws IOException {
    AdminClient admin = startFleetWithTwoLearners();
    partitionLeaderFromVoters();
    fleet.getNodeMachine(4).losePower();
    fleet.startNode(4);
    fleet.runInterval(1);
    fleet.getNodeMachine(3).killProcess();
    fleet.runInterval(10);

    assertThat(fleet.scheduler.runUntilDone(admin.getStatus()).findLeader()).isPresent();
  }

  @Test
  void twoOfThreeVotersElectALeaderAfterOnlyAddedNodesCouldGetAMembership() throws IOException {
    AdminClient admin = startFleet(3);
    tryAddTwoLearners(admin, 4, 5);
    fleet.scheduler.runUntilDone(admin.transferLeadership(3, TIMEOUT));
    fleet.runInterval(1);
    partitionLeaderFromVoters();
    var _ = admin.revokeIdentity("app", Duration.ofSeconds(1));
    fleet.runInterval(1);
    fleet.getNodeMachine(3).killProcess();
    fleet.runInterval(10);

    assertThat(fleet.scheduler.runUntilDone(admin.getStatus()).findLeader()).isPresent();
  }

  private AdminClient startFleetWithTwoLearners() throws IOException {
    fleet = new SimulatedFleet(1, 5, /* learnerCount= */ 2, 0, ROUND_TRIP_NANOS);
    AdminClient admin = connectAdmin("admin");
    fleet.scheduler.runUntilDone(admin.transferLeadership(3, TIMEOUT));
    fleet.runInterval(1);
    return admin;
  }

  private void partitionLeaderFromVoters() {
    fleet.network.blockLinks(
        List.of(fleet.getNodeMachine(3)),
        List.of(fleet.getNodeMachine(1), fleet.getNodeMachine(2)),
        PARTITION_NANOS);
  }

  private void tryAddTwoLearners(AdminClient admin, int firstId, int secondId) throws IOException {
    fleet.scheduler.runUntilDone(startLearner(admin, firstId));
    fleet.scheduler.runUntilDone(admin.waitUntilReady(TIMEOUT));
    assertFails(startLearner(admin, secondId), ErrorCode.PRECONDITION_FAILED);
  }

  private CompletableFuture<?> startLearner(AdminClient admin, int nodeId) throws IOException {
    Endpoint endpoint = fleet.addEmptyNode(nodeId);
    fleet.startNode(nodeId);
    return admin.addMember(new Member(nodeId, endpoint, false), TIMEOUT);
  }

  private void assertFails(CompletableFuture<?> operation, ErrorCode expectedCode) {
    Throwable failure = fleet.scheduler.runUntilDone(operation.handle((_, error) -> error));
    assertThat(failure)
        .rootCause()
        .isInstanceOfSatisfying(
            RevmirrorException.class, e -> assertThat(e.getCode()).isEqualTo(expectedCode));
  }

  private AdminClient startFleet(int nodeCount) throws IOException {
    fleet = new SimulatedFleet(1, nodeCount, 0, ROUND_TRIP_NANOS);
    return connectAdmin("admin");
  }

  private AdminClient connectAdmin(String host) {
    Machine machine = new Machine(host, fleet.scheduler, fleet.network);
    return new DefaultAdminClient(fleet.getEndpoints(), machine.startProcess());
  }

  private static StoreNode startNode(int nodeId, Map<Integer, Endpoint> members, Machine machine)
      throws IOException {
    NodeConfig config = NodeConfig.createDefault(nodeId, members, DATA_DIRECTORY);
    return StoreNode.start(config.withClientLoopCount(2), machine.startProcess());
  }
}
