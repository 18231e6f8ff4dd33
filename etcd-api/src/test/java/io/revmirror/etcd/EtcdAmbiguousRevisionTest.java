package io.revmirror.etcd;

import static io.revmirror.etcd.EtcdConnection.toBytes;
import static io.revmirror.etcd.api.Compare.CompareResult.EQUAL;
import static io.revmirror.etcd.api.Compare.CompareResult.GREATER;
import static io.revmirror.etcd.api.Compare.CompareResult.LESS;
import static io.revmirror.etcd.api.Compare.CompareResult.NOT_EQUAL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.client.admin.AdminClient;
import io.revmirror.client.admin.RecoveryOptions;
import io.revmirror.engine.ExpectedFailure;
import io.revmirror.etcd.api.Compare;
import io.revmirror.etcd.api.KeyValue;
import io.revmirror.etcd.api.PutRequest;
import io.revmirror.etcd.api.RangeRequest;
import io.revmirror.etcd.api.RequestOp;
import io.revmirror.etcd.api.TxnRequest;
import io.revmirror.etcd.api.TxnResponse;
import io.revmirror.server.embedded.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Comparisons on rows of the tail of a recovered log, through a follower. */
class EtcdAmbiguousRevisionTest extends ThreeNodeFixture {
  private static final List<Integer> NODE_IDS = List.of(1, 2, 3);

  /** Together above the read limit of a commit. */
  private static final int LARGE_ROW_COUNT = 18;

  private final Map<String, Long> revisionsByKey = new HashMap<>();

  @BeforeEach
  void recoverWithTail() throws IOException {
    List.of("a", "b", "c", "d").forEach(key -> revisionsByKey.put(key, etcd.putRow(key, "tail")));
    for (int index = 0; index < LARGE_ROW_COUNT; index++) {
      revisionsByKey.put("large/", etcd.putRow("large/" + index, "x".repeat(1_000_000)));
    }
    recoverFromFirstNode();
  }

  /** Destroys the other disks, and recovers with the whole log of node 1 as the tail. */
  private void recoverFromFirstNode() throws IOException {
    EmbeddedCluster store = cluster.getStore();
    Path lostDirectory = Files.createTempDirectory(directory, "lost");
    NODE_IDS.forEach(cluster::stopNode);
    Files.deleteIfExists(store.getDataDirectory(1).resolve("commit-hint"));
    for (int nodeId : NODE_IDS) {
      if (nodeId != 1) {
        Files.move(store.getDataDirectory(nodeId), lostDirectory.resolve("node-" + nodeId));
      }
      store.startNode(nodeId);
    }
    try (AdminClient admin = AdminClient.create(store.getEndpoints(), null)) {
      admin.recover(RecoveryOptions.ofAbsentIds(List.of())).join();
    }
    for (int nodeId : NODE_IDS) {
      cluster.restartServer(nodeId);
    }
    etcd.close();
    etcd = new EtcdConnection(cluster.getAddress(cluster.getFollowerId()));
  }

  @Test
  void compareAndSwapFailsAndReturnsARevisionThatSucceeds() {
    TxnResponse failure = putIf(compareMod("a", EQUAL, revisionsByKey.get("a")));

    assertThat(failure.getSucceeded()).isFalse();
    KeyValue row = failure.getResponses(0).getResponseRange().getKvs(0);
    assertThat(row.getValue()).isEqualTo(toBytes("tail"));
    assertThat(row.getCreateRevision())
        .isEqualTo(row.getModRevision())
        .isGreaterThan(revisionsByKey.get("large/"));
    assertThat(putIf(compareMod("a", EQUAL, revisionsByKey.get("a"))).getSucceeded()).isFalse();
    assertThat(putIf(compareMod("a", EQUAL, row.getModRevision())).getSucceeded()).isTrue();
  }

  @Test
  void createRevisionIsReplacedWithoutChangingTheVersion() {
    etcd.putRow("a", "later");

    assertThat(putIf(compareCreate("a", revisionsByKey.get("a"))).getSucceeded()).isFalse();
    KeyValue row = readRow("a");
    assertThat(row.getValue()).isEqualTo(toBytes("later"));
    assertThat(row.getVersion()).isEqualTo(2);
    assertThat(putIf(compareCreate("a", row.getCreateRevision())).getSucceeded()).isTrue();
  }

  /** A lost put after the tail had version 2. */
  @Test
  void renumberingDoesNotProduceTheVersionOfALostCommit() {
    assertThat(isTrue(compareCreate("a", revisionsByKey.get("a")))).isFalse();
    assertThat(isTrue(compareMod("b", EQUAL, revisionsByKey.get("b")))).isFalse();

    for (String key : List.of("a", "b")) {
      assertThat(putIf(compareVersion(key, 2)).getSucceeded()).isFalse();
      assertThat(putIf(compareVersion(key, 1)).getSucceeded()).isTrue();
    }
  }

