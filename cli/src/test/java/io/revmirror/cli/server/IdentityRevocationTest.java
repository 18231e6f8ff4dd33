package io.revmirror.cli.server;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.TlsChannelCredentials;
import io.grpc.stub.BlockingClientCall;
import io.revmirror.cli.certs.CertificateAuthority;
import io.revmirror.cli.monitoring.MonitoringServer;
import io.revmirror.client.StoreClient;
import io.revmirror.client.Table;
import io.revmirror.client.admin.AdminClient;
import io.revmirror.client.admin.RecoveryOptions;
import io.revmirror.engine.EngineView;
import io.revmirror.engine.ExpectedFailure;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.Keys;
import io.revmirror.etcd.EtcdServer;
import io.revmirror.etcd.api.KVGrpc;
import io.revmirror.etcd.api.PutRequest;
import io.revmirror.etcd.api.RangeRequest;
import io.revmirror.etcd.api.WatchCreateRequest;
import io.revmirror.etcd.api.WatchGrpc;
import io.revmirror.etcd.api.WatchRequest;
import io.revmirror.etcd.api.WatchResponse;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.admin.NodeStatus;
import io.revmirror.protocol.admin.StatusRequest;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.read.GetReply;
import io.revmirror.protocol.read.GetRequest;
import io.revmirror.protocol.rpc.RpcConnection;
import io.revmirror.protocol.rpc.RpcListener;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.SystemEnvironment;
import io.revmirror.protocol.security.Identity;
import io.revmirror.protocol.security.Role;
import io.revmirror.protocol.security.TlsConfig;
import io.revmirror.protocol.snapshot.ChunkRequest;
import io.revmirror.protocol.snapshot.ManifestReply;
import io.revmirror.protocol.snapshot.ManifestRequest;
import io.revmirror.protocol.stream.BatchFrame;
import io.revmirror.protocol.stream.FetchReply;
import io.revmirror.protocol.stream.FetchRequest;
import io.revmirror.protocol.stream.Subscribe;
import io.revmirror.server.embedded.EmbeddedCluster;
import io.revmirror.server.service.StoreService;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Revokes an identity whose calls are open, or whose node is behind. */
class IdentityRevocationTest {
  private static final String HOST = "127.0.0.1";
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final ByteString KEY = ByteString.copyFromUtf8("grant");
  private static final PutRequest PUT = PutRequest.newBuilder().setKey(KEY).build();
  private static final RangeRequest LOCAL_READ =
      RangeRequest.newBuilder().setKey(KEY).setSerializable(true).build();

  @TempDir Path directory;
  private final CompletableFuture<Boolean> coreLoopRelease = new CompletableFuture<>();
  TlsConfig nodeTls;
  private TlsConfig adminTls;
  TlsConfig writerTls;
  private EmbeddedCluster cluster;
  private Environment environment;
  private StoreService follower;
  private EtcdServer etcdServer;
  private ManagedChannel channel;

