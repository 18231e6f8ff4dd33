package io.revmirror.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.client.Mirror;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.StoreClient;
import io.revmirror.client.admin.AdminClient;
import io.revmirror.client.admin.NodeReport;
import io.revmirror.client.internal.admin.DefaultAdminClient;
import io.revmirror.engine.ExpectedFailure;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.cluster.Member;
import io.revmirror.protocol.snapshot.ChunkRequest;
import io.revmirror.protocol.snapshot.ManifestRequest;
import io.revmirror.server.NodeConfig;
import io.revmirror.server.StoreNode;
import io.revmirror.server.service.StoreService;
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
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Administrative operations under faults, in simulated time. */
class AdminOperationsTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final long FAULT_NANOS = SECONDS.toNanos(600);

  private final SimulatedFleet fleet;
  private final SimulatedProcess adminProcess;
  private final AdminClient admin;

  AdminOperationsTest() throws IOException {
    fleet = new SimulatedFleet(1, 5, 0, MILLISECONDS.toNanos(2));
    adminProcess = new Machine("admin", fleet.scheduler, fleet.network).startProcess();
    admin = new DefaultAdminClient(fleet.getEndpoints(), adminProcess);
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 7, 8, 9})
  void verifyOutlastsLostConnections(int delayMillis) {
    CompletableFuture<?> verification = admin.verify(TIMEOUT);
    resetAdminConnectionsAfter(delayMillis);
    waitForResult(verification);
  }

  @Test
  void identityChangesSucceedWhileANodeIsSilent() {
    fleet.getNodeMachine(fleet.getFollowerIds().getFirst()).getProcess().pauseFor(FAULT_NANOS);
    waitForResult(admin.revokeIdentity("app", TIMEOUT));
    waitForResult(admin.reinstateIdentity("app", TIMEOUT));
  }

  @Test
  void followerWhoseDiskHasStalledHasNotCaughtUp() {
    List<Integer> followerIds = fleet.getFollowerIds();
    fleet.getNodeMachine(followerIds.get(0)).getProcess().setPoolPaused("log-writer", true);
    waitForResult(admin.revokeIdentity("app", TIMEOUT));
    assertFails(admin.waitUntilReady(TIMEOUT), ErrorCode.NOT_READY);

    fleet.getNodeMachine(followerIds.get(1)).killProcess();
    assertFails(admin.waitUntilSafeToStop(followerIds.get(2), TIMEOUT), ErrorCode.NOT_READY);
    assertFails(admin.removeMember(followerIds.get(2), TIMEOUT), ErrorCode.NOT_READY);
    waitForResult(admin.waitUntilSafeToStop(followerIds.get(0), TIMEOUT));

    fleet.getNodeMachine(followerIds.get(0)).getProcess().setPoolPaused("log-writer", false);
    waitForResult(admin.waitUntilSafeToStop(followerIds.get(2), TIMEOUT));
  }

  @Test
  void nodeStopsWhileAStatusRequestWaitsForItsDisk() {
    int nodeId = fleet.getFollowerIds().getFirst();
    SimulatedProcess stalledProcess = fleet.getNodeMachine(nodeId).getProcess();
    stalledProcess.setPoolPaused("log-writer", true);
    var status = admin.getStatus();
    fleet.scheduler.runForMillis(500);

    var termination = fleet.getNode(nodeId).closeAsync();
    fleet.runInterval(1);
    stalledProcess.setPoolPaused("log-writer", false);
    fleet.runInterval(1);

    assertThat(termination).isCompleted();
    assertThat(waitForResult(status).nodes()).hasSize(5);
  }

  @Test
  void checksNoticeADiskThatStallsAfterItsLastWrite() {
    List<Integer> followerIds = fleet.getFollowerIds();
    SimulatedProcess stalledProcess = fleet.getNodeMachine(followerIds.get(0)).getProcess();
    waitForResult(admin.waitUntilReady(TIMEOUT));
    fleet.runInterval(1);
    stalledProcess.setPoolPaused("log-writer", true);
    assertFails(admin.waitUntilReady(TIMEOUT), ErrorCode.NOT_READY);

    fleet.getNodeMachine(followerIds.get(1)).killProcess();
    assertFails(admin.waitUntilSafeToStop(followerIds.get(2), TIMEOUT), ErrorCode.NOT_READY);
    assertFails(admin.removeMember(followerIds.get(2), TIMEOUT), ErrorCode.NOT_READY);
    waitForResult(admin.waitUntilSafeToStop(followerIds.get(0), TIMEOUT));

    stalledProcess.setPoolPaused("log-writer", false);
    waitForResult(admin.waitUntilSafeToStop(followerIds.get(2), TIMEOUT));
  }

  @Test
  void concurrentChecksAllowNoLossOfTheMajority() {
    List<Integer> followerIds = fleet.getFollowerIds();
    fleet.getNodeMachine(followerIds.get(0)).killProcess();

    List<CompletableFuture<?>> checks =
        List.of(
            admin.waitUntilSafeToStop(followerIds.get(1), TIMEOUT),
            admin.waitUntilSafeToStop(followerIds.get(2), TIMEOUT));
    checks.forEach(check -> waitForResult(check.handle((_, _) -> true)));

    // A known issue: journal/bug-chart-stops-second-pod.md.
    ExpectedFailure.assertFails(
        "a check has failed",
        () ->
            assertThat(checks)
                .as("a check has failed")
                .anyMatch(CompletableFuture::isCompletedExceptionally));
  }

  /** {@code /readyz} fails with the problem of that poll. */
  @Test
  void someNodeIsReadyWhileAllDisksAreFull() {
    waitForResult(admin.waitUntilReady(TIMEOUT));
    List<StoreService> nodes = new ArrayList<>();
    for (int nodeId = 1; nodeId <= 5; nodeId++) {
      fleet.getNodeMachine(nodeId).getDisk().setCapacityBytes(0);
      nodes.add(waitForResult(fleet.getNode(nodeId).getService()));
    }
    for (int pollCount = 0; pollCount < 3; pollCount++) {
      nodes.forEach(StoreService::pollDisk);
      fleet.runInterval(1);
    }
    nodes.forEach(node -> waitForResult(node.openLinearizableView()).close());

    // A known issue: journal/bug-readiness-probe-ignores-stalled-disk.md.
    ExpectedFailure.assertFails(
        "a test write", () -> assertThat(nodes).map(StoreService::pollDisk).contains(""));
  }

  @Test
  void replacementOfAStoppedLearnerCanBeRepeatedAfterATimeout() throws IOException {
    waitForResult(admin.addMember(new Member(6, fleet.addEmptyNode(6), false), TIMEOUT));
    Member newMember = new Member(7, fleet.addEmptyNode(7), true);
    assertFails(admin.replaceMember(5, newMember, TIMEOUT), ErrorCode.PRECONDITION_FAILED);
    assertFails(admin.replaceMember(6, newMember, TIMEOUT), ErrorCode.NOT_READY);

    fleet.startNode(7);
    waitForResult(admin.replaceMember(6, newMember, TIMEOUT));

    assertThat(waitForResult(admin.getStatus()).nodes())
        .extracting(NodeReport::id)
        .containsExactly(1, 2, 3, 4, 5, 7);
  }

  @Test
  void checksThroughARemovedNodeCoverTheCurrentMembers() throws IOException {
    NodeReport leader = waitForResult(admin.waitForLeader(TIMEOUT));
    waitForResult(admin.removeMember(leader.id(), TIMEOUT));
    Endpoint endpoint = fleet.addEmptyNode(6);
    fleet.startNode(6);
    waitForResult(admin.addMember(new Member(6, endpoint, true), TIMEOUT));
    fleet.getNodeMachine(6).killProcess();

    AdminClient outdated = new DefaultAdminClient(List.of(leader.endpoint()), adminProcess);
    assertThat(waitForResult(outdated.getStatus()).nodes()).extracting(NodeReport::id).contains(6);
    assertFails(outdated.waitUntilReady(TIMEOUT), ErrorCode.NOT_READY);
  }

  @Test
  void additionsThatTimeOutDoNotPreventAnElection() {
    assertFails(
        admin.addMember(new Member(6, fleet.addEmptyNode(6), true), TIMEOUT), ErrorCode.NOT_READY);
    assertFails(
        admin.addMember(new Member(7, fleet.addEmptyNode(7), true), TIMEOUT),
        ErrorCode.PRECONDITION_FAILED);
    fleet.getNodeMachine(fleet.getFollowerIds().getFirst()).killProcess();
    int leaderId = waitForResult(admin.waitForLeader(TIMEOUT)).id();
    waitForResult(admin.waitUntilSafeToStop(leaderId, TIMEOUT));
    fleet.getNodeMachine(leaderId).killProcess();

    waitForResult(admin.waitForLeader(TIMEOUT));
  }

  @Test
  void safeToStopCountsAStoppedNodeThatOnlyAConfigurationLists() throws IOException {
    List<Integer> followerIds = fleet.getFollowerIds();
    fleet.addEmptyNode(6);
    followerIds.subList(0, 2).forEach(id -> fleet.getNodeMachine(id).killProcess());
    fleet.startNode(followerIds.getFirst());
    int leaderId = waitForResult(admin.waitForLeader(TIMEOUT)).id();

    assertFails(admin.waitUntilSafeToStop(leaderId, TIMEOUT), ErrorCode.NOT_READY);
    fleet.startNode(6);
    waitForResult(admin.waitUntilSafeToStop(leaderId, TIMEOUT));
    fleet.getNodeMachine(leaderId).killProcess();
    waitForResult(admin.waitForLeader(TIMEOUT));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void checksRefuseALeaderWhoseFollowersArePartitioned(boolean isOneWay) {
    int leaderId = waitForResult(admin.waitForLeader(TIMEOUT)).id();
    List<Integer> followerIds = fleet.getFollowerIds();
    blockLinks(followerIds.subList(0, 2), followerIds.subList(2, 4));
    if (!isOneWay) {
      blockLinks(followerIds.subList(2, 4), followerIds.subList(0, 2));
    }

    assertRefusedForMissingLink(leaderId);
    waitForResult(admin.waitUntilSafeToStop(followerIds.getFirst(), Duration.ZERO));
    waitForResult(admin.removeMember(followerIds.getFirst(), TIMEOUT));
    waitForResult(admin.removeMember(followerIds.getLast(), TIMEOUT));

    assertRefusedForMissingLink(leaderId);
    waitForResult(admin.waitUntilSafeToStop(followerIds.get(1), Duration.ZERO));
  }

  @Test
  void safeToStopRefusesAMovedLeaderWhoseFollowersArePartitioned() throws IOException {
    AdminClient movedAdmin = moveAllNodes();
    waitForResult(movedAdmin.transferLeadership(5, TIMEOUT));
    blockLinks(fleet.getFollowerIds(), fleet.getFollowerIds());

    assertFails(movedAdmin.waitUntilSafeToStop(5, Duration.ZERO), ErrorCode.NOT_READY);
    assertFails(movedAdmin.waitUntilSafeToStop(5, TIMEOUT), ErrorCode.NOT_READY);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void downloadLeavesFollowersWhoseDisksHang(int hangingCount) throws IOException {
    waitForResult(admin.transferLeadership(5, TIMEOUT));
    fillLogSegments();
    waitForResult(admin.compact(TIMEOUT));
    for (int nodeId = 1; nodeId <= hangingCount; nodeId++) {
      fleet.getNodeMachine(nodeId).getProcess().stallWorkersFor(FAULT_NANOS);
    }

    Mirror mirror = fleet.configureBuilder(Mirror.builder(), adminProcess).start();

    waitUntilLoaded(mirror);
  }

  @Test
  void downloadOutlastsAPauseOfAllDisks() {
    fillLogSegments();
    waitForResult(admin.compact(TIMEOUT));
    for (int nodeId = 1; nodeId <= 5; nodeId++) {
      fleet.getNodeMachine(nodeId).getProcess().stallWorkersFor(SECONDS.toNanos(150));
    }
    Mirror mirror = fleet.configureBuilder(Mirror.builder(), adminProcess).start();
    fleet.runInterval(2);
    List<Message> laterMessages = new ArrayList<>();
    adminProcess.setSendInterceptor(
        message -> {
          laterMessages.add(message);
          return message;
        });

    waitUntilLoaded(mirror);

    assertThat(laterMessages)
        .hasAtLeastOneElementOfType(ChunkRequest.class)
        .doesNotHaveAnyElementsOfTypes(ManifestRequest.class);
  }

  @Test
  void runningClientFollowsMovedNodes() throws IOException {
    StoreClient client = fleet.configureBuilder(StoreClient.builder(), adminProcess).connect();
    fleet.runInterval(1);

    for (int nodeId = 1; nodeId <= 5; nodeId++) {
      fleet.moveNode(nodeId);
      fleet.runInterval(10); // The link to the former host becomes silent.
    }

    putRow(client);
  }

  @Test
  void runningClientKeepsAMovedNodeAfterItsFormerHostHasRun() throws IOException {
    StoreClient client = fleet.configureBuilder(StoreClient.builder(), adminProcess).connect();
    fleet.runInterval(1);
    Machine formerHost = fleet.getNodeMachine(5);
    fleet.moveNode(5);
    fleet.runInterval(10);
    waitForResult(
        new DefaultAdminClient(fleet.getEndpoints(), adminProcess).transferLeadership(5, TIMEOUT));

    StoreNode.start(fleet.createConfig(5), formerHost.startProcess());
    fleet.runInterval(10);
    formerHost.killProcess();
    fleet.runInterval(1);

    putRow(client);
  }

  @Test
  void restartedNodeFollowsAPeerThatMovedWhileItWasDown() throws IOException {
    for (int nodeId = 1; nodeId <= 5; nodeId++) {
      fleet.getNodeMachine(nodeId).killProcess();
    }
    for (int nodeId = 1; nodeId <= 4; nodeId++) {
      fleet.startNode(nodeId);
    }
    fleet.moveNode(5);
    AdminClient movedAdmin = new DefaultAdminClient(fleet.getEndpoints(), adminProcess);
    waitForResult(movedAdmin.waitUntilReady(TIMEOUT));

    waitForResult(admin.waitUntilReady(TIMEOUT));
  }

  @Test
  void nodesFollowAMoveThatTheFormerHostHadAnnounced() throws IOException {
    restartWithMovedEndpoint();
    fleet.moveNode(5);
    fleet.runInterval(70);

    waitForResult(admin.waitUntilReady(TIMEOUT));
  }

  @Test
  void runningClientFollowsAMoveThatTheFormerHostHadAnnounced() throws IOException {
    StoreClient client = fleet.configureBuilder(StoreClient.builder(), adminProcess).connect();
    fleet.runInterval(1);
    restartWithMovedEndpoint();
    fleet.moveNode(5);
    fleet.runInterval(10);
    waitForResult(
        new DefaultAdminClient(fleet.getEndpoints(), adminProcess).transferLeadership(5, TIMEOUT));

    putRow(client);
  }

  /** Restarts node 5 on its present host, with the {@code members} of its later move. */
  private void restartWithMovedEndpoint() throws IOException {
    Machine formerHost = fleet.getNodeMachine(5);
    formerHost.killProcess();
    NodeConfig config = fleet.createConfig(5);
    Map<Integer, Endpoint> members = new TreeMap<>(config.members());
    members.put(5, new Endpoint("moved5", Endpoint.DEFAULT_PORT));
    StoreNode.start(
        NodeConfig.createDefault(5, members, Path.of("/data"))
            .withListenEndpoint(config.listenEndpoint()),
        formerHost.startProcess());
    fleet.runInterval(2);
  }

  @Test
  void nodesFollowAMoveThatWasAnnouncedBeforeTheirStart() throws IOException {
    restartWithMovedEndpoint();
    for (int nodeId = 1; nodeId <= 4; nodeId++) {
      fleet.getNodeMachine(nodeId).killProcess();
      fleet.startNode(nodeId);
    }
    fleet.runInterval(2);
    fleet.moveNode(5);
    fleet.runInterval(10);

    waitForResult(admin.waitUntilReady(TIMEOUT));
  }

  @Test
  void clientFollowsAMoveThatWasAnnouncedBeforeItsStart() throws IOException {
    restartWithMovedEndpoint();
    StoreClient client = fleet.configureBuilder(StoreClient.builder(), adminProcess).connect();
    fleet.runInterval(1);
    fleet.moveNode(5);
    fleet.runInterval(10);
    waitForResult(
        new DefaultAdminClient(fleet.getEndpoints(), adminProcess).transferLeadership(5, TIMEOUT));

    putRow(client);
  }

  @Test
  void nodeThatHasNotRestartedDownloadsASnapshotFromMovedNodes() throws IOException {
    AdminClient movedAdmin = moveAllNodes();
    waitForResult(movedAdmin.transferLeadership(5, TIMEOUT));
    fleet.network.blockLinks(
        fleet.network.getMachines(), List.of(fleet.getNodeMachine(1)), SECONDS.toNanos(120));
    fillLogSegments();
    fleet.runInterval(60);
    var _ = movedAdmin.compact(TIMEOUT);
    fleet.runInterval(60);

    waitForResult(movedAdmin.waitUntilReady(TIMEOUT));
  }

  @Test
  void checksRefuseALeaderWhoseOnlySuccessorMayHaveAShorterLog() {
    int leaderId = waitForResult(admin.waitForLeader(TIMEOUT)).id();
    int successorId = fleet.getFollowerIds().getFirst();
    List<Integer> otherIds = fleet.getFollowerIds().subList(1, 4);
    blockLinks(otherIds, otherIds);

    assertRefusedForMissingLink(leaderId);

    waitForResult(admin.transferLeadership(successorId, TIMEOUT));
    waitForResult(admin.waitUntilSafeToStop(leaderId, Duration.ZERO));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void checksApproveALeaderIfAConnectedMajorityRemains(boolean isRemoved) {
    int leaderId = waitForResult(admin.waitForLeader(TIMEOUT)).id();
    List<Integer> followerIds = fleet.getFollowerIds();
    blockLinks(followerIds.subList(0, 1), followerIds.subList(1, 4));

    waitForResult(
        isRemoved
            ? admin.removeMember(leaderId, TIMEOUT)
            : admin.waitUntilSafeToStop(leaderId, Duration.ZERO));
    fleet.getNodeMachine(leaderId).killProcess();

    waitForResult(admin.revokeIdentity("app", TIMEOUT));
  }

  @Test
  void checksDoNotCountLinksToAFollowerWhoseDiskHasStalled() {
    int leaderId = waitForResult(admin.waitForLeader(TIMEOUT)).id();
    List<Integer> followerIds = fleet.getFollowerIds();
    blockLinks(followerIds.subList(0, 1), followerIds.subList(1, 4));
    fleet.getNodeMachine(followerIds.getLast()).getProcess().setPoolPaused("log-writer", true);

    assertRefusedForMissingLink(leaderId);
  }

  @Test
  void safeToStopApprovesTheLeaderRightAfterFollowersStart() throws IOException {
    int leaderId = waitForResult(admin.waitForLeader(TIMEOUT)).id();
    List<Integer> restartedIds = fleet.getFollowerIds().subList(0, 2);
    restartedIds.forEach(id -> fleet.getNodeMachine(id).killProcess());
    fleet.runInterval(5);
    // The first dials are slow, so that both ends of each link have samples of a missing link.
    List<Machine> machines = fleet.getFollowerIds().stream().map(fleet::getNodeMachine).toList();
    fleet.network.blockLinks(machines, machines, MILLISECONDS.toNanos(300));
    for (int nodeId : restartedIds) {
      fleet.startNode(nodeId);
    }
    fleet.scheduler.runForMillis(300);
    waitForResult(admin.waitUntilReady(TIMEOUT));

    waitForResult(admin.waitUntilSafeToStop(leaderId, Duration.ZERO));
  }

  @Test
  void removalOfAHealthyVoterCountsStoppedNodesThatOnlyAConfigurationLists() throws IOException {
    List<Integer> followerIds = fleet.getFollowerIds();
    List.of(6, 7).forEach(fleet::addEmptyNode);
    followerIds.subList(0, 2).forEach(id -> fleet.getNodeMachine(id).killProcess());
    fleet.startNode(followerIds.getFirst());

    assertFails(admin.removeMember(followerIds.getLast(), TIMEOUT), ErrorCode.NOT_READY);
    waitForResult(admin.removeMember(followerIds.get(1), TIMEOUT));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void checksApproveAMovedLeaderThatNoFollowerCanDial(boolean isRemoved) throws IOException {
    AdminClient movedAdmin = moveAllNodes();
    for (int nodeId = 1; nodeId < 5; nodeId++) {
      waitForResult(movedAdmin.transferLeadership(nodeId, TIMEOUT));
      waitForResult(movedAdmin.waitUntilSafeToStop(nodeId, Duration.ZERO));
    }
    waitForResult(movedAdmin.transferLeadership(5, TIMEOUT));

    waitForResult(
        isRemoved
            ? movedAdmin.removeMember(5, TIMEOUT)
            : movedAdmin.waitUntilSafeToStop(5, Duration.ZERO));
    fleet.getNodeMachine(5).killProcess();

    waitForResult(movedAdmin.revokeIdentity("app", TIMEOUT));
  }

  @Test
  void checksOfAFollowerDoNotCountSlowLinksOfTheLeader() {
    List<Integer> followerIds = fleet.getFollowerIds();
    List<Machine> slowMachines = followerIds.stream().limit(2).map(fleet::getNodeMachine).toList();
    Machine leader = fleet.getNodeMachine(waitForResult(admin.waitForLeader(TIMEOUT)).id());
    fleet.network.addFixedDelay(
        List.of(leader), slowMachines, MILLISECONDS.toNanos(500), FAULT_NANOS);
    fleet.runInterval(3);

    assertRefusedForMissingLink(followerIds.getLast());
    waitForResult(admin.removeMember(followerIds.getFirst(), TIMEOUT));
  }

  @Test
  void safeToStopApprovesAFollowerRightAfterOtherFollowersStart() throws IOException {
    List<Integer> followerIds = fleet.getFollowerIds();
    followerIds.subList(0, 2).forEach(id -> fleet.getNodeMachine(id).killProcess());
    fleet.runInterval(5);
    for (int nodeId : followerIds.subList(0, 2)) {
      fleet.startNode(nodeId);
    }
    waitForResult(admin.waitUntilReady(TIMEOUT));

    waitForResult(admin.waitUntilSafeToStop(followerIds.getLast(), Duration.ZERO));
  }

  @Test
  void safeToStopCountsAStoppedNodeThatOnlyARunningNonMemberLists() throws IOException {
    List<Integer> followerIds = fleet.getFollowerIds();
    fleet.addEmptyNode(6);
    followerIds.subList(0, 2).forEach(id -> fleet.getNodeMachine(id).killProcess());
    fleet.startNode(followerIds.getFirst());
    fleet.addEmptyNode(7);
    fleet.startNode(6);
    int leaderId = waitForResult(admin.waitForLeader(TIMEOUT)).id();

    assertFails(admin.waitUntilSafeToStop(leaderId, TIMEOUT), ErrorCode.NOT_READY);
    fleet.startNode(7);
    waitForResult(admin.waitUntilSafeToStop(leaderId, TIMEOUT));
    fleet.getNodeMachine(leaderId).killProcess();
    waitForResult(admin.waitForLeader(TIMEOUT));
  }

  /** Drops the packets of one direction, and runs until the nodes have reported that. */
  private void blockLinks(List<Integer> sourceIds, List<Integer> targetIds) {
    fleet.network.blockLinks(
        sourceIds.stream().map(fleet::getNodeMachine).toList(),
        targetIds.stream().map(fleet::getNodeMachine).toList(),
        FAULT_NANOS);
    fleet.runInterval(1);
  }

  private void assertRefusedForMissingLink(int nodeId) {
    CompletableFuture<?> check = admin.waitUntilSafeToStop(nodeId, TIMEOUT);
    assertFails(check, ErrorCode.NOT_READY);
    assertThat(check.exceptionNow()).hasMessageContaining("reports no working link");
    CompletableFuture<?> removal = admin.removeMember(nodeId, TIMEOUT);
    assertFails(removal, ErrorCode.NOT_READY);
    assertThat(removal.exceptionNow()).hasMessageContaining("reports no working link");
  }

  /** Cuts the power of all nodes, and starts {@code nodeIds} and the other machines. */
  private AdminClient moveAllNodes() throws IOException {
    AdminClient movedAdmin = admin;
    for (int nodeId = 1; nodeId <= 5; nodeId++) {
      fleet.moveNode(nodeId);
      movedAdmin = new DefaultAdminClient(fleet.getEndpoints(), adminProcess);
      waitForResult(movedAdmin.waitUntilReady(TIMEOUT));
    }
    return movedAdmin;
  }

  private void waitUntilLoaded(Mirror mirror) {
    waitForResult(
        CompletableFuture.runAsync(
            () -> mirror.waitUntilReady(Duration.ofMinutes(5)),
            task -> ApplicationThread.start(adminProcess, task)));
  }

  private void putRow(StoreClient client) {
    waitForResult(
        CompletableFuture.runAsync(
            () -> client.put(new byte[1], new byte[1]),
            task -> ApplicationThread.start(adminProcess, task)));
  }

  private void fillLogSegments() {
    CompletableFuture<Void> writes =
        CompletableFuture.runAsync(
            () -> {
              try (StoreClient client =
                  fleet.configureBuilder(StoreClient.builder(), adminProcess).connect()) {
                for (int index = 0; index < 10; index++) {
                  client.put(new byte[1], new byte[100_000]);
                }
              }
            },
            task -> ApplicationThread.start(adminProcess, task));
    waitForResult(writes);
  }

  /** Each call of {@code resetConnections} resets a random half. */
  private void resetAdminConnectionsAfter(int delayMillis) {
    fleet.scheduler.runFor(MILLISECONDS.toNanos(delayMillis));
    for (int count = 0; count < 20; count++) {
      fleet.network.resetConnections(adminProcess);
    }
  }

  private <T> T waitForResult(CompletableFuture<T> call) {
    assertThat(fleet.scheduler.runUntil(call::isDone, FAULT_NANOS)).isTrue();
    return call.join();
  }

  private void assertFails(CompletableFuture<?> call, ErrorCode expectedCode) {
    assertThat(fleet.scheduler.runUntil(call::isDone, FAULT_NANOS)).isTrue();
    assertThat(call).isCompletedExceptionally();
    assertThat(((RevmirrorException) call.exceptionNow()).getCode()).isEqualTo(expectedCode);
  }
}
