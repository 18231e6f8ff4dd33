package io.revmirror.systemtests.regressions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.client.CommitResult;
import io.revmirror.client.Index;
import io.revmirror.client.Mirror;
import io.revmirror.client.RevisionFloor;
import io.revmirror.client.Row;
import io.revmirror.client.Snapshot;
import io.revmirror.client.StoreClient;
import io.revmirror.client.Table;
import io.revmirror.client.Transaction;
import io.revmirror.client.UnavailableException;
import io.revmirror.client.View;
import io.revmirror.client.internal.api.DefaultClientProvider;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.rpc.RpcException;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.systemtests.faults.testbed.Progress;
import io.revmirror.systemtests.faults.testbed.ProxiedCluster;
import io.revmirror.systemtests.faults.testbed.ProxyNetwork;
import io.revmirror.systemtests.faults.testbed.RunSettings;
import io.revmirror.systemtests.faults.testbed.ServerProcess;
import io.revmirror.systemtests.faults.worker.ProxiedEnvironment;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Replays the scenarios of bugs that were reported publicly against similar systems, on five store
 * processes. Each test names its report.
 */
final class ReportedBugTest {
  private static final String MIRROR_NAME = "mirror";
  private static final long MAX_LOADER_REGION_BYTES = 8L * (128 << 10);
  private static final int COMMIT_COUNT = 200;
  private static final int LARGE_VALUE_BYTES = 512 << 10;
  private static final int LARGE_VALUE_COUNT = 128;

  private record Device(String owner, int serial) {}

  private static ProxiedCluster cluster;
  private static StoreClient writer;
  private static Environment mirrorEnvironment;

  private Table<Device> devices;
  private Index<Device> byOwner;
  private Mirror mirror;

  @BeforeAll
  static void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws IOException {
    cluster = new ProxiedCluster(new RunSettings(directory, 0, null, false));
    cluster.startNodes();
    // The writer has its own revision floor, so the mirror learns of commits only from the store.
    writer =
        StoreClient.builder()
            .endpoints(cluster.getAddress().endpoints())
            .commitTimeout(Progress.TIMEOUT)
            .revisionFloor(new RevisionFloor())
            .connect();
    mirrorEnvironment =
        new ProxiedEnvironment(null, cluster.getAddress().proxyPorts().apply(MIRROR_NAME));
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
    writer.close();
    mirrorEnvironment.close();
  }

  @BeforeEach
  void startMirror(TestInfo test) {
    String name = test.getTestMethod().orElseThrow().getName();
    devices = Table.ofJson(name + "/", Device.class);
    byOwner = devices.getIndex(name);
    commitWrites(
        transaction ->
            transaction.createIndex(IndexSpec.of(name, name + "/", IndexField.ofJson("/owner"))));
    writer.waitForIndex(name, Progress.TIMEOUT);
    putDevice("0", "acme", 0);
    mirror =
        Mirror.builder()
            .endpoints(cluster.getAddress().endpoints())
            .provider(new DefaultClientProvider(mirrorEnvironment))
            .commitTimeout(Progress.TIMEOUT)
            .revisionFloor(new RevisionFloor())
            .connect();
  }

  @AfterEach
  void closeMirror() {
    cluster.getNetwork().removeAllPartitions();
    mirror.close();
  }

  /** etcd-io/etcd#13822, etcd-io/jetcd#1055. */
  @Test
  void mirrorOfMinorityRefusesReadsAndCatchesUpAfterCompaction() throws Exception {
    List<String> followers = getFollowerNames();
    ProxyNetwork.Partition partition =
        new ProxyNetwork.Partition(
            Set.of(MIRROR_NAME, followers.get(0), followers.get(1)),
            Set.of(cluster.waitForLeader().getName(), followers.get(2), followers.get(3)),
            false);
    cluster.getNetwork().addPartition(partition);
    putDevice("0", "globex", 1);
    Thread.sleep(Duration.ofSeconds(2));
    assertThatThrownBy(() -> mirror.read(View::getRevision))
        .isInstanceOf(UnavailableException.class);
    cluster.compactHistory();
    healPartition(partition);
    assertFreshView(view -> assertThat(view.count(byOwner, "globex")).isEqualTo(1));
  }