  @Test
  void laterPutDoesNotProduceTheVersionOfALostCommit() throws IOException {
    EmbeddedCluster store = cluster.getStore();
    cluster.stopNode(1);
    store.waitUntilReady();
    etcd.close();
    etcd = new EtcdConnection(cluster.getAddress(2));
    etcd.putRow("a", "lost");
    long lostVersion = readRow("a").getVersion();
    recoverFromFirstNode();
    assertThat(readRow("a").getValue()).isEqualTo(toBytes("tail"));
    etcd.putRow("a", "later");

    boolean isMatch = isTrue(compareVersion("a", lostVersion));

    ExpectedFailure.assertFails(
        "version of a lost commit",
        () -> assertThat(isMatch).as("version of a lost commit").isFalse());
  }

  @Test
  void everyOperatorOfAReadOnlyTransactionReportsAChange() {
    assertThat(isTrue(compareMod("a", NOT_EQUAL, revisionsByKey.get("a")))).isTrue();
    assertThat(isTrue(compareMod("b", GREATER, revisionsByKey.get("b")))).isTrue();
    assertThat(isTrue(compareMod("d", LESS, revisionsByKey.get("d") + 1))).isFalse();
    TxnRequest.Builder nested =
        TxnRequest.newBuilder()
            .addCompare(compareMod("c", EQUAL, revisionsByKey.get("c")))
            .addFailure(
                RequestOp.newBuilder().setRequestRange(selectKey("c").setSerializable(true)));
    TxnRequest request =
        TxnRequest.newBuilder().addSuccess(RequestOp.newBuilder().setRequestTxn(nested)).build();
    assertThat(etcd.getKv().txn(request).getResponses(0).getResponseTxn().getSucceeded()).isFalse();
  }

  @Test
  void rangeComparisonWithALostRevisionReportsEveryRowAsChanged() {
    long lostRevision = revisionsByKey.get("large/") + 5;

    assertThat(isTrue(compareMod("large/", GREATER, lostRevision).setRangeEnd(toBytes("large0"))))
        .isTrue();
  }

  /** The range with which a waiter of a lock looks for its predecessor. */
  @Test
  void queueKeepsItsOrderAndRefusesAnOldBound() {
    RangeRequest.Builder predecessors =
        selectKey("a")
            .setRangeEnd(toBytes("e"))
            .setSortTarget(RangeRequest.SortTarget.CREATE)
            .setSortOrder(RangeRequest.SortOrder.DESCEND);

    predecessors.setMaxCreateRevision(readRow("c").getCreateRevision() - 1);
    assertThat(etcd.getKv().range(predecessors.build()).getKvsList())
        .map(row -> row.getKey().toStringUtf8())
        .containsExactly("b", "a");

    predecessors.setMaxCreateRevision(revisionsByKey.get("c") - 1);
    assertThatThrownBy(() -> etcd.getKv().range(predecessors.build()))
        .hasMessageContaining("required revision has been compacted");
  }

  @Test
  void comparisonsWriteNothing() {
    long revision = etcd.putRow("marker", "1");

    assertThat(isTrue(compareCreate("a", 0))).isFalse();
    assertThat(isTrue(compareMod("a", GREATER, 0))).isTrue();
    assertThat(isTrue(compareMod("a", LESS, revision + 1))).isTrue();
    assertThat(isTrue(compareMod("a", EQUAL, revisionsByKey.get("b")))).isFalse();
    assertThat(isTrue(compareMod("b", LESS, revisionsByKey.get("b")))).isFalse();
    assertThat(isTrue(compareMod("absent", EQUAL, revisionsByKey.get("a")))).isFalse();
    assertThat(etcd.putRow("marker", "2")).isEqualTo(revision + 1);
  }

  private boolean isTrue(Compare.Builder compare) {
    return etcd.getKv().txn(TxnRequest.newBuilder().addCompare(compare).build()).getSucceeded();
  }

  private TxnResponse putIf(Compare.Builder compare) {
    PutRequest.Builder put =
        PutRequest.newBuilder().setKey(compare.getKey()).setValue(toBytes("edited"));
    RangeRequest.Builder range = selectKey(compare.getKey().toStringUtf8());
    return etcd.getKv()
        .txn(
            TxnRequest.newBuilder()
                .addCompare(compare)
                .addSuccess(RequestOp.newBuilder().setRequestPut(put))
                .addFailure(RequestOp.newBuilder().setRequestRange(range))
                .build());
  }

  private KeyValue readRow(String key) {
    return etcd.getKv().range(selectKey(key).build()).getKvs(0);
  }

  private static RangeRequest.Builder selectKey(String key) {
    return RangeRequest.newBuilder().setKey(toBytes(key));
  }

  private static Compare.Builder compareMod(
      String key, Compare.CompareResult result, long revision) {
    return Compare.newBuilder()
        .setKey(toBytes(key))
        .setTarget(Compare.CompareTarget.MOD)
        .setResult(result)
        .setModRevision(revision);
  }

  private static Compare.Builder compareVersion(String key, long version) {
    return Compare.newBuilder()
        .setKey(toBytes(key))
        .setTarget(Compare.CompareTarget.VERSION)
        .setVersion(version);
  }

  private static Compare.Builder compareCreate(String key, long revision) {
    return Compare.newBuilder()
        .setKey(toBytes(key))
        .setTarget(Compare.CompareTarget.CREATE)
        .setCreateRevision(revision);
  }
}
