package io.revmirror.server.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.revmirror.client.Mirror;
import io.revmirror.client.ReadResult;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.Row;
import io.revmirror.client.admin.AdminClient;
import io.revmirror.client.admin.NodeReport;
import io.revmirror.client.admin.RecoveryOptions;
import io.revmirror.client.internal.admin.DefaultNodeReport;
import io.revmirror.engine.disk.LocalDisk;
import io.revmirror.engine.model.IndexState;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.snapshot.SnapshotManifest;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.admin.MirrorStatus;
import io.revmirror.protocol.admin.NodeRole;
import io.revmirror.protocol.admin.NodeStatus;
import io.revmirror.protocol.admin.VerifyReply;
import io.revmirror.protocol.cluster.Member;
import io.revmirror.protocol.read.CatalogRequest;
import io.revmirror.protocol.read.Probe;
import io.revmirror.protocol.stream.Subscribe;
import io.revmirror.server.NodeConfig;
import io.revmirror.server.RawClient;
import io.revmirror.server.RestoredClusterId;
import io.revmirror.server.StoreNode;
import io.revmirror.server.embedded.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterOperationsTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @TempDir Path directory;
  private EmbeddedCluster cluster;
  private AdminClient admin;
  private TransactionLoad load;

  @BeforeEach
  void startClusterUnderLoad() throws IOException {
    cluster = EmbeddedCluster.start(directory, 3);
    admin = AdminClient.create(cluster.getEndpoints(), null);
    load = new TransactionLoad(cluster.getEndpoints());
  }

  @AfterEach
  void checkCommitsAndReplicas() {
    try (EmbeddedCluster _ = cluster;
        AdminClient _ = admin;
        TransactionLoad _ = load) {
      load.stopAndCheck(cluster.getEndpoints());
      admin.waitUntilReady(TIMEOUT).join();
      List<VerifyReply> replies = admin.verify(TIMEOUT).join();
      assertThat(replies).flatExtracting(VerifyReply::problems).isEmpty();
      assertThat(replies).extracting(VerifyReply::digest).containsOnly(replies.getFirst().digest());
    }
  }

  @Test
  void rollingRestartCausesNoReload() throws IOException {
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      admin.waitUntilSafeToStop(nodeId, TIMEOUT).join();
      cluster.stopNode(nodeId);
      load.waitForCommits();

      assertThat(getReport(nodeId).role()).isEqualTo(NodeRole.UNREACHABLE);
      assertFails(admin.waitUntilSafeToStop(nodeId % 3 + 1, Duration.ZERO), ErrorCode.NOT_READY);
      cluster.startNode(nodeId);
    }
    assertThat(load.getMirror().getStatistics().reloadCount()).isZero();
  }

  @Test
  void transfersLeadership() {
    int formerLeaderId = cluster.waitUntilReady();
    assertThat(admin.transferLeadership(0, TIMEOUT).join()).isNotEqualTo(formerLeaderId);
    admin.transferLeadership(formerLeaderId, TIMEOUT).join();
    assertThat(cluster.waitUntilReady()).isEqualTo(formerLeaderId);
    assertFails(admin.transferLeadership(9, TIMEOUT), ErrorCode.PRECONDITION_FAILED);
  }

  @Test
  void replacesTheLeaderWithANodeThatNeedsASnapshot() throws IOException {
    long compactedRevision = admin.compact(TIMEOUT).join();
    assertThat(admin.getStatus().join().nodes())
        .allMatch(
            node ->
                DefaultNodeReport.getStatus(node).replica().oldestRevision() >= compactedRevision);
    int oldId = cluster.waitUntilReady();
    Endpoint oldEndpoint = cluster.getNode(oldId).getEndpoint();

    long revision = load.getMirror().put(Keys.fromString("last"), new byte[0]).revision();
    admin
        .replaceMember(oldId, new Member(4, cluster.startNode(4).getEndpoint(), true), TIMEOUT)
        .join();
    assertThat(cluster.getNode(4).getService().join().getFeed().getRevision())
        .isGreaterThanOrEqualTo(revision);
    cluster.stopNode(oldId);
    Member newMember = new Member(4, cluster.getNode(4).getEndpoint(), true);
    admin.replaceMember(oldId, newMember, TIMEOUT).join();
    assertFails(admin.replaceMember(9, newMember, TIMEOUT), ErrorCode.PRECONDITION_FAILED);

    assertThat(
            DefaultNodeReport.getStatus(admin.waitForLeader(TIMEOUT).join()).topology().members())
        .hasSize(3)
        .allMatch(member -> member.voter() && member.id() != oldId);
    assertFails(
        admin.addMember(new Member(oldId, oldEndpoint, true), TIMEOUT),
        ErrorCode.PRECONDITION_FAILED);
  }

  @Test
  void absentNodeStaysALearner() throws IOException {
    Member member = new Member(4, cluster.startNode(4).getEndpoint(), true);
    cluster.stopNode(4);

    assertFails(admin.addMember(member, Duration.ofMillis(500)), ErrorCode.NOT_READY);
    assertThat(
            DefaultNodeReport.getStatus(admin.waitForLeader(TIMEOUT).join())
                .topology()
                .findMember(4)
                .voter())
        .isFalse();
    assertFails(
        admin.addMember(new Member(5, member.endpoint(), false), TIMEOUT),
        ErrorCode.PRECONDITION_FAILED);
    assertFails(admin.verify(TIMEOUT), ErrorCode.UNAVAILABLE);

    cluster.startNode(4);
    await().atMost(TIMEOUT).until(() -> getReport(4).role() == NodeRole.LEARNER);
    admin.addMember(member, TIMEOUT).join();
  }

  @Test
  void wipedNodeLearnsTheClusterIdAndCatchesUp() throws IOException {
    admin.compact(TIMEOUT).join();
    cluster.stopNode(2);
    Files.move(cluster.getDataDirectory(2), directory.resolve("lost"));
    cluster.startNode(2);
    cluster.waitUntilReady();
    assertThat(DefaultNodeReport.getStatus(getReport(2)).clusterId())
        .isEqualTo(DefaultNodeReport.getStatus(getReport(1)).clusterId());
  }

  @Test
  void coldStartWithoutAMemberWaitsForAnOperator() throws IOException {
    long savedRevision = load.getMirror().put(Keys.fromString("last"), new byte[0]).revision();
    admin.waitUntilReady(TIMEOUT).join();
    IntStream.of(3, 2, 1).forEach(cluster::stopNode);
    Files.move(directory.resolve("markers"), directory.resolve("markers-before-reboot"));
    cluster.startNode(1);
    cluster.startNode(2);

    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                IntStream.of(1, 2)
                    .allMatch(
                        id ->
                            admin
                                .getStatus()
                                .join()
                                .nodes()
                                .get(id - 1)
                                .detail()
                                .contains("revmirror recover --absent 3")));
    assertThat(getReport(1).role()).isEqualTo(NodeRole.RECOVERING);
    assertThat(
            List.of(
                DefaultNodeReport.getStatus(getReport(1)),
                DefaultNodeReport.getStatus(getReport(2))))
        .allMatch(status -> status.replica().revision() < savedRevision)
        .anyMatch(status -> status.log().revision() >= savedRevision);
    try (RawClient client = new RawClient(cluster.getNode(1).getEndpoint())) {
      assertThat(
              Stream.<Message>of(
                      new Probe(0, "", 0, 0),
                      new CatalogRequest(1, List.of()),
                      new Subscribe(1, 0, Subscribe.Mode.REPLICA))
                  .map(client::getErrorCode))
          .containsOnly(ErrorCode.NOT_READY);
    }
    assertFails(
        admin.recover(RecoveryOptions.ofAbsentIds(List.of(2, 3))), ErrorCode.PRECONDITION_FAILED);

    load.expectRenumbering(admin.recover(RecoveryOptions.ofAbsentIds(List.of(3))).join().plan());
    admin.waitForLeader(TIMEOUT).join();
    admin.removeMember(3, TIMEOUT).join();
  }

  @Test
  void restoredClusterHasTheBackupAtAHigherRevision() throws IOException {
    long acknowledgedRevision =
        load.getMirror().put(Keys.fromString("last"), new byte[0]).revision();
    Path backupFile = directory.resolve("backup");
    SnapshotManifest backup = admin.backup(backupFile, TIMEOUT).join();
    assertThat(backup.revision()).isGreaterThanOrEqualTo(acknowledgedRevision);
    load.waitForCommits();
    ReadResult<List<Row<String>>> original =
        load.getMirror().readFresh(view -> view.find(TransactionLoad.EVENTS.selectPrefix("0/")));

    Path restoredDirectory = directory.resolve("restored");
    NodeConfig config =
        NodeConfig.createDefault(
            1, Map.of(1, Endpoint.parse("127.0.0.1")), restoredDirectory.resolve("node-1/data"));
    StoreNode.restore(
        config.withStorage(
            config.storage().withMarkerDirectory(restoredDirectory.resolve("markers"))),
        new LocalDisk(),
        RestoredClusterId.generateId(backup, System.currentTimeMillis(), new Random(1)),
        backupFile);

    try (EmbeddedCluster restored = EmbeddedCluster.start(restoredDirectory, 1);
        Mirror mirror = Mirror.builder().endpoints(restored.getEndpoints()).connect()) {
      assertThat(restored.getNode(1).getStatus().join().clusterId())
          .isNotEqualTo(backup.clusterId());
      assertThat(
              mirror
                  .read(view -> view.find(TransactionLoad.EVENTS.getIndex("events_by_writer"), 0))
                  .value())
          .isEqualTo(
              original.value().stream()
                  .filter(row -> row.modRevision() <= backup.revision())
                  .toList());
      assertThat(mirror.put(Keys.fromString("last"), new byte[1]).revision())
          .isGreaterThan(original.revision() + 1_000_000_000_000L);
    }
  }

  @Test
  void statusListsMirrorsAndIndexes() {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () -> {
              List<NodeReport> nodes = admin.getStatus().join().nodes();
              assertThat(nodes)
                  .flatExtracting(node -> DefaultNodeReport.getStatus(node).mirrors())
                  .singleElement()
                  .matches(
                      mirror -> mirror.name().equals("load") && mirror.state().equals("READY"));
              assertThat(DefaultNodeReport.getStatus(nodes.getFirst()).indexes())
                  .singleElement()
                  .matches(
                      index -> index.state() == IndexState.READY && index.indexedRowCount() > 0);
            });
  }

  @Test
  void mirrorThatStopsProbingIsUnresponsiveAndItsLagGrows() {
    StoreNode node = cluster.getNode(1);
    try (RawClient client = new RawClient(node.getEndpoint())) {
      long revision = node.getStatus().join().replica().revision();
      client.sendRequest(new Subscribe(revision, 0, Subscribe.Mode.WATCH));
      client.sendRequest(new Probe(revision, "READY", 0, 0, 7));
      load.waitForCommits();

      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () -> {
                NodeStatus status = DefaultNodeReport.getStatus(getReport(1));
                assertThat(status.mirrors())
                    .filteredOn(mirror -> mirror.id() == 7)
                    .singleElement()
                    .matches(mirror -> mirror.state().equals(MirrorStatus.UNRESPONSIVE))
                    .matches(
                        mirror ->
                            mirror.lagRevisions()
                                >= Math.max(1, status.replica().revision() - revision));
              });
    }
  }

  private NodeReport getReport(int nodeId) {
    return admin.getStatus().join().nodes().stream()
        .filter(node -> node.id() == nodeId)
        .findFirst()
        .orElseThrow();
  }

  private static void assertFails(CompletableFuture<?> operation, ErrorCode expectedCode) {
    assertThatThrownBy(operation::join)
        .cause()
        .isInstanceOfSatisfying(
            RevmirrorException.class,
            e -> assertThat(e.getCode()).as(e.getMessage()).isEqualTo(expectedCode));
  }
}