  /** etcd-io/etcd#15220. */
  @Test
  void revisionIsNeverReportedBeforeItsChange() {
    long revision = putDevice("0", "acme", 1);
    assertFreshView(view -> assertThat(view.getRevision()).isEqualTo(revision));
    assertDuringCommits(
        (transaction, serial) -> transaction.put(devices, "0", new Device("acme", serial + 1)),
        view ->
            assertThat(view.getRow(devices, "0").orElseThrow().modRevision())
                .isEqualTo(view.getRevision()));
  }

  /** etcd-io/etcd#18089, etcd-io/etcd#19179. */
  @Test
  void compactionAtRevisionOfDeleteForcesReload() throws IOException {
    long loadedRevision = mirror.readFresh(view -> view.getRevision()).value();
    RevisionListener listener = RevisionListener.addTo(mirror);
    listener.waitForRevision(loadedRevision);
    long revision = commitAndCompactBehindMirror(transaction -> transaction.delete(devices, "0"));
    assertFreshView(view -> assertThat(view.get(devices, "0")).isEmpty());
    assertFreshView(view -> assertThat(view.count(byOwner)).isZero());
    listener.waitForRevision(revision);
    assertThat(listener.getReloadRevisions()).containsExactly(loadedRevision, revision);
  }

  /** etcd-io/etcd#17529. */
  @Test
  void hundredsOfListenersMissNoCommitWhenStreamBytesAreLost() throws IOException {
    List<RevisionListener> listeners =
        Stream.generate(() -> RevisionListener.addTo(mirror)).limit(300).toList();
    List<Long> revisions = new ArrayList<>();
    for (int round = 0; round < 3; round++) {
      ProxyNetwork.Partition partition = blockMirrorInput(getNodeNames());
      for (int serial = 1; serial <= 20; serial++) {
        revisions.add(putDevice("0", "acme", serial));
      }
      healPartition(partition);
      listeners.forEach(listener -> listener.waitForRevision(revisions.getLast()));
    }
    assertThat(listeners)
        .allSatisfy(listener -> assertThat(listener.getCommitRevisions()).isEqualTo(revisions));
  }

  /** etcd-io/etcd#22264. Every commit completes while a subscriber of the leader is stalled. */
  @Test
  void laggingSubscriberDoesNotBlockCommits() {
    try (StalledSubscriber subscriber = new StalledSubscriber(getLeaderEndpoint())) {
      long revision = writeLargeValues();
      assertThat(subscriber.getRevision()).isLessThan(revision);
      subscriber.readUntil(revision);
      assertThat(subscriber.getRevision()).isEqualTo(revision);
    }
  }

  /** etcd-io/etcd#16839. Once the log is deleted, the node can send only what it had queued. */
  @Test
  void nodeQueuesBoundedBytesForStalledSubscriber() {
    ServerProcess leader = cluster.waitForLeader();
    try (StalledSubscriber subscriber = new StalledSubscriber(getLeaderEndpoint())) {
      long revision = writeLargeValues();
      cluster.compactHistory();
      // Holds keep compacted history on disk for a while. The current and next segment remain.
      Progress.waitUntil("the deletion of the history", () -> leader.countLogSegments() <= 2);
      subscriber.readUntil(revision);
      assertThat(subscriber.getByteCount())
          .isLessThan((long) LARGE_VALUE_BYTES * LARGE_VALUE_COUNT / 2);
    }
  }

  /** etcd-io/jetcd#1352. */
  @Test
  void listenerResumesAfterLossOfLeaderAndQuorum() throws IOException {
    RevisionListener listener = RevisionListener.addTo(mirror);
    List<ServerProcess> majority =
        Stream.concat(Stream.of(cluster.waitForLeader()), cluster.getNodes().stream())
            .distinct()
            .limit(3)
            .toList();
    majority.forEach(node -> node.getProcess().kill());
    Progress.waitUntil("a stale mirror", () -> mirror.getStatistics().staleness().toSeconds() >= 2);
    for (ServerProcess node : majority) {
      node.start();
    }
    majority.forEach(cluster::waitUntilReady);
    long revision = putDevice("0", "acme", 1);
    listener.waitForRevision(revision);
    assertThat(listener.getCommitRevisions()).containsExactly(revision);
  }

