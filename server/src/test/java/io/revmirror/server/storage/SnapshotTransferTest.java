package io.revmirror.server.storage;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.engine.Engine;
import io.revmirror.engine.compress.CompressionPolicy;
import io.revmirror.engine.snapshot.SnapshotManifest;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.rpc.RpcException;
import io.revmirror.protocol.security.Identity;
import io.revmirror.protocol.security.Role;
import io.revmirror.protocol.snapshot.AttachmentRequest;
import io.revmirror.protocol.snapshot.ChunkReply;
import io.revmirror.protocol.snapshot.ChunkRequest;
import io.revmirror.protocol.snapshot.ManifestReply;
import io.revmirror.protocol.snapshot.ManifestRequest;
import io.revmirror.protocol.transfer.DownloadOptions;
import io.revmirror.protocol.transfer.EngineSink;
import io.revmirror.protocol.transfer.SnapshotDownload;
import io.revmirror.testkit.SimulatedProcess;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Downloads from a leader and two followers that have the same checkpoint of about 12 MB. */
class SnapshotTransferTest extends StorageTestBase {
  private static final int REVISION = 61;
  private static final int VALUE_BYTES = 200_000;
  private static final long SNAPSHOT_BYTES = (REVISION - 1L) * VALUE_BYTES;
  private static final long BUDGET_BYTES_PER_SECOND = 2_000_000;

  private final List<TestNode> nodes = new ArrayList<>();
  private TestNode leader;

  SnapshotTransferTest() {
    super(VALUE_BYTES);
  }

  @BeforeEach
  void startNodes() throws IOException {
    for (int count = 0; count < 3; count++) {
      nodes.add(
          startNode(
              TestNode.SMALL_CONFIG.withSnapshotBytesPerSecond(BUDGET_BYTES_PER_SECOND), REVISION));
      nodes.getLast().writeCheckpoint(false);
    }
    leader = nodes.getLast();
    leader.storage.getSnapshotService().setLeader(true);
  }

  @Test
  void followersServeTheOldestDownloadFirstWithinTheirBudget() {
    long startNanos = scheduler.getNowNanos();
    List<CompletableFuture<Engine>> downloads = new ArrayList<>();
    for (int count = 0; count < 6; count++) {
      downloads.add(startDownload());
      scheduler.runForMillis(1);
    }
    double expectedSeconds = 6.0 * SNAPSHOT_BYTES / (2 * BUDGET_BYTES_PER_SECOND);

    verifyDownload(downloads.getFirst());
    assertThat((scheduler.getNowNanos() - startNanos) / 1e9).isLessThan(expectedSeconds / 4);
    downloads.subList(1, 6).forEach(this::verifyDownload);

    assertThat((scheduler.getNowNanos() - startNanos) / 1e9)
        .isBetween(0.9 * expectedSeconds, 1.3 * expectedSeconds);
    assertThat(getServedBytes(leader)).isZero();
  }

  @Test
  void resumesFromAnotherFollowerWhenASourceDies() {
    CompletableFuture<Engine> download = startDownload();
    scheduler.runForMillis(1200);
    nodes.get(0).close();

    verifyDownload(download);

    assertThat(getServedBytes(nodes.get(0))).isPositive();
    assertThat(getServedCopies()).isLessThan(1.01);
    assertThat(getServedBytes(leader)).isZero();
  }

  @Test
  void leaderServesOnlyOnceNoFollowerCan() {
    CompletableFuture<Engine> download = startDownload();
    scheduler.runForMillis(1200);
    nodes.get(0).close();
    nodes.get(1).close();

    verifyDownload(download);

    assertThat(getServedBytes(leader)).isStrictlyBetween(0L, SNAPSHOT_BYTES);
  }

  @Test
  void idleLeaderServesUntilCommitsResume() {
    leader.storage.getSnapshotService().setLogRate(0);
    CompletableFuture<Engine> download = startDownload();
    scheduler.runForMillis(1000);
    leader.storage.getSnapshotService().setLogRate(1e6);
    scheduler.runForMillis(10);
    long idleBytes = getServedBytes(leader);

    verifyDownload(download);

    assertThat(idleBytes).isGreaterThan(BUDGET_BYTES_PER_SECOND / 2);
    assertThat(getServedBytes(leader)).isEqualTo(idleBytes);
  }

  @Test
  void failsByNameWhenEverySourceIsGone() {
    CompletableFuture<Engine> download = startDownload();
    scheduler.runForMillis(1200);
    nodes.forEach(TestNode::close);

    assertThatThrownBy(() -> scheduler.runUntilDone(download))
        .satisfies(
            error ->
                assertThat(RpcException.from(error).getCode())
                    .isEqualTo(ErrorCode.SNAPSHOT_UNAVAILABLE));
  }

