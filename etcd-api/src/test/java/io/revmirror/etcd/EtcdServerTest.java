package io.revmirror.etcd;

import static io.revmirror.etcd.EtcdConnection.toBytes;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import io.grpc.stub.ClientCalls;
import io.revmirror.client.BulkWriter;
import io.revmirror.client.CommitResult;
import io.revmirror.client.Mirror;
import io.revmirror.client.ReadResult;
import io.revmirror.client.Table;
import io.revmirror.client.View;
import io.revmirror.client.admin.AdminClient;
import io.revmirror.engine.ExpectedFailure;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.Limits;
import io.revmirror.etcd.api.CompactionRequest;
import io.revmirror.etcd.api.DeleteRangeRequest;
import io.revmirror.etcd.api.HealthCheckRequest;
import io.revmirror.etcd.api.HealthCheckResponse;
import io.revmirror.etcd.api.HealthGrpc;
import io.revmirror.etcd.api.KVGrpc;
import io.revmirror.etcd.api.MaintenanceGrpc;
import io.revmirror.etcd.api.MemberStatusRequest;
import io.revmirror.etcd.api.PutRequest;
import io.revmirror.etcd.api.PutResponse;
import io.revmirror.etcd.api.RangeRequest;
import io.revmirror.etcd.api.RangeResponse;
import io.revmirror.etcd.api.TxnRequest;
import io.revmirror.etcd.api.WatchCreateRequest;
import io.revmirror.etcd.api.WatchGrpc;
import io.revmirror.etcd.api.WatchProgressRequest;
import io.revmirror.etcd.api.WatchRequest;
import io.revmirror.etcd.api.WatchResponse;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tests what a comparison with etcd cannot: indexes, mirrors, limits and failures. */
class EtcdServerTest {
  private static final Table<String> DEVICES = Table.ofStrings("devices/");