  /** kubernetes/kubernetes#86483. */
  @Test
  void rollingRestartTransfersNoSnapshot() throws IOException {
    long snapshotBytes = mirror.getStatistics().snapshotBytes();
    for (ServerProcess node : cluster.getNodes()) {
      node.getProcess().terminate();
      putDevice(node.getName(), "globex", 0);
      node.start();
      cluster.waitUntilReady(node);
    }
    assertFreshView(view -> assertThat(view.count(byOwner, "globex")).isEqualTo(5));
    assertThat(mirror.getStatistics().reloadCount()).isZero();
    assertThat(mirror.getStatistics().snapshotBytes()).isEqualTo(snapshotBytes);
  }

  /** kubernetes/kubernetes#141736. */
  @Test
  void indexLookupAndRowFetchUseOneRevision() {
    assertDuringCommits(
        (transaction, serial) -> {
          transaction.delete(devices, Integer.toString(serial - 1));
          transaction.put(devices, Integer.toString(serial), new Device("acme", serial));
        },
        view ->
            assertThat(view.find(byOwner, "acme"))
                .singleElement()
                .satisfies(row -> assertThat(view.getRow(devices, row.key())).contains(row)));
  }

  /** fabric8io/kubernetes-client#7265. */
  @Test
  void indexUpdateShowsNoIntermediateState() {
    assertDuringCommits(
        (transaction, serial) ->
            transaction.put(devices, "0", new Device("owner-" + serial / 2, serial)),
        view -> assertThat(view.find(byOwner)).hasSize(1));
  }

  /** opensandbox-group/OpenSandbox#1673. */
  @Test
  void lateCommitReplyDoesNotReviveDeletedRow() {
    mirror.put(devices, "0", new Device("acme", 1));
    String leader = cluster.waitForLeader().getName();

    CompletableFuture<CommitResult<Object>> commit =
        mirror.transactAsync(
            transaction -> {
              transaction.put(devices, "late", new Device("acme", 2));
              transaction.beforeCommit(_ -> blockMirrorInput(List.of(leader)));
              return null;
            });
    Progress.waitUntil(
        "the commit", () -> writer.read(view -> view.get(devices, "late")).value().isPresent());
    long deleteRevision = commitWrites(transaction -> transaction.delete(devices, "late"));
    Progress.waitUntil("the delete", () -> mirror.getStatistics().revision() >= deleteRevision);
    // The stream has ended the commit, but the reply is still held, with this later one behind it.
    CompletableFuture<?> laterReply = mirror.resolveCommitAsync(commit.join().transactionId());
    assertThat(laterReply)
        .failsWithin(Duration.ofMillis(200))
        .withThrowableOfType(TimeoutException.class);
    cluster.getNetwork().removeAllPartitions();
    laterReply.join();
    assertThat(commit.join().revision()).isLessThan(deleteRevision);
    assertFreshView(view -> assertThat(view.get(devices, "late")).isEmpty());
  }

  /** hazelcast/hazelcast#359. Verification rederives every node's indexes from its rows. */
  @Test
  void indexEqualsScanAfterEmptyNodeJoins() throws IOException {
    ServerProcess node = cluster.waitForLeader();
    node.getProcess().kill();
    node.wipeDisk();
    putDevice("1", "acme", 1);
    cluster.compactHistory();
    node.start();
    for (int serial = 0; serial < COMMIT_COUNT; serial++) {
      putDevice(Integer.toString(serial % 7), "owner-" + serial % 3, serial);
    }
    cluster.waitUntilReady(node);
    cluster.verifyReplicas();
    try (Snapshot view = writer.pinSnapshot()) {
      assertThat(view.find(byOwner))
          .hasSize(7)
          .containsExactlyInAnyOrderElementsOf(view.find(devices.selectAll()));
    }
  }