  @Test
  void checkpointFoundDamagedWhileServingIsWrittenAgain() throws IOException {
    TestNode node = nodes.get(0);
    node.disk.corruptByte(node.listFiles("checkpoint-").getFirst(), 100);

    verifyDownload(startDownload());
    node.restart();

    assertThat(node.recovered.hardState().damaged()).isFalse();
    assertThat(node.computeDigest()).isEqualTo(history.computeDigest(REVISION));
    assertThat(node.listFiles("checkpoint-")).hasSize(1);
  }

  @Test
  void onlyStoreNodesReceiveTheAttachment() {
    TestConnection connection = leader.createConnection();
    connection.setIdentity(new Identity("mirror", Role.WRITER, List.of()));

    leader
        .storage
        .getSnapshotService()
        .handleRequest(connection, 1, new ManifestRequest(0, 0), () -> null);
    ManifestReply reply = (ManifestReply) connection.getSentMessages().getLast();
    leader
        .storage
        .getSnapshotService()
        .handleRequest(connection, 2, new ManifestRequest(0, 1), () -> null);

    assertThat(SnapshotManifest.decode(reply.bytes()).attachment()).isEmpty();
    assertLastFailure(connection, ErrorCode.PERMISSION_DENIED);
    leader
        .storage
        .getSnapshotService()
        .handleRequest(connection, 3, new AttachmentRequest(REVISION, 0, false), () -> null);
    assertLastFailure(connection, ErrorCode.PERMISSION_DENIED);
  }

  @Test
  void queuedChunkIsNotSentAfterItsRequesterHasLostAccess() {
    TestConnection connection = leader.createConnection();
    AtomicReference<Failure> refusal = new AtomicReference<>();
    for (int chunkIndex = 0; chunkIndex < 3; chunkIndex++) {
      ChunkRequest request = new ChunkRequest(REVISION, chunkIndex, 0, true, 0, false);
      leader.storage.getSnapshotService().handleRequest(connection, 1, request, refusal::get);
    }
    List<Message> replies = connection.getSentMessages();
    scheduler.runUntil(() -> !replies.isEmpty(), SECONDS.toNanos(5));
    assertThat(replies).singleElement().isInstanceOf(ChunkReply.class);

    refusal.set(new Failure(ErrorCode.NOT_READY, "may lack a revocation"));
    scheduler.runForMillis(5000);

    assertThat(replies.subList(1, replies.size())).containsExactly(refusal.get(), refusal.get());
  }

  @Test
  void nodeWithoutSpaceFetchesNoChunkAndReportsTheCause() throws IOException {
    TestNode node = startNode(2);
    node.disk.setCapacityBytes(node.disk.getUsedBytes() + SNAPSHOT_BYTES / 2);

    assertThatThrownBy(() -> node.installCheckpointOf(nodes.getFirst()))
        .hasRootCauseInstanceOf(IOException.class);
    assertThat(getServedCopies()).isZero();
    assertThat(node.storage.getDownloadFailure()).contains("the snapshot needs");

    node.disk.setCapacityBytes(Long.MAX_VALUE);
    node.installCheckpointOf(nodes.getFirst());
    assertThat(node.storage.getDownloadFailure()).isEmpty();
  }

  private CompletableFuture<Engine> startDownload() {
    SimulatedProcess mirror = startClientProcess();
    List<Endpoint> endpoints = nodes.stream().map(node -> node.endpoint).toList();
    DownloadOptions options =
        new DownloadOptions(endpoints, Hello.forClient(null, "mirror"), 0, 0, 0);
    return SnapshotDownload.start(
            mirror,
            mirror.createEventLoop("loop"),
            mirror.createWorkerPool("worker", 1),
            options,
            manifest -> new EngineSink(manifest, CompressionPolicy.DEFAULT))
        .getResult();
  }

  private void verifyDownload(CompletableFuture<Engine> download) {
    try (Engine engine = scheduler.runUntilDone(download)) {
      assertThat(engine.getRevision()).isEqualTo(REVISION);
      assertThat(engine.getWriterView().recomputeDigest())
          .isEqualTo(history.computeDigest(REVISION));
    }
  }

  private double getServedCopies() {
    return nodes.stream().mapToLong(SnapshotTransferTest::getServedBytes).sum()
        / (double) SNAPSHOT_BYTES;
  }

  private static long getServedBytes(TestNode node) {
    return node.storage.getSnapshotService().getServedBytes();
  }
}
