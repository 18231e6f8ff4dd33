package io.revmirror.server.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.revmirror.client.Mirror;
import io.revmirror.client.RevisionFloor;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.Table;
import io.revmirror.client.UnavailableException;
import io.revmirror.client.admin.AdminClient;
import io.revmirror.client.admin.RecoveryOptions;
import io.revmirror.engine.disk.LocalDisk;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.stream.BatchFrame;
import io.revmirror.protocol.stream.Subscribe;
import io.revmirror.server.NodeConfig;
import io.revmirror.server.RawClient;
import io.revmirror.server.RestoredClusterId;
import io.revmirror.server.StoreNode;
import io.revmirror.server.embedded.EmbeddedCluster;
import io.revmirror.server.storage.StorageConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DisasterRecoveryTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Table<String> ROWS = Table.ofStrings("");

  @TempDir Path directory;
  private final Map<Integer, NodeConfig> configsById = new TreeMap<>();
  private EmbeddedCluster cluster;
  private AdminClient admin;
  private Mirror mirror;

  @BeforeEach
  void startCluster() throws IOException {
    cluster =
        EmbeddedCluster.start(
            directory,
            3,
            null,
            config -> configsById.computeIfAbsent(config.nodeId(), _ -> config));
    admin = AdminClient.create(cluster.getEndpoints(), null);
    mirror = Mirror.builder().endpoints(cluster.getEndpoints()).connect();
    mirror.put(ROWS, "key", "saved");
  }

  @AfterEach
  void stopCluster() {
    mirror.close();
    admin.close();
    cluster.close();
  }

  @Test
  void onlyANewMirrorUsesARestoredCluster() throws IOException {
    Path backupFile = directory.resolve("backup");
    TransactionId savedId = mirror.put(ROWS, "other", "saved").transactionId();
    UUID clusterId =
        RestoredClusterId.generateId(
            admin.backup(backupFile, TIMEOUT).join(), System.currentTimeMillis(), new Random(1));
    long lostRevision = mirror.put(ROWS, "key", "after the backup").revision();

    restoreNodes(clusterId, backupFile);

    waitForRefusal(ErrorCode.CLUSTER_MISMATCH);
    mirror.close();
    mirror = Mirror.builder().endpoints(cluster.getEndpoints()).connect();
    waitForSavedValue();
    assertThat(mirror.put(ROWS, "key", "new").revision()).isGreaterThan(lostRevision);
    assertThatThrownBy(() -> mirror.resolveCommit(savedId))
        .isInstanceOfSatisfying(
            RevmirrorException.class,
            e -> assertThat(e.getCode()).isEqualTo(ErrorCode.OUTCOME_EXPIRED));
  }

  private void restoreNodes(UUID clusterId, Path backupFile) throws IOException {
    destroyDisks(1, 2, 3);
    for (NodeConfig config : configsById.values()) {
      StoreNode.restore(config, new LocalDisk(), clusterId, backupFile);
      cluster.startNode(config.nodeId());
    }
  }

  @Test
  void coldStartAcceptsAnEmptyMinority() throws IOException {
    destroyDisks(3);
    IntStream.of(1, 2).forEach(cluster::stopNode);
    Files.move(directory.resolve("markers"), directory.resolve("markers-before-reboot"));
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      cluster.startNode(nodeId);
    }
    waitForSavedValue();
  }

  @Test
  void emptyMajorityWaitsForAnOperator() throws IOException {
    admin.compact(TIMEOUT).join();
    destroyDisks(2, 3);
    await()
        .atMost(TIMEOUT)
        .until(() -> cluster.getNode(1).getStatus().join().topology().leaderId() == 0);
    cluster.startNode(2).getService().join();
    cluster.startNode(3).getService().join();

    // Node 1 may have won an election just before node 3 stopped. It then reports no leader, but
    // the advice appears only once it has resigned.
    await()
        .atMost(TIMEOUT)
        .until(this::readLeaderFailure, message -> message.contains("revmirror recover"));
    admin.recover(RecoveryOptions.ofAbsentIds(List.of())).join();
    waitForSavedValue();
  }

  @Test
  void restartedProcessUsesARecoveredCluster() throws IOException {
    admin.compact(TIMEOUT).join();
    cluster.stopNode(1);
    IntStream.of(2, 3, 2).forEach(nodeId -> admin.transferLeadership(nodeId, TIMEOUT).join());
    mirror.put(ROWS, "key", "lost");
    mirror.close();
    destroyDisks(2, 3);
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      cluster.startNode(nodeId).getService().join();
    }
    admin.recover(RecoveryOptions.ofAbsentIds(List.of())).join();
    mirror = Mirror.builder().endpoints(cluster.getEndpoints()).start();
    waitForRefusal(ErrorCode.HISTORY_MISMATCH);
    mirror.close();

    mirror =
        Mirror.builder()
            .endpoints(cluster.getEndpoints())
            .revisionFloor(new RevisionFloor())
            .connect();
    waitForSavedValue();
  }

  @Test
  void mirrorRefusesARecoveryThatLostItsCommit() throws IOException {
    admin.compact(TIMEOUT).join();
    cluster.stopNode(1);
    mirror.put(ROWS, "key", "lost");
    destroyDisks(2, 3);
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      cluster.startNode(nodeId).getService().join();
    }
    admin.recover(RecoveryOptions.ofAbsentIds(List.of())).join();

    waitForRefusal(ErrorCode.HISTORY_MISMATCH);
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertFailsWith(
                    ErrorCode.HISTORY_MISMATCH, () -> mirror.read(view -> view.get(ROWS, "key"))));
  }

  @Test
  void onlyACurrentSubscriberOfTheKeptHistoryFollowsARecovery() throws IOException {
    long revision = mirror.put(ROWS, "other", "saved").revision();
    cluster.waitUntilReady();
    cluster.stopNode(1);
    destroyDisks(2, 3);
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      cluster.startNode(nodeId).getService().join();
    }
    admin.recover(RecoveryOptions.ofAbsentIds(List.of())).join();
    cluster.waitUntilReady();

    Hello hello = Hello.forClient(null, "watcher");
    assertThat(receiveFirstPush(hello, revision)).isInstanceOf(BatchFrame.class);
    assertThat(((Failure) receiveFirstPush(hello, revision + 1)).code())
        .isEqualTo(ErrorCode.HISTORY_MISMATCH);
  }

  private Message receiveFirstPush(Hello hello, long afterRevision) {
    try (RawClient client = new RawClient(cluster.getEndpoints().getFirst(), null, hello)) {
      client.sendRequest(new Subscribe(afterRevision, 0, Subscribe.Mode.WATCH));
      return await()
          .atMost(TIMEOUT)
          .until(client::pollPush, push -> push instanceof BatchFrame || push instanceof Failure);
    }
  }

  @Test
  void markerOnAFormerHostDoesNotVerifyItsOldDisk() throws IOException {
    mirror.put(ROWS, "key", "old");
    cluster.stopNode(3);
    NodeConfig formerHost = configsById.get(3);
    configsById.put(
        3,
        formerHost.withStorage(
            StorageConfig.createDefault(directory.resolve("new-host/data"))
                .withMarkerDirectory(directory.resolve("new-host/markers"))));
    cluster.startNode(3);
    admin.transferLeadership(1, TIMEOUT).join();
    cluster.waitUntilReady();
    cluster.stopNode(2);
    mirror.put(ROWS, "key", "saved");

    IntStream.of(3, 1).forEach(cluster::stopNode);
    configsById.put(3, formerHost);
    cluster.startNode(2).getService().join();
    cluster.startNode(3).getService().join();
    assertThatThrownBy(admin.waitForLeader(Duration.ofSeconds(2))::join)
        .hasMessageContaining("no leader");

    cluster.startNode(1);
    cluster.waitUntilReady();
    waitForSavedValue();
  }

  /** Asserts that the cluster has no leader for 2 s, and returns the message of that failure. */
  private String readLeaderFailure() {
    return assertThatThrownBy(admin.waitForLeader(Duration.ofSeconds(2))::join).actual().toString();
  }

  private void destroyDisks(int... nodeIds) throws IOException {
    for (int nodeId : nodeIds) {
      cluster.stopNode(nodeId);
      Files.move(cluster.getDataDirectory(nodeId), directory.resolve("lost-" + nodeId));
    }
  }

  private void waitForRefusal(ErrorCode expectedCode) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertFailsWith(
                    expectedCode, () -> mirror.readFresh(view -> view.get(ROWS, "key"))));
    assertFailsWith(expectedCode, () -> mirror.put(ROWS, "key", "refused"));
  }

  private static void assertFailsWith(ErrorCode expectedCode, ThrowingCallable operation) {
    assertThatThrownBy(operation)
        .isInstanceOfSatisfying(
            RevmirrorException.class, e -> assertThat(e.getCode()).isEqualTo(expectedCode));
  }

  private void waitForSavedValue() {
    await()
        .atMost(TIMEOUT)
        .ignoreException(UnavailableException.class)
        .until(
            () ->
                mirror
                    .readFresh(view -> view.get(ROWS, "key"))
                    .value()
                    .equals(Optional.of("saved")));
  }
}
