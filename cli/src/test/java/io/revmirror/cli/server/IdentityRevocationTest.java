package io.revmirror.cli.server;

import static java.util.concurrent.TimeUnit.MINUTES;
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
import io.revmirror.engine.ExpectedFailure;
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
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.rpc.RpcConnection;
import io.revmirror.protocol.rpc.RpcListener;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.SystemEnvironment;
import io.revmirror.protocol.security.Identity;
import io.revmirror.protocol.security.Role;
import io.revmirror.protocol.security.TlsConfig;
import io.revmirror.protocol.snapshot.ManifestRequest;
import io.revmirror.protocol.stream.Subscribe;
import io.revmirror.server.embedded.EmbeddedCluster;
import io.revmirror.server.service.StoreService;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
    await().atMost(TIMEOUT).until(follower::isLagging);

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
  void nodeThatIsCutOffRefusesASubscription() {
    follower.openLinearizableView().join().close();
    try (Environment client = SystemEnvironment.create(writerTls)) {
      RpcConnection connection = connectToFollower(client);
      blockFollowerCoreLoop();
      revokeWriter();

      Message reply =
          connection.call(new Subscribe(1, 0, Subscribe.Mode.REPLICA), TIMEOUT.toNanos()).join();

      ExpectedFailure.assertFails(
          "Subscribed", () -> assertThat(reply).isInstanceOf(Failure.class));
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
            new Endpoint(HOST, 0),
            cluster.startNode(4),
            endpoints,
            environment.getTlsReloader().orElseThrow())) {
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

  private RpcConnection connectToFollower(Environment client) {
    return RpcConnection.connect(
            client.getNetwork(),
            client.createEventLoop("raw-client"),
            cluster.getEndpoints().get(follower.getNodeId() - 1),
            Hello.forClient(null, ""),
            TIMEOUT.toNanos(),
            RpcListener.NONE)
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
