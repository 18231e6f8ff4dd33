package io.revmirror.systemtests.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.client.CommitResult;
import io.revmirror.client.Mirror;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.StoreClient;
import io.revmirror.client.admin.AdminClient;
import io.revmirror.client.admin.RecoveryOptions;
import io.revmirror.client.admin.RecoveryReport;
import io.revmirror.client.internal.admin.DefaultAdminClient;
import io.revmirror.engine.disk.SimulatedDisk;
import io.revmirror.protocol.Success;
import io.revmirror.protocol.admin.NodeStatus;
import io.revmirror.protocol.admin.RecoverRequest;
import io.revmirror.protocol.admin.RecoveryPlan;
import io.revmirror.protocol.cluster.Member;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.server.StoreNode;
import io.revmirror.server.service.StoreService;
import io.revmirror.server.storage.StorageConfig;
import io.revmirror.testkit.ApplicationThread;
import io.revmirror.testkit.Machine;
import io.revmirror.testkit.SimulatedProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The steps of {@code recover} on five nodes, under faults and in simulated time. */
class RecoverCommandTest extends RecoveryFixture {
  private static final List<Integer> REMAINING_IDS = List.of(1, 2, 3, 4);
  private static final List<Integer> ABSENT_IDS = List.of(5);

  private final UUID firstClusterId;
  private final List<CommitResult<?>> commits = new ArrayList<>();

  /** The clusters in which a node has accepted commits. */
  private final Set<UUID> ledClusterIds = new HashSet<>();

  private int readerCount;

  RecoverCommandTest() throws IOException {
    super(5);
    firstClusterId = getStatus(1).clusterId();
    StoreClient writer = connectClient();
    putValue(writer, "first");
    waitForResult(admin.compact(TIMEOUT));
    // Enough commits that the session has dropped the outcomes of the first ones.
    for (int index = 0; index < 100; index++) {
      String key = "row/" + index;
      commits.add(runTask(() -> writer.put(ROWS, key, "saved")));
    }
    fleet.runInterval(2);
    commits.add(runTask(() -> writer.put(ROWS, "key", "saved")));
    runTask(
        () -> {
          writer.close();
          return null;
        });
  }

  @Test
  void powerLossWithoutOneMachineKeepsRowsIdsAndRevocations() throws IOException {
    waitForResult(admin.revokeIdentity("stolen", TIMEOUT));
    rebootOnly(REMAINING_IDS);

    RecoveryPlan plan = recoverWithout(ABSENT_IDS).plan();

    assertThat(plan.previousClusterId()).isEqualTo(firstClusterId);
    assertThat(plan.hasIntactMajority()).isTrue();
    assertThat(plan.retiredIds()).isEmpty();
    assertRecovered(plan.clusterId(), REMAINING_IDS);
    assertThat(getStatus(1).revokedNames()).containsExactly("stolen");
    StoreClient client = connectClient();
    for (CommitResult<?> commit : commits) {
      assertThat(runTask(() -> client.resolveCommit(commit.transactionId())).revision())
          .isEqualTo(commit.revision());
    }
  }

  @Test
  void previewListsTheTailAndChangesNothing() throws IOException {
    nodeIds.forEach(id -> fleet.getNodeMachine(id).killProcess());
    startNodes(List.of(1, 2));
    List<Integer> absentIds = List.of(3, 4, 5);

    RecoveryReport preview =
        waitForResult(admin.previewRecovery(RecoveryOptions.ofAbsentIds(absentIds)));

    assertThat(preview.tailKeys()).containsExactly("key".getBytes(UTF_8));
    assertThat(preview.plan().hasIntactMajority()).isFalse();
    startNodes(absentIds);
    assertRecovered(firstClusterId, nodeIds);
  }

  @Test
  void minorityRecoversWithoutReplacements() throws IOException {
    rebootOnly(List.of(2));

    UUID clusterId = waitForResult(startRecovery(admin, List.of(1, 3, 4, 5))).plan().clusterId();

    assertThat(getStatus(2).clusterId()).isEqualTo(clusterId);
    assertThat(getStatus(2).topology().members()).map(Member::id).containsExactly(2);
    StoreClient client =
        runTask(
            () ->
                fleet
                    .configureBuilder(StoreClient.builder(), process)
                    .endpoints(List.of(fleet.getEndpoints().get(1)))
                    .connect());
    assertThat(readValue(client)).contains("saved");
  }