  /** Netflix/hollow#321. */
  @Test
  void indexHandleStaysCurrentAndMemoryStaysFlatOverReloads() throws IOException {
    List<Long> memoryBytes = new ArrayList<>();
    for (int round = 1; round <= 4; round++) {
      Device device = new Device("owner-" + round, round);
      Snapshot abandonedSnapshot = Progress.retryOperation("a view", mirror::pinSnapshot);
      commitAndCompactBehindMirror(transaction -> transaction.put(devices, "0", device));
      assertFreshView(
          view ->
              assertThat(view.find(byOwner, device.owner()))
                  .extracting(Row::value)
                  .containsExactly(device));
      assertFreshView(view -> assertThat(view.count(byOwner)).isEqualTo(1));
      assertThat(mirror.getStatistics().reloadCount()).isEqualTo(round);
      // memoryBytes covers only the current copy. An open snapshot must not keep the old one.
      assertThatThrownBy(() -> abandonedSnapshot.find(byOwner))
          .isInstanceOfSatisfying(
              UnavailableException.class,
              failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.VIEW_EXPIRED));
      memoryBytes.add(mirror.getStatistics().memoryBytes());
    }
    // Each loader thread that happens to take part reserves a region of its own.
    assertThat(Collections.max(memoryBytes) - Collections.min(memoryBytes))
        .isLessThan(MAX_LOADER_REGION_BYTES);
  }

  /** cilium/cilium#3011. */
  @Test
  void subscriptionCannotSkipCompactedRevisions() {
    try (StalledSubscriber subscriber = new StalledSubscriber(getLeaderEndpoint())) {
      putDevice("0", "acme", 1);
      cluster.compactHistory();
      assertThatThrownBy(subscriber::subscribe)
          .cause()
          .isInstanceOfSatisfying(
              RpcException.class,
              failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.COMPACTED));
    }
  }

  /** Runs {@code assertion} on views of the mirror while the writer commits {@code writes}. */
  private void assertDuringCommits(
      BiConsumer<Transaction, Integer> writes, Consumer<View> assertion) {
    CompletableFuture<Void> commits =
        CompletableFuture.runAsync(
            () ->
                IntStream.rangeClosed(1, COMMIT_COUNT)
                    .forEach(
                        serial -> commitWrites(transaction -> writes.accept(transaction, serial))));
    do {
      try (Snapshot view = Progress.retryOperation("a view", mirror::pinSnapshot)) {
        assertion.accept(view);
      }
    } while (!commits.isDone());
    commits.join();
  }

  private long commitAndCompactBehindMirror(Consumer<Transaction> writes) throws IOException {
    // Nodes keep the history after a recently loaded snapshot, so the mirror must first leave it.
    commitWrites(transaction -> transaction.put(Table.RAW, "unrelated", new byte[0]));
    Progress.retryOperation("a fresh read", () -> mirror.readFresh(View::getRevision));
    ProxyNetwork.Partition partition = blockMirrorInput(getNodeNames());
    long revision = commitWrites(writes);
    cluster.compactHistory();
    healPartition(partition);
    return revision;
  }

  private long putDevice(String key, String owner, int serial) {
    return commitWrites(transaction -> transaction.put(devices, key, new Device(owner, serial)));
  }

  private void assertFreshView(Consumer<View> assertion) {
    Progress.retryOperation(
        "a fresh read",
        () ->
            mirror.readFresh(
                view -> {
                  assertion.accept(view);
                  return true;
                }));
  }

  private static long commitWrites(Consumer<Transaction> writes) {
    return Progress.retryOperation("a commit", () -> writer.write(writes).revision());
  }

  private static long writeLargeValues() {
    Random random = new Random(1);
    byte[] value = new byte[LARGE_VALUE_BYTES];
    for (int index = 0; index < LARGE_VALUE_COUNT; index++) {
      random.nextBytes(value);
      commitWrites(transaction -> transaction.put(Table.RAW, "large", value));
    }
    return commitWrites(transaction -> transaction.delete(Table.RAW, "large"));
  }

  private static ProxyNetwork.Partition blockMirrorInput(List<String> senders) {
    ProxyNetwork.Partition partition =
        new ProxyNetwork.Partition(Set.copyOf(senders), Set.of(MIRROR_NAME), true);
    cluster.getNetwork().addPartition(partition);
    return partition;
  }

  /** Ends {@code partition} and discards the bytes that it held. */
  private static void healPartition(ProxyNetwork.Partition partition) throws IOException {
    cluster.getNetwork().resetConnections(partition);
    cluster.getNetwork().removePartition(partition);
  }

  private static Endpoint getLeaderEndpoint() {
    return cluster.getAddress().endpoints().get(cluster.waitForLeader().getNodeId() - 1);
  }

  private static List<String> getNodeNames() {
    return cluster.getNodes().stream().map(ServerProcess::getName).toList();
  }

  private static List<String> getFollowerNames() {
    String leader = cluster.waitForLeader().getName();
    return getNodeNames().stream().filter(name -> !name.equals(leader)).toList();
  }
}