  @BeforeEach
  void startCluster() throws Exception {
    CertificateAuthority authority = CertificateAuthority.create(directory.resolve("certs"));
    Duration validity = Duration.ofDays(1);
    nodeTls =
        authority.issueCertificate(
            new Identity("node", Role.NODE, List.of()), List.of(HOST), validity);
    adminTls =
        authority.issueCertificate(
            new Identity("admin", Role.ADMIN, List.of()), List.of(), validity);
    writerTls =
        authority.issueCertificate(
            new Identity("writer", Role.WRITER, List.of()), List.of(), validity);
    modifyCertificates(TlsConfig.ofDirectory(directory.resolve("certs/authority")));
    cluster = EmbeddedCluster.start(directory, 3, nodeTls, UnaryOperator.identity());
    environment = SystemEnvironment.create(nodeTls);
    int followerId = cluster.waitUntilReady() % 3 + 1;
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      StoreService store = cluster.getNode(nodeId).getService().join();
      EtcdServer server = EtcdServer.start(new Endpoint(HOST, 0), store, environment);
      if (nodeId == followerId) {
        follower = store;
        etcdServer = server;
      } else {
        server.close(); // It has installed the handler of forwarded writes.
      }
    }
    channel =
        Grpc.newChannelBuilderForAddress(
                HOST,
                etcdServer.getPort(),
                TlsChannelCredentials.newBuilder()
                    .trustManager(writerTls.caFile().toFile())
                    .keyManager(writerTls.certificateFile().toFile(), writerTls.keyFile().toFile())
                    .build())
            .build();
    waitForEarlierCalls();
  }

  /** Runs before the cluster starts. */
  void modifyCertificates(TlsConfig authorityTls) throws Exception {}

  @AfterEach
  void stopCluster() {
    coreLoopRelease.complete(true);
    channel.shutdownNow();
    etcdServer.close();
    cluster.close();
    environment.close();
  }

  @Test
  void callsOpenedBeforeTheRevocationAreRefused() throws Exception {
    CompletableFuture<Status> putStatus = new CompletableFuture<>();
    CompletableFuture<Status> readStatus = new CompletableFuture<>();
    CompletableFuture<Status> idleStatus = new CompletableFuture<>();
    ClientCall<PutRequest, ?> put = sendHeaders(KVGrpc.getPutMethod(), putStatus);
    ClientCall<RangeRequest, ?> read = sendHeaders(KVGrpc.getRangeMethod(), readStatus);
    sendHeaders(KVGrpc.getRangeMethod(), idleStatus);
    waitForEarlierCalls();

    revokeWriter();
    follower.openLinearizableView().join().close();
    put.sendMessage(PUT);
    put.halfClose();
    read.sendMessage(LOCAL_READ);
    read.halfClose();

    for (CompletableFuture<Status> status : List.of(putStatus, readStatus, idleStatus)) {
      assertThat(status.get(1, MINUTES).getCode())
          .isIn(Status.Code.UNAUTHENTICATED, Status.Code.UNAVAILABLE);
    }
    assertRowIsAbsent();
  }

  @Test
  void watchGetsNoLaterCommit() throws Exception {
    BlockingClientCall<WatchRequest, WatchResponse> watch;
    try (StoreClient admin = connectAdmin()) {
      admin.put(Table.ofStrings(""), "other", "");
      watch = WatchGrpc.newBlockingV2Stub(channel).watch();
      watch.write(
          WatchRequest.newBuilder()
              .setCreateRequest(WatchCreateRequest.newBuilder().setKey(KEY))
              .build());
      assertThat(watch.read(1, MINUTES).getCreated()).isTrue();

      revokeWriter();
      admin.put(Table.ofStrings(""), "grant", "secret");
    }

    assertThatThrownBy(() -> watch.read(1, MINUTES))
        .hasMessageMatching("(?s)UNA(UTHENTICATED|VAILABLE).*");
  }

  @Test
  void nodeThatIsBehindNeitherWritesNorReadsForTheIdentity() {
    blockFollowerCoreLoop();
    revokeWriter();

    assertThatThrownBy(
            () ->
                KVGrpc.newBlockingStub(channel)
                    .withDeadlineAfter(Duration.ofSeconds(1))
                    .range(LOCAL_READ))
        .hasMessageStartingWith("DEADLINE_EXCEEDED");
    assertThatThrownBy(() -> KVGrpc.newBlockingStub(channel).withDeadlineAfter(TIMEOUT).put(PUT))
        .hasMessage("UNAUTHENTICATED: identity 'writer' is revoked");
    coreLoopRelease.complete(true);
    assertRowIsAbsent();
  }

  @Test
  void restartedNodeServesNoHistoryUntilItHasCaughtUp() throws Exception {
    int followerId = follower.getNodeId();
    cluster.stopNode(followerId);
    revokeWriter();
    IntStream.of(1, 2, 3).forEach(cluster::stopNode);
    cluster.startNode(followerId).getService().join();

    try (Environment client = SystemEnvironment.create(writerTls)) {
      RpcConnection connection = connectToFollower(client);
      for (Message request :
          List.of(new Subscribe(1, 0, Subscribe.Mode.REPLICA), new ManifestRequest(0, 0))) {
        assertThat(connection.call(request, TIMEOUT.toNanos()).join())
            .isEqualTo(new Failure(ErrorCode.NOT_READY, "node " + followerId + " is recovering"));
      }
    }
  }

  @Test
  void nodeThatMissesTheRevocationSendsNoHistoryOnceItHasReturned() {
    putRows(1, "secret");
    try (Environment client = SystemEnvironment.create(writerTls)) {
      RpcConnection connection = connectToFollower(client);
      assertThat(call(connection, new FetchRequest(1))).isNotEqualTo(new FetchReply(List.of()));
      blockFollowerCoreLoop();
      revokeWriter();

      assertThat(call(connection, new FetchRequest(1))).isEqualTo(new FetchReply(List.of()));
      for (Message request :
          List.of(
              new Subscribe(1, 0, Subscribe.Mode.REPLICA),
              new ManifestRequest(0, 0),
              new ChunkRequest(2, 0, 0, true, 0, false))) {
        assertThat(call(connection, request))
            .isInstanceOfSatisfying(
                Failure.class,
                failure -> assertThat(failure.message()).endsWith("may lack a revocation"));
      }
    }
  }

  @Test
  void nodeWithoutAMajoritySendsRowsOnlyToOtherNodes() throws Exception {
    putRows(1, "secret");
    try (StoreClient admin = connectAdmin()) {
      admin.createIndex(IndexSpec.of("failing", "", IndexField.ofJson("/a")));
    }
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                follower.getStatus().join().indexes().stream()
                    .anyMatch(index -> index.failure().contains("row-0")));
    GetRequest get = new GetRequest(1, Keys.fromString("row-0"));
    try (Environment client = SystemEnvironment.create(writerTls);
        Environment node = SystemEnvironment.create(nodeTls)) {
      RpcConnection connection = connectToFollower(client);
      long revision = ((GetReply) call(connection, get)).revision();
      stopOtherNodes();

      assertThat(call(connection, get)).isInstanceOf(Failure.class);
      assertThatThrownBy(this::waitForEarlierCalls).hasMessageStartingWith("UNAVAILABLE");
      assertThat(
              ((NodeStatus) call(connection, new StatusRequest())).indexes().getFirst().failure())
          .isEmpty();
      assertThat(call(connectToFollower(node), new ManifestRequest(0, 0)))
          .isInstanceOf(ManifestReply.class);

      startOtherNodes();
      await()
          .atMost(TIMEOUT)
          .until(
              () ->
                  call(connection, get) instanceof GetReply reply && reply.revision() == revision);
    }
  }

  @Test
  void nodeThatMissesTheRevocationOfANodeSendsItNoCheckpoint() throws Exception {
    TlsConfig stolenTls =
        CertificateAuthority.open(directory.resolve("certs"))
            .issueCertificate(
                new Identity("stolen", Role.NODE, List.of()), List.of(HOST), Duration.ofDays(1));
    putRows(1, "secret");
    blockFollowerCoreLoop();
    revokeName("stolen");

    try (Environment thief = SystemEnvironment.create(stolenTls)) {
      Message reply = call(connectToFollower(thief), new ManifestRequest(0, 0));

      // A known issue: journal/bug-isolated-node-serves-revoked-node.md.
      ExpectedFailure.assertFails(
          "ManifestReply", () -> assertThat(reply).isInstanceOf(Failure.class));
    }
  }

  @Test
  void lastNodeRecoversTheRowsAndTheRevocation() throws Exception {
    putRows(1, "secret");
    revokeWriter();
    stopOtherNodes();
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      if (nodeId != follower.getNodeId()) {
        Files.move(cluster.getDataDirectory(nodeId), directory.resolve("lost-" + nodeId));
      }
    }
    startOtherNodes();

    try (AdminClient admin = AdminClient.create(cluster.getEndpoints(), adminTls)) {
      admin.recover(RecoveryOptions.ofAbsentIds(List.of())).join();
    }
    cluster.waitUntilReady();

    try (StoreClient admin = connectAdmin();
        Environment client = SystemEnvironment.create(writerTls)) {
      assertThat(admin.read(view -> view.get(Table.ofStrings("row-"), "0")).value())
          .contains("secret");
      assertThatThrownBy(() -> connectToFollower(client)).hasMessageContaining("is revoked");
    }
  }

  @Test
  void backlogOfAStreamAndAWatchWaitsForAMajority() throws Exception {
    int rowCount = 48;
    BlockingClientCall<WatchRequest, WatchResponse> watch =
        WatchGrpc.newBlockingV2Stub(channel).watch();
    watch.write(
        WatchRequest.newBuilder()
            .setCreateRequest(
                WatchCreateRequest.newBuilder()
                    .setKey(ByteString.copyFromUtf8("row-"))
                    .setRangeEnd(ByteString.copyFromUtf8("row.")))
            .build());
    assertThat(watch.read(1, MINUTES).getCreated()).isTrue();
    AtomicLong streamRevision = new AtomicLong();
    try (Environment client = SystemEnvironment.create(writerTls)) {
      RpcConnection connection =
          connectToFollower(
              client,
              new RpcListener() {
                @Override
                public void onPush(RpcConnection source, Message push) {
                  if (push instanceof BatchFrame frame) {
                    streamRevision.set(frame.batch().getRevision());
                  }
                }
              });
      call(connection, new Subscribe(1, 0, Subscribe.Mode.WATCH));
      connection.setReadEnabled(false);
      long lastRevision = putRows(rowCount, "x".repeat(1_000_000));
      stopOtherNodes();

      connection.setReadEnabled(true);
      AtomicInteger eventCount = new AtomicInteger();
      assertThatThrownBy(
              () -> {
                while (eventCount.get() < rowCount) {
                  eventCount.addAndGet(watch.read(2, SECONDS).getEventsCount());
                }
              })
          .isInstanceOf(TimeoutException.class);
      assertThat(streamRevision).hasValueLessThan(lastRevision);

      startOtherNodes();
      while (eventCount.get() < rowCount) {
        eventCount.addAndGet(watch.read(1, MINUTES).getEventsCount());
      }
      await().atMost(TIMEOUT).until(() -> streamRevision.get() == lastRevision);
    }
  }

  @Test
  void nativeConnectionIsRefused() {
    revokeWriter();
    follower.openLinearizableView().join().close();

    try (Environment client = SystemEnvironment.create(writerTls)) {
      assertThatThrownBy(() -> connectToFollower(client)).hasMessageContaining("is revoked");
    }
  }

  @Test
  void newNodeRefusesItsStatusPage() throws Exception {
    revokeWriter();
    List<Endpoint> endpoints = cluster.getEndpoints();
    try (MonitoringServer server =
        MonitoringServer.start(
            new Endpoint(HOST, 0), cluster.startNode(4), endpoints, environment)) {
      assertThat(getStatusPageCode(server, adminTls)).isEqualTo(200);
      assertThat(getStatusPageCode(server, writerTls)).isEqualTo(403);
    }
  }

  /** The follower then handles no message of the other nodes. */
  private void blockFollowerCoreLoop() {
    CompletableFuture<Boolean> blocked = new CompletableFuture<>();
    Thread testThread = Thread.currentThread();
    await()
        .atMost(TIMEOUT)
        .pollInSameThread()
        .until(
            () -> {
              var _ =
                  follower
                      .openLinearizableView()
                      .thenAccept(
                          view -> {
                            view.close();
                            if (!Thread.currentThread().equals(testThread)
                                && blocked.complete(true)) {
                              coreLoopRelease.join();
                            }
                          });
              return blocked.isDone();
            });
  }

  private static Message call(RpcConnection connection, Message request) {
    return connection.call(request, TIMEOUT.toNanos()).join();
  }

  /** Returns the last revision, which the follower has applied. */
  private long putRows(int rowCount, String value) {
    try (StoreClient admin = connectAdmin()) {
      IntStream.range(0, rowCount)
          .forEach(index -> admin.put(Table.ofStrings("row-"), Integer.toString(index), value));
    }
    try (EngineView view = follower.openLinearizableView().join()) {
      return view.getRevision();
    }
  }

  private void stopOtherNodes() {
    IntStream.of(1, 2, 3).filter(id -> id != follower.getNodeId()).forEach(cluster::stopNode);
    await().atMost(TIMEOUT).until(() -> !cluster.getNode(follower.getNodeId()).isReady());
  }

  private void startOtherNodes() throws IOException {
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      if (nodeId != follower.getNodeId()) {
        cluster.startNode(nodeId).getService().join();
      }
    }
  }

  private RpcConnection connectToFollower(Environment client) {
    return connectToFollower(client, RpcListener.NONE);
  }

  private RpcConnection connectToFollower(Environment client, RpcListener listener) {
    return RpcConnection.connect(
            client.getNetwork(),
            client.createEventLoop("raw-client"),
            cluster.getEndpoints().get(follower.getNodeId() - 1),
            Hello.forClient(null, ""),
            TIMEOUT.toNanos(),
            listener)
        .join();
  }

  private static int getStatusPageCode(MonitoringServer server, TlsConfig tls) throws Exception {
    return AccessControlTest.getHttpStatus(
        server, tls.createClientContextBuilder(), "/status.json");
  }

  private <Q, R> ClientCall<Q, R> sendHeaders(
      MethodDescriptor<Q, R> method, CompletableFuture<Status> result) {
    ClientCall<Q, R> call = channel.newCall(method, CallOptions.DEFAULT);
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onClose(Status status, Metadata trailers) {
            result.complete(status);
          }
        },
        new Metadata());
    call.request(1);
    return call;
  }

  private void waitForEarlierCalls() {
    assertThat(KVGrpc.newBlockingStub(channel).range(LOCAL_READ).getCount()).isZero();
  }

  private void revokeWriter() {
    revokeName("writer");
  }

  void revokeName(String name) {
    try (AdminClient admin = AdminClient.create(cluster.getEndpoints(), adminTls)) {
      admin.revokeIdentity(name, TIMEOUT).join();
    }
  }

  private StoreClient connectAdmin() {
    return StoreClient.builder().endpoints(cluster.getEndpoints()).tls(adminTls).connect();
  }

  private void assertRowIsAbsent() {
    try (StoreClient admin = connectAdmin()) {
      assertThat(admin.read(view -> view.get(Table.ofStrings(""), "grant")).value()).isEmpty();
    }
  }
}