  @Test
  void refusalsChangeNothing() throws IOException {
    assertRecoveryRefused(List.of(), "is the leader of cluster " + firstClusterId);
    rebootOnly(List.of(1, 2, 3));
    assertRecoveryRefused(List.of(3, 4, 5), "the absent node 3 is running");
    assertRecoveryRefused(List.of(4, 5, 6), "the absent node 6 is not a member");
    assertRecoveryRefused(ABSENT_IDS, "add 4 to --absent");

    // A run that has ended has no later effect.
    startNodes(List.of(4));
    fleet.runInterval(10);
    assertThat(REMAINING_IDS).noneMatch(id -> fleet.getNode(id).isLeader());
    startNodes(ABSENT_IDS);
    assertRecovered(firstClusterId, nodeIds);
  }

  @Test
  void nodeThatReachesAnAbsentNodeRefuses() throws IOException {
    wipeDisk(3);
    wipeDisk(4);
    wipeDisk(5);
    rebootOnly(nodeIds);
    Machine adminMachine = new Machine("admin", fleet.scheduler, fleet.network);
    fleet.network.blockLinks(
        List.of(adminMachine), List.of(fleet.getNodeMachine(5)), SECONDS.toNanos(1000));
    AdminClient client = new DefaultAdminClient(fleet.getEndpoints(), adminMachine.startProcess());

    assertThatThrownBy(() -> waitForResult(startRecovery(client, ABSENT_IDS)))
        .hasMessageContaining("is connected to the absent nodes [5]");
    assertThat(nodeIds).allMatch(id -> getStatus(id).clusterId().equals(firstClusterId));
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 8, 12, 16, 20, 100, 500})
  void runOutlastsLostConnections(int delayMillis) throws IOException {
    rebootOnly(List.of(1, 2, 3));
    CompletableFuture<RecoveryReport> recovery = startRecovery(admin, List.of(4, 5));
    fleet.scheduler.runForMillis(delayMillis);
    IntStream.range(0, 10).forEach(_ -> fleet.network.resetConnections(process));

    assertRecovered(waitForResult(recovery).plan().clusterId(), List.of(1, 2, 3));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3, 6, 10, 15, 30, 60, 100, 200})
  void concurrentRunsFoundOneCluster(int delayMillis) throws IOException {
    rebootOnly(REMAINING_IDS);
    CompletableFuture<RecoveryReport> first = startRecovery(admin, ABSENT_IDS);
    fleet.scheduler.runForMillis(delayMillis);
    Machine machine = new Machine("admin", fleet.scheduler, fleet.network);
    CompletableFuture<RecoveryReport> second =
        startRecovery(
            new DefaultAdminClient(fleet.getEndpoints(), machine.startProcess()), ABSENT_IDS);

    runUntilEnded(first);
    runUntilEnded(second);

    UUID clusterId = first.join().plan().clusterId();
    assertSucceededOrNeedless(second, clusterId);
    assertThat(ledClusterIds).containsExactly(clusterId);
    assertRecovered(clusterId, REMAINING_IDS);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void runIsRepeatedAfterItWasKilled(int sentRequestCount) throws IOException {
    rebootOnly(REMAINING_IDS);
    killRunAfter(sentRequestCount);
    fleet.runInterval(sentRequestCount % 2);

    repeatUntilRecovered(ABSENT_IDS, REMAINING_IDS);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void runIsRepeatedWithoutANodeThatWasLostMeanwhile(int lostId) throws IOException {
    rebootOnly(REMAINING_IDS);
    killRunAfter(3);
    fleet.runInterval(1);
    fleet.getNodeMachine(lostId).losePower();

    repeatUntilRecovered(
        List.of(lostId, 5), REMAINING_IDS.stream().filter(id -> id != lostId).toList());
  }

  /** The nodes that lack the founding entries would otherwise elect a log without the skip. */
  @Test
  void noLeaderIsElectedIfTheSourceLosesItsDiskBeforeTheFirstElection() throws IOException {
    List.of(3, 4, 5).forEach(this::wipeDisk);
    rebootOnly(nodeIds);
    CompletableFuture<Boolean> sourceRestart = fleet.getNode(1).getRestart();
    Machine machine = new Machine("admin", fleet.scheduler, fleet.network);
    var _ =
        startRecovery(
            new DefaultAdminClient(fleet.getEndpoints(), machine.startProcess()), List.of());
    waitForResult(sourceRestart);
    machine.killProcess();
    wipeDisk(1);
    startNodes(List.of(1));
    fleet.runInterval(10);

    assertThat(nodeIds).noneMatch(id -> fleet.getNode(id).isLeader());
    assertThat(nodeIds).map(id -> getStatus(id).clusterId()).doesNotContain(firstClusterId);
    RecoveryPlan plan = recoverWithout(List.of()).plan();
    assertThat(plan.previousClusterId()).isEqualTo(firstClusterId);
    assertThat(plan.hasIntactMajority()).isFalse();
    assertRecovered(plan.clusterId(), nodeIds);
  }

  static IntStream listCrashSeeds() {
    return IntStream.range(0, 48);
  }

  /** Node 4 has a log of an earlier term, so it retires its files. */
  @ParameterizedTest
  @MethodSource("listCrashSeeds")
  void runIsRepeatedAfterNodesLostPower(int seed) throws IOException {
    rebootWithOutdatedNode();
    CompletableFuture<RecoveryReport> recovery = startRecovery(admin, ABSENT_IDS);
    List<Integer> crashedIds = seed % 3 == 0 ? REMAINING_IDS : List.of(seed % 3 == 1 ? 1 : 4);
    // A node saves the plan, restarts 50 ms later, and then does the remaining steps.
    waitForResult(fleet.getNode(crashedIds.getFirst()).getRestart());
    fleet.scheduler.runFor(MICROSECONDS.toNanos(20L * seed * seed / 3));
    crashedIds.forEach(id -> fleet.getNodeMachine(id).losePower());
    for (int nodeId : crashedIds) {
      fleet.startNode(nodeId);
    }

    runUntilEnded(recovery);

    assertRecovered(recovery.join().plan().clusterId(), REMAINING_IDS);
    assertThat(ledClusterIds).hasSize(1);
  }

  @Test
  void retiredFilesAreADataDirectoryOfTheOldCluster() throws IOException {
    rebootWithOutdatedNode();
    NodeStatus before = getStatus(4);

    RecoveryPlan plan = recoverWithout(ABSENT_IDS).plan();

    assertThat(plan.retiredIds()).containsExactly(4);
    assertRecovered(plan.clusterId(), REMAINING_IDS);
    nodeIds.forEach(id -> fleet.getNodeMachine(id).losePower());
    var config = fleet.createConfig(4);
    Path retiredDirectory =
        config.storage().dataDirectory().resolve("retired-by-" + plan.clusterId());
    StoreNode node =
        StoreNode.start(
            config.withStorage(StorageConfig.createDefault(retiredDirectory)),
            fleet.getNodeMachine(4).startProcess());
    NodeStatus retired = waitForResult(node.getStatus());
    assertThat(retired.clusterId()).isEqualTo(firstClusterId);
    assertThat(retired.log()).isEqualTo(before.log());
  }

  /** Node 4 retires the last copy of the saved commits. Node 2 may have an old disk. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retiredLogIsUsedIfTheSourceIsLostBeforeItReplicates(boolean hasOldDisk) throws IOException {
    SimulatedDisk.Image oldDisk = fleet.getNodeMachine(2).getDisk().copyImage();
    putValuesInNewProcess("saved later", 1, /* compacts= */ false);
    rebootWithOutdatedNode();
    List.of(2, 3).forEach(this::wipeDisk);
    if (hasOldDisk) {
      fleet.getNodeMachine(2).getDisk().restoreImage(oldDisk);
    }
    startNodes(List.of(2, 3));
    killRunAfter(REMAINING_IDS.size());
    fleet.getNodeMachine(1).losePower();
    fleet.runInterval(3);
    Path retiredDirectory = Path.of("/data/retired-by-" + getStatus(4).clusterId());
    List<Integer> absentIds = List.of(1, 5);

    assertRecoveryRefused(absentIds, "node 4 in " + retiredDirectory + "; start each of these");

    fleet.getNodeMachine(4).killProcess();
    fleet.startNode(
        fleet.createConfig(4).withStorage(StorageConfig.createDefault(retiredDirectory)));
    assertThat(recoverWithout(absentIds).plan().sourceId()).isEqualTo(4);
    assertThat(readValue(connectClient())).contains("saved later");
  }

  @Test
  void nodesRestartWithTheConfiguredIdOfThePredecessor() throws IOException {
    rebootOnly(REMAINING_IDS);
    UUID clusterId = recoverWithout(ABSENT_IDS).plan().clusterId();

    wipeDisk(4);
    for (int round = 0; round < 2; round++) {
      for (int nodeId : REMAINING_IDS) {
        fleet.getNodeMachine(nodeId).killProcess();
        fleet.startNode(fleet.createConfig(nodeId).withClusterId(firstClusterId));
      }
      assertRecovered(clusterId, REMAINING_IDS);
    }
  }

  @Test
  void absentMajorityOfAnEarlierRecoveryOfTheSameDiskStops() throws IOException {
    SimulatedDisk.Image oldDisk = fleet.getNodeMachine(1).getDisk().copyImage();
    restartWithOldDisk(oldDisk, nodeIds);
    recoverWithout(List.of());
    nodeIds.forEach(id -> fleet.getNodeMachine(id).killProcess());
    restartWithOldDisk(oldDisk, List.of(1));
    List<Integer> absentIds = List.of(2, 3, 4, 5);
    UUID clusterId = waitForResult(startRecovery(admin, absentIds)).plan().clusterId();

    for (int nodeId : absentIds) {
      fleet.startNode(nodeId);
      CompletableFuture<?> termination = fleet.getNode(nodeId).getTermination();
      assertThat(fleet.scheduler.runUntil(termination::isDone, SECONDS.toNanos(5))).isTrue();
      assertThatThrownBy(termination::join)
          .hasMessageContaining("was recovered as " + clusterId + " without node " + nodeId);
      fleet.getNodeMachine(nodeId).killProcess();
    }
  }

  @Test
  void nodeOfAnEarlierRecoveryStopsNoLaterOne() throws IOException {
    nodeIds.forEach(id -> fleet.getNodeMachine(id).killProcess());
    SimulatedDisk.Image oldDisk = fleet.getNodeMachine(1).getDisk().copyImage();
    startNodes(List.of(1));
    waitForResult(startRecovery(admin, List.of(2, 3, 4, 5)));
    fleet.getNodeMachine(1).killProcess();
    SimulatedDisk.Image recoveredDisk = fleet.getNodeMachine(1).getDisk().copyImage();
    restartWithOldDisk(oldDisk, nodeIds);
    recoverWithout(List.of());

    restartWithOldDisk(recoveredDisk, List.of(1));

    assertThat(fleet.getNode(1).isLeader()).isTrue();
    assertThat(List.of(2, 3, 4, 5)).allMatch(id -> fleet.getNode(id).isReady());
  }

  @Test
  void nodeOfAnEarlierRecoveryStopsNoVoterThatLacksTheFoundingEntries() throws IOException {
    nodeIds.forEach(id -> fleet.getNodeMachine(id).killProcess());
    startNodes(List.of(1));
    waitForResult(startRecovery(admin, List.of(2, 3, 4, 5)));
    fleet.getNodeMachine(1).killProcess();
    List<Integer> laterIds = List.of(2, 3);
    List<Integer> absentIds = List.of(1, 4, 5);
    startNodes(laterIds);
    int sourceId =
        waitForResult(admin.previewRecovery(RecoveryOptions.ofAbsentIds(absentIds)))
            .plan()
            .sourceId();
    int laggingId = sourceId == 2 ? 3 : 2;
    Machine adminMachine = runUntilRequestsSent(1, absentIds);
    assertThat(
            fleet.scheduler.runUntil(
                () -> laterIds.stream().allMatch(this::hasRecoveryRecord), TIMEOUT.toNanos()))
        .isTrue();
    adminMachine.killProcess();
    laterIds.forEach(id -> fleet.getNodeMachine(id).killProcess());

    startNodes(List.of(1));
    startNodes(List.of(laggingId));

    assertThat(fleet.getNode(1).isLeader()).isTrue();
    assertThat(fleet.getNode(laggingId).getTermination()).isNotDone();
    startNodes(List.of(sourceId));
    assertThat(laterIds).allMatch(id -> fleet.getNode(id).isReady());
  }

  private boolean hasRecoveryRecord(int nodeId) {
    return fleet.getNodeMachine(nodeId).getDisk().listFiles().contains(Path.of("/data/recovery"));
  }

  /** Node 2 has lost its checkpoint, but still has the record of a compaction at a high index. */
  @Test
  void compactionOfALostHistoryHidesNoLaterOne() throws IOException {
    SimulatedDisk.Image oldDisk = fleet.getNodeMachine(1).getDisk().copyImage();
    putValuesInNewProcess("lost".repeat(1000), 200, /* compacts= */ true);
    fleet.runInterval(3);
    fleet.getNodeMachine(2).killProcess();
    SimulatedDisk disk = fleet.getNodeMachine(2).getDisk();
    for (Path path : disk.listFiles()) {
      if (path.toString().startsWith("/data/checkpoint-")) {
        disk.corruptByte(path, 100);
      }
    }
    restartWithOldDisk(oldDisk, List.of(1, 3, 4, 5));
    startNodes(List.of(2));
    recoverWithout(List.of());
    long revision = putValue(connectClient(), "new");

    waitForResult(admin.compact(TIMEOUT));

    assertThat(getStatus(2).replica().oldestRevision()).isGreaterThanOrEqualTo(revision);
  }

  @Test
  void absentMajorityThatReturnsStopsForGood() throws IOException {
    List<Integer> absentIds = List.of(3, 4, 5);
    nodeIds.forEach(id -> fleet.getNodeMachine(id).killProcess());
    startNodes(List.of(1, 2));
    UUID clusterId = waitForResult(startRecovery(admin, absentIds)).plan().clusterId();
    fleet.runInterval(1);
    long term = getStatus(1).topology().term();

    for (int nodeId : absentIds) {
      fleet.startNode(nodeId);
      assertThatThrownBy(() -> waitForResult(fleet.getNode(nodeId).getTermination()))
          .hasMessageContaining("was recovered as " + clusterId + " without node " + nodeId);
      fleet.getNodeMachine(nodeId).killProcess();
    }

    assertThat(getStatus(1).topology().term()).isEqualTo(term);
    nodeIds.forEach(id -> fleet.getNodeMachine(id).killProcess());
    assertThatThrownBy(() -> fleet.startNode(3)).hasMessageContaining("delete /data/successor");

    for (int nodeId : absentIds) {
      fleet.getNodeMachine(nodeId).killProcess();
      fleet.getNodeMachine(nodeId).getDisk().delete(Path.of("/data/successor"));
      fleet.startNode(nodeId);
    }
    fleet.scheduler.runFor(SECONDS.toNanos(3));
    assertThat(absentIds).allMatch(id -> fleet.getNode(id).isReady());
  }

  @Test
  void successorNeverStartsIfTheOldClusterResumesDuringTheRun() throws IOException {
    nodeIds.forEach(id -> fleet.getNodeMachine(id).killProcess());
    startNodes(List.of(1, 2));
    AtomicBoolean hasLeft = new AtomicBoolean();
    fleet
        .getNodeMachine(2)
        .getProcess()
        .setSendInterceptor(
            message -> {
              hasLeft.compareAndSet(false, message instanceof Success);
              return message;
            });
    // A kill may drop a request in flight, so it follows the reply of node 2.
    Machine adminMachine = runUntilRequestsSent(1, List.of(3, 4, 5));
    assertThat(fleet.scheduler.runUntil(hasLeft::get, TIMEOUT.toNanos())).isTrue();
    adminMachine.killProcess();
    startNodes(List.of(3, 4, 5));
    putValue(connectClient(), "saved later");

    assertRecoveryRefused(List.of(3, 4, 5), "nodes [2] left it in an interrupted recovery");
    assertThat(fleet.getNode(2).isReady()).isFalse();
    wipeDisk(2);
    startNodes(List.of(2));
    waitForResult(admin.waitUntilReady(TIMEOUT));
    assertThat(getStatus(2).clusterId()).isEqualTo(firstClusterId);
  }

  @Test
  void recoveredClusterIsRecoveredAgain() throws IOException {
    rebootOnly(REMAINING_IDS);
    UUID secondId = recoverWithout(ABSENT_IDS).plan().clusterId();
    rebootOnly(List.of(1, 2, 3));

    RecoveryPlan plan = recoverWithout(List.of(4)).plan();

    assertThat(plan.previousClusterId()).isEqualTo(secondId);
    assertRecovered(plan.clusterId(), List.of(1, 2, 3));
  }

  @Test
  void votersThatMovedAtOnceAreRecoveredAtTheirNewEndpoints() throws IOException {
    nodeIds.forEach(id -> fleet.getNodeMachine(id).losePower());
    for (int nodeId : nodeIds) {
      fleet.moveNode(nodeId);
    }
    rebootOnly(nodeIds);
    AdminClient client = new DefaultAdminClient(fleet.getEndpoints(), process);

    waitForResult(startRecovery(client, List.of()));

    waitForResult(client.waitUntilReady(TIMEOUT));
    assertThat(readValue(connectClient())).contains("saved");
  }

  /** The copy has counted node 5 as absent, or not. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void strayNodeOfARecoveredCopyStopsNoOriginal(boolean hasAbsentNode) throws IOException {
    nodeIds.forEach(id -> fleet.getNodeMachine(id).losePower());
    List<SimulatedDisk.Image> originals =
        nodeIds.stream().map(id -> fleet.getNodeMachine(id).getDisk().copyImage()).toList();
    restartWithOldDisk(originals.getFirst(), hasAbsentNode ? REMAINING_IDS : nodeIds);
    recoverWithout(hasAbsentNode ? ABSENT_IDS : List.of());
    waitForResult(admin.compact(TIMEOUT));
    nodeIds.forEach(id -> fleet.getNodeMachine(id).losePower());
    SimulatedDisk.Image copy = fleet.getNodeMachine(1).getDisk().copyImage();
    nodeIds.forEach(id -> fleet.getNodeMachine(id).getDisk().restoreImage(originals.get(id - 1)));
    startNodes(nodeIds);

    fleet.getNodeMachine(1).losePower();
    fleet.getNodeMachine(1).getDisk().restoreImage(copy);
    startNodes(List.of(1));

    assertThat(getStatus(1).clusterId()).isNotEqualTo(firstClusterId);
    assertThat(List.of(2, 3, 4, 5)).allMatch(id -> fleet.getNode(id).isReady());
  }

  /** The clone has held more elections, so Raft's order of logs prefers its disk. */
  @ParameterizedTest
  @CsvSource({"10, true", "10, false", "2, true", "2, false"})
  void diskOfAnExactCloneIsNotTheSource(int cloneCommitCount, boolean isCompacted)
      throws IOException {
    nodeIds.forEach(id -> fleet.getNodeMachine(id).losePower());
    List<SimulatedDisk.Image> originals =
        nodeIds.stream().map(id -> fleet.getNodeMachine(id).getDisk().copyImage()).toList();
    startNodes(nodeIds);
    for (int nodeId : nodeIds) {
      waitForResult(admin.transferLeadership(nodeId, TIMEOUT));
    }
    putValuesInNewProcess("clone", cloneCommitCount, isCompacted);
    nodeIds.forEach(id -> fleet.getNodeMachine(id).losePower());
    REMAINING_IDS.forEach(
        id -> fleet.getNodeMachine(id).getDisk().restoreImage(originals.get(id - 1)));
    SimulatedDisk.Image clone = fleet.getNodeMachine(5).getDisk().copyImage();
    fleet.getNodeMachine(5).getDisk().restoreImage(originals.getLast());
    startNodes(nodeIds);
    putValuesInNewProcess("saved", 5, isCompacted);
    nodeIds.forEach(id -> fleet.getNodeMachine(id).killProcess());
    wipeDisk(5);
    fleet.getNodeMachine(5).getDisk().restoreImage(clone);
    rebootOnly(List.of(1, 2, 3, 5));

    assertRecoveryRefused(
        List.of(4), "node 5 has the most current log, but lacks saved commits of nodes [1, 2, 3]");

    assertThat(List.of(1, 2, 3)).allMatch(id -> getStatus(id).clusterId().equals(firstClusterId));
    fleet.getNodeMachine(5).losePower();
    assertRecovered(recoverWithout(List.of(4, 5)).plan().clusterId(), List.of(1, 2, 3));
  }

  private void putValuesInNewProcess(String value, int commitCount, boolean compacts) {
    Machine machine = new Machine(value, fleet.scheduler, fleet.network);
    StoreClient client =
        runTask(
            () -> fleet.configureBuilder(StoreClient.builder(), machine.startProcess()).connect());
    IntStream.range(0, commitCount).forEach(_ -> putValue(client, value));
    if (compacts) {
      waitForResult(admin.compact(TIMEOUT));
    }
    machine.killProcess();
  }

  /** Node 5 has a checkpoint with lost commits, or the longer log of a lost recovery. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void absentNodeWithLostCommitsNeverServesThem(boolean hasEarlierRecovery) throws IOException {
    SimulatedDisk.Image oldDisk = fleet.getNodeMachine(1).getDisk().copyImage();
    if (hasEarlierRecovery) {
      restartWithOldDisk(oldDisk, nodeIds);
      recoverWithout(List.of());
    }
    putValue(connectClient(), "lost");
    waitForResult(admin.compact(TIMEOUT));
    assertThat(readThroughNodes(ABSENT_IDS)).containsExactly("etcd: lost", "mirror: lost");
    fleet.getNodeMachine(5).killProcess();
    restartWithOldDisk(oldDisk, REMAINING_IDS);
    UUID clusterId = recoverWithout(ABSENT_IDS).plan().clusterId();
    long term = getStatus(1).topology().term();

    fleet.startNode(5);
    CompletableFuture<Set<String>> absentReads = startReadsThroughNodes(ABSENT_IDS);

    assertThat(fleet.scheduler.runUntil(fleet.getNode(5)::isReady, SECONDS.toNanos(10))).isFalse();
    assertThat(waitForResult(absentReads)).isEmpty();
    assertThat(readThroughNodes(nodeIds)).containsExactly("etcd: saved", "mirror: saved");
    assertThat(getStatus(1).topology().term()).isEqualTo(term);
    assertThat(REMAINING_IDS).allMatch(id -> getStatus(id).clusterId().equals(clusterId));
    assertThat(REMAINING_IDS).allMatch(id -> fleet.getNode(id).isReady());
    assertThat(readValue(connectClient())).contains("saved");
  }

  /** Nodes 4 and 5 end in different terms of a first recovery, which are above the second's. */
  @ParameterizedTest
  @ValueSource(ints = {0, -1, 1, -60, 60, -200_000})
  void nodesOfALostRecoveryReplaceNoSavedCommit(int clockStepSeconds) throws IOException {
    List<SimulatedDisk.Image> oldDisks =
        nodeIds.stream().map(id -> fleet.getNodeMachine(id).getDisk().copyImage()).toList();
    List<Integer> remainingIds = List.of(1, 2, 3);
    List<Integer> absentIds = List.of(4, 5);
    restartWithOldDisk(oldDisks.getFirst(), nodeIds);
    recoverWithout(List.of());
    for (int nodeId : absentIds) {
      waitForResult(admin.transferLeadership(nodeId, TIMEOUT));
      putValuesInNewProcess("lost", 1, /* compacts= */ false);
      fleet.getNodeMachine(nodeId).losePower();
    }
    nodeIds.forEach(
        id -> fleet.getNodeMachine(id).stepWallClock(SECONDS.toMillis(clockStepSeconds)));
    for (int nodeId : remainingIds) {
      wipeDisk(nodeId);
      fleet.getNodeMachine(nodeId).getDisk().restoreImage(oldDisks.get(nodeId - 1));
    }
    startNodes(remainingIds);
    UUID clusterId = recoverWithout(absentIds).plan().clusterId();
    putValuesInNewProcess("saved later", 1, /* compacts= */ false);

    nodeIds.forEach(id -> fleet.getNodeMachine(id).losePower());
    for (int nodeId : nodeIds) {
      fleet.startNode(nodeId);
    }

    assertThat(readThroughNodes(nodeIds))
        .containsExactly("etcd: saved later", "mirror: saved later");
    waitForResult(admin.waitUntilReady(TIMEOUT));
    assertThat(absentIds).noneMatch(id -> fleet.getNode(id).isReady());
    assertThat(remainingIds).allMatch(id -> getStatus(id).clusterId().equals(clusterId));
    assertThat(waitForResult(admin.verify(TIMEOUT))).allMatch(reply -> reply.problems().isEmpty());
    assertThat(readValue(connectClient())).contains("saved later");
  }

  private Set<String> readThroughNodes(List<Integer> readIds) {
    return waitForResult(startReadsThroughNodes(readIds));
  }

  /**
   * Reads the row for 10 s through each node: from its linearizable view, as the etcd API does, and
   * from a new mirror that has no other endpoint. Yields the answers, without the refusals.
   */
  private CompletableFuture<Set<String>> startReadsThroughNodes(List<Integer> readIds) {
    Set<String> answers = new TreeSet<>();
    Machine machine = new Machine("reader" + ++readerCount, fleet.scheduler, fleet.network);
    SimulatedProcess reader = machine.startProcess();
    EventLoop loop = reader.createEventLoop("reader");
    for (int nodeId : readIds) {
      Mirror mirror =
          fleet
              .configureBuilder(Mirror.builder(), reader)
              .endpoints(List.of(fleet.getEndpoints().get(nodeId - 1)))
              .start();
      for (int delayMillis = 0; delayMillis < 10_000; delayMillis += 5 + delayMillis / 4) {
        loop.schedule(
            MILLISECONDS.toNanos(delayMillis),
            () -> {
              readLinearizableView(nodeId, answers);
              ApplicationThread.start(reader, () -> readMirror(mirror, answers));
            });
      }
    }
    CompletableFuture<Set<String>> result = new CompletableFuture<>();
    loop.schedule(SECONDS.toNanos(10), () -> result.complete(answers));
    return result;
  }

  private void readLinearizableView(int nodeId, Set<String> answers) {
    var _ =
        fleet
            .getNode(nodeId)
            .getService()
            .thenCompose(StoreService::openLinearizableView)
            .thenAccept(
                view -> {
                  try (view) {
                    var row = view.getRow("key".getBytes(UTF_8));
                    answers.add("etcd: " + (row == null ? null : new String(row.value(), UTF_8)));
                  }
                });
  }

  private static void readMirror(Mirror mirror, Set<String> answers) {
    try {
      answers.add("mirror: " + mirror.read(view -> view.get(ROWS, "key")).value().orElse(null));
    } catch (RevmirrorException _) {
      // A refusal is no answer.
    }
  }

  private void restartWithOldDisk(SimulatedDisk.Image oldDisk, List<Integer> startedIds)
      throws IOException {
    startedIds.forEach(this::wipeDisk);
    fleet.getNodeMachine(1).getDisk().restoreImage(oldDisk);
    startNodes(startedIds);
  }

  @Test
  void newCommandWaitsForStartingNodesBesideAnAbsentOne() throws IOException {
    rebootOnly(REMAINING_IDS);
    recoverWithout(ABSENT_IDS);
    rebootOnly(List.of(1, 5));
    var readiness = new DefaultAdminClient(fleet.getEndpoints(), process).waitUntilReady(TIMEOUT);
    fleet.runInterval(3);
    assertThat(readiness).isNotDone();

    fleet.getNodeMachine(5).losePower();
    startNodes(List.of(2, 3, 4));

    assertThat(waitForResult(readiness).getReachableNodes()).hasSize(REMAINING_IDS.size());
  }

  private void rebootWithOutdatedNode() throws IOException {
    waitForResult(admin.transferLeadership(2, TIMEOUT));
    fleet.getNodeMachine(4).losePower();
    waitForResult(admin.transferLeadership(1, TIMEOUT));
    fleet.runInterval(1);
    rebootOnly(REMAINING_IDS);
  }

  private void killRunAfter(int sentRequestCount) {
    runUntilRequestsSent(sentRequestCount, ABSENT_IDS).killProcess();
  }

  /** Starts a run, and returns its machine once it has sent that many {@link RecoverRequest}s. */
  private Machine runUntilRequestsSent(int sentRequestCount, List<Integer> absentIds) {
    Machine machine = new Machine("admin", fleet.scheduler, fleet.network);
    AdminClient client = new DefaultAdminClient(fleet.getEndpoints(), machine.startProcess());
    AtomicInteger requestCount = new AtomicInteger();
    machine
        .getProcess()
        .setSendInterceptor(
            message -> {
              requestCount.addAndGet(message instanceof RecoverRequest ? 1 : 0);
              return message;
            });
    var _ = startRecovery(client, absentIds);
    assertThat(
            fleet.scheduler.runUntil(
                () -> requestCount.get() >= sentRequestCount, TIMEOUT.toNanos()))
        .isTrue();
    return machine;
  }

  private void repeatUntilRecovered(List<Integer> absentIds, List<Integer> memberIds) {
    CompletableFuture<RecoveryReport> recovery = startRecovery(admin, absentIds);
    runUntilEnded(recovery);
    assertThat(ledClusterIds).hasSize(1).doesNotContain(firstClusterId);
    UUID clusterId = ledClusterIds.iterator().next();
    assertSucceededOrNeedless(recovery, clusterId);
    assertRecovered(clusterId, memberIds);
  }

  private void runUntilEnded(CompletableFuture<?> recovery) {
    fleet.scheduler.runUntil(
        () -> {
          for (int nodeId : nodeIds) {
            StoreNode node = fleet.getNode(nodeId);
            if (fleet.getNodeMachine(nodeId).isRunning() && node.isLeader()) {
              ledClusterIds.add(node.getService().join().getClusterId());
            }
          }
          return recovery.isDone();
        },
        2 * TIMEOUT.toNanos());
    assertThat(recovery).isDone();
  }

  private static void assertSucceededOrNeedless(
      CompletableFuture<RecoveryReport> recovery, UUID clusterId) {
    if (recovery.isCompletedExceptionally()) {
      assertThat(recovery.exceptionNow())
          .hasMessageContaining("is the leader of cluster " + clusterId);
    } else {
      assertThat(recovery.join().plan().clusterId()).isEqualTo(clusterId);
    }
  }

  private void assertRecoveryRefused(List<Integer> absentIds, String message) {
    assertThatThrownBy(() -> waitForResult(startRecovery(admin, absentIds)))
        .hasMessageContaining(message);
  }

  private void assertRecovered(UUID clusterId, List<Integer> memberIds) {
    fleet.runInterval(1);
    waitForResult(admin.waitUntilReady(TIMEOUT));
    for (int nodeId : memberIds) {
      NodeStatus status = getStatus(nodeId);
      assertThat(status.clusterId()).isEqualTo(clusterId);
      assertThat(status.topology().members()).map(Member::id).isEqualTo(memberIds);
      assertThat(status.replica().rowCount()).isEqualTo(commits.size());
    }
    assertThat(waitForResult(admin.verify(TIMEOUT))).allMatch(reply -> reply.problems().isEmpty());
    assertThat(readValue(connectClient())).contains("saved");
  }

  private NodeStatus getStatus(int nodeId) {
    return waitForResult(fleet.getNode(nodeId).getStatus());
  }
}