  @TempDir Path directory;
  private EtcdCluster cluster;
  private int followerId;
  private EtcdConnection etcd;
  private Mirror mirror;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new EtcdCluster(directory, 3);
    followerId = cluster.getFollowerId();
    etcd = new EtcdConnection(cluster.getAddress(followerId));
    mirror = Mirror.builder().endpoints(cluster.getStore().getEndpoints()).connect();
  }

  @AfterEach
  void stopCluster() {
    mirror.close();
    etcd.close();
    cluster.close();
  }

  /** jetcd's election client calls this service. An empty request is enough to find it. */
  @Test
  void electionServiceExists() {
    MethodDescriptor<PutRequest, PutResponse> method =
        KVGrpc.getPutMethod().toBuilder().setFullMethodName("v3electionpb.Election/Leader").build();
    ManagedChannel channel = PolledWatch.openChannel(cluster.getAddress(followerId));
    Throwable failure =
        catchThrowable(
            () ->
                ClientCalls.blockingUnaryCall(
                    channel, method, CallOptions.DEFAULT, PutRequest.getDefaultInstance()));
    channel.shutdownNow();

    ExpectedFailure.assertFails(
        "UNIMPLEMENTED",
        () ->
            assertThat(Status.fromThrowable(failure).getCode())
                .isNotEqualTo(Status.Code.UNIMPLEMENTED));
  }

  @Test
  void writesMaintainIndexesAndConflictWithTransactions() {
    mirror.createIndex(
        IndexSpec.of("by_serial", "devices/", IndexField.ofJson("/serial")).asUnique());
    mirror.waitForIndex("by_serial", Duration.ofMinutes(1));

    CommitResult<Long> result =
        mirror.transact(
            transaction -> {
              long count = transaction.count(DEVICES.getIndex("by_serial"), "s1");
              if (count == 0) {
                etcd.putRow("devices/1", "{\"serial\":\"s1\"}");
              }
              transaction.put(Keys.fromString("count"), new byte[] {(byte) count});
              return count;
            });
    assertThat(result.value()).isEqualTo(1);
    assertThatThrownBy(() -> etcd.putRow("devices/2", "{\"serial\":\"s1\"}"))
        .hasMessageStartingWith("FAILED_PRECONDITION: UNIQUE_VIOLATION");
    assertThatThrownBy(() -> etcd.putRow("devices/2", "not JSON"))
        .hasMessageContainingAll("INVALID_ARGUMENT: INVALID_VALUE", "devices/2", "by_serial");
    assertThat(mirror.readFresh(View::getRevision).value()).isEqualTo(result.revision());
  }

  @Test
  void refusesRequestsOverALimitAndChangesNothing() {
    TxnRequest.Builder manyPuts = TxnRequest.newBuilder();
    IntStream.range(0, 4097)
        .forEach(
            index ->
                manyPuts
                    .addSuccessBuilder()
                    .getRequestPutBuilder()
                    .setKey(toBytes("key" + index))
                    .setValue(toBytes("v".repeat(600))));

    assertThatThrownBy(() -> etcd.getKv().txn(manyPuts.build()))
        .hasMessageContaining("too many operations");
    assertThatThrownBy(() -> etcd.getKv().txn(manyPuts.removeSuccess(0).build()))
        .hasMessageContaining("request is too large");
    assertThatThrownBy(() -> etcd.putRow("key", "v".repeat(Limits.MAX_VALUE_BYTES + 1)))
        .hasMessageContaining("request is too large");
    assertThatThrownBy(() -> etcd.putRow("k".repeat(Limits.MAX_KEY_BYTES + 1), ""))
        .hasMessageContaining("KEY_TOO_LARGE");
    assertThatThrownBy(
            () ->
                etcd.getKv()
                    .put(PutRequest.newBuilder().setKey(toBytes("key")).setLease(1).build()))
        .hasMessageContainingAll("NOT_FOUND", "requested lease not found");
    assertThat(mirror.readFresh(View::getRevision).value()).isEqualTo(1);
  }

  @Test
  void pagesAtOneRevisionWhileRowsChange() {
    List<String> expectedKeys =
        IntStream.range(100, 200).mapToObj(index -> "devices/" + index).toList();
    long revision =
        mirror
            .write(
                transaction ->
                    expectedKeys.forEach(key -> transaction.put(Keys.fromString(key), new byte[0])))
            .revision();

    RangeRequest.Builder request =
        RangeRequest.newBuilder()
            .setKey(toBytes("devices/"))
            .setRangeEnd(toBytes("devices0"))
            .setLimit(7)
            .setRevision(revision);
    List<String> keys = new ArrayList<>();
    RangeResponse page;
    do {
      mirror.delete(DEVICES, String.valueOf(101 + keys.size()));
      etcd.putRow("devices/" + (102 + keys.size()) + "x", "");
      page = etcd.getKv().range(request.build());
      assertThat(page.getCount()).isEqualTo(expectedKeys.size() - keys.size());
      page.getKvsList().forEach(row -> keys.add(row.getKey().toStringUtf8()));
      request.setKey(toBytes(keys.getLast() + "\0"));
    } while (page.getMore());
    assertThat(keys).isEqualTo(expectedKeys);
  }

  @Test
  void watcherThatStopsReadingMissesNoEvent()
      throws InterruptedException, StatusException, TimeoutException {
    BlockingClientCall<WatchRequest, WatchResponse> stream =
        WatchGrpc.newBlockingV2Stub(etcd.getChannel()).watch();
    stream.write(
        WatchRequest.newBuilder()
            .setCreateRequest(WatchCreateRequest.newBuilder().setKey(toBytes("large")))
            .build());
    assertThat(stream.read(1, MINUTES).getCreated()).isTrue();
    List<Long> expectedRevisions =
        IntStream.range(0, 60).mapToObj(_ -> etcd.putRow("large", "v".repeat(400_000))).toList();

    List<Long> revisions = new ArrayList<>();
    while (revisions.size() < expectedRevisions.size()) {
      stream
          .read(1, MINUTES)
          .getEventsList()
          .forEach(event -> revisions.add(event.getKv().getModRevision()));
    }
    assertThat(revisions).isEqualTo(expectedRevisions);
  }

  @Test
  void fragmentsALargeRevisionAndThenReportsProgress() throws InterruptedException {
    mirror.write(
        transaction ->
            Stream.of("1", "2", "3")
                .forEach(key -> transaction.put(DEVICES, key, "v".repeat(600_000))));
    long lastRevision = etcd.putRow("unwatched", "");
    etcd.createWatcher(
        WatchCreateRequest.newBuilder()
            .setKey(toBytes("devices/"))
            .setRangeEnd(toBytes("devices0"))
            .setStartRevision(1)
            .setFragment(true));
    assertThat(etcd.takeWatchResponse().getCreated()).isTrue();
    assertThat(etcd.takeWatchResponse())
        .matches(response -> response.getFragment() && response.getEventsCount() == 2);
    assertThat(etcd.takeWatchResponse())
        .matches(response -> !response.getFragment() && response.getEventsCount() == 1);

    etcd.sendWatchRequest(
        WatchRequest.newBuilder().setProgressRequest(WatchProgressRequest.getDefaultInstance()));
    WatchResponse progress = etcd.takeWatchResponse();
    assertThat(progress.getWatchId()).isEqualTo(-1);
    assertThat(progress.getHeader().getRevision()).isBetween(lastRevision - 1, lastRevision);
  }

  @Test
  void auditLogHasTheAddressOfACompactCaller() {
    long revision = etcd.putRow("key", "");
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    PrintStream standardError = System.err;
    System.setErr(new PrintStream(log, true, StandardCharsets.UTF_8));
    try {
      etcd.getKv().compact(CompactionRequest.newBuilder().setRevision(revision).build());
    } finally {
      System.setErr(standardError);
    }
    assertThat(log.toString(StandardCharsets.UTF_8))
        .containsPattern("from 127\\.0\\.0\\.1:\\d+: compact to revision " + revision);
  }

  @Test
  void nativeCompactionKeepsOnlyItsOwnRevisionForWatchers() throws InterruptedException {
    etcd.putRow("key", "");
    long revision = mirror.delete(Table.ofStrings(""), "key").revision();
    try (AdminClient admin = AdminClient.create(cluster.getStore().getEndpoints(), null)) {
      admin.compact(Duration.ofMinutes(1)).join();
    }
    WatchCreateRequest.Builder request = WatchCreateRequest.newBuilder().setKey(toBytes("key"));

    etcd.createWatcher(request.setStartRevision(revision - 1));
    assertThat(etcd.takeWatchResponse().getCreated()).isTrue();
    assertThat(etcd.takeWatchResponse())
        .matches(response -> response.getCanceled() && response.getCompactRevision() == revision);

    etcd.createWatcher(request.setStartRevision(revision));
    assertThat(etcd.takeWatchResponse().getCreated()).isTrue();
    assertThat(etcd.takeWatchResponse().getEventsList())
        .map(event -> event.getType() + " " + event.getKv().getModRevision())
        .containsExactly("DELETE " + revision);
  }

  @Test
  void streamBeyondTheLimitOfAConnectionIsRefusedInsteadOfQueued() throws Exception {
    List<BlockingClientCall<?, HealthCheckResponse>> calls = new ArrayList<>();
    for (int callCount = 1; callCount < 1024; callCount++) { // The connection has a watch stream.
      calls.add(
          HealthGrpc.newBlockingV2Stub(etcd.getChannel())
              .watch(HealthCheckRequest.getDefaultInstance()));
    }
    for (BlockingClientCall<?, HealthCheckResponse> call : calls) {
      assertThat(call.read(1, MINUTES)).isNotNull();
    }

    HealthGrpc.HealthBlockingV2Stub health = HealthGrpc.newBlockingV2Stub(etcd.getChannel());
    HealthCheckRequest request = HealthCheckRequest.getDefaultInstance();

    assertThatThrownBy(() -> health.watch(request).read(1, MINUTES))
        .hasMessage("RESOURCE_EXHAUSTED: etcdserver: too many requests");
    assertThat(etcd.putRow("key", "streams leave room for short calls")).isEqualTo(2);

    calls.getFirst().cancel("the test needs a free stream", null);
    assertThat(health.watch(request).read(1, MINUTES)).isNotNull();
  }

  @Test
  void writeBeyondTheLimitOfAConnectionIsRefusedInsteadOfQueued() {
    List<ClientCall<?, ?>> calls = new ArrayList<>();
    for (int callCount = 0; callCount < 1024; callCount++) { // None sends its request.
      var call = etcd.getChannel().newCall(KVGrpc.getPutMethod(), CallOptions.DEFAULT);
      call.start(new ClientCall.Listener<>() {}, new Metadata());
      calls.add(call);
    }

    assertThatThrownBy(() -> etcd.putRow("key", "refused"))
        .hasMessage("RESOURCE_EXHAUSTED: etcdserver: too many requests");

    calls.getFirst().cancel("the test needs a free stream", null);
    assertThat(etcd.putRow("key", "saved")).isEqualTo(2);
  }

  @Test
  void onlyALoneDeleteRangeMayExceedTheCommitLimit() {
    int rowCount = 3000;
    try (BulkWriter writer = mirror.openBulkWriter()) {
      for (int index = 0; index < rowCount; index++) {
        writer.put(Keys.fromString("a".repeat(2000) + index), new byte[0]);
        writer.put(Keys.fromString("b".repeat(1000) + index), new byte[0]);
      }
    }
    DeleteRangeRequest.Builder deletion = DeleteRangeRequest.newBuilder().setKey(toBytes("a"));
    TxnRequest.Builder deletionAndPut = TxnRequest.newBuilder();
    deletionAndPut.addSuccessBuilder().setRequestDeleteRange(deletion.setRangeEnd(toBytes("b")));
    deletionAndPut.addSuccessBuilder().getRequestPutBuilder().setKey(toBytes("c"));
    long revision = mirror.readFresh(View::getRevision).value();

    assertThatThrownBy(() -> etcd.getKv().txn(deletionAndPut.build()))
        .hasMessageContaining("request is too large");
    assertThatThrownBy(() -> etcd.getKv().deleteRange(deletion.setRangeEnd(toBytes("c")).build()))
        .hasMessageContaining("request is too large");
    assertThat(etcd.getKv().deleteRange(deletion.setRangeEnd(toBytes("b")).build()).getDeleted())
        .isEqualTo(rowCount);

    assertThat(mirror.readFresh(view -> view.count(Table.RAW.selectAll())))
        .returns((long) rowCount, ReadResult::value)
        .returns(revision + 1, ReadResult::revision);
  }

  @Test
  void minorityServesOnlySerializableReads() {
    etcd.putRow("key", "saved");
    IntStream.of(1, 2, 3)
        .filter(nodeId -> nodeId != followerId)
        .forEach(cluster.getStore()::stopNode);
    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () ->
                cluster.getStore().getNode(followerId).getStatus().join().topology().leaderId()
                    == 0);

    RangeRequest.Builder range = RangeRequest.newBuilder().setKey(toBytes("key"));
    assertThatThrownBy(() -> etcd.putRow("key", "refused"))
        .hasMessage("UNAVAILABLE: etcdserver: no leader");
    assertThatThrownBy(() -> etcd.getKv().range(range.build()))
        .hasMessage("UNAVAILABLE: etcdserver: no leader");
    assertThat(
            etcd.getKv()
                .range(range.setSerializable(true).build())
                .getKvs(0)
                .getValue()
                .toStringUtf8())
        .isEqualTo("saved");
    assertThat(
            MaintenanceGrpc.newBlockingStub(etcd.getChannel())
                .status(MemberStatusRequest.getDefaultInstance())
                .getErrorsList())
        .containsExactly("etcdserver: no leader");
  }
}
