package io.revmirror.server.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.revmirror.client.admin.AdminClient;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.Limits;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.admin.AddMemberRequest;
import io.revmirror.protocol.admin.AdminRequest;
import io.revmirror.protocol.admin.LogStatus;
import io.revmirror.protocol.admin.NodeStatus;
import io.revmirror.protocol.admin.RecoverRequest;
import io.revmirror.protocol.admin.RecoveryPlan;
import io.revmirror.protocol.admin.RemoveMemberRequest;
import io.revmirror.protocol.admin.RevocationRequest;
import io.revmirror.protocol.admin.StatusRequest;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.cluster.Member;
import io.revmirror.protocol.cluster.RaftPayload;
import io.revmirror.protocol.commit.Committed;
import io.revmirror.protocol.read.CloseView;
import io.revmirror.protocol.read.CountRequest;
import io.revmirror.protocol.read.GetReply;
import io.revmirror.protocol.read.GetRequest;
import io.revmirror.protocol.read.Probe;
import io.revmirror.protocol.read.ProbeReply;
import io.revmirror.protocol.read.ScanReply;
import io.revmirror.protocol.read.ScanRequest;
import io.revmirror.protocol.rpc.RpcException;
import io.revmirror.server.RawClient;
import io.revmirror.server.embedded.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class ClientConnectionTest {
  @TempDir static Path directory;
  @AutoClose static EmbeddedCluster cluster;
  @AutoClose RawClient client;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = EmbeddedCluster.start(directory, 1);
  }

  @BeforeEach
  void connectClient() {
    client = new RawClient(cluster.getEndpoints().getFirst());
  }

  @Test
  void refusesInvalidHandshakes() {
    UUID clusterId = cluster.getNode(1).getStatus().join().clusterId();
    assertRefused(
        new Hello(Hello.PROTOCOL_VERSION + 1, Hello.Kind.CLIENT, null, 0, ""),
        ErrorCode.UNSUPPORTED_VERSION);
    assertRefused(Hello.forClient(UUID.randomUUID(), ""), ErrorCode.CLUSTER_MISMATCH);
    assertRefused(
        new Hello(Hello.PEER_PROTOCOL_VERSION, Hello.Kind.PEER, null, 2, ""),
        ErrorCode.CLUSTER_MISMATCH);
    assertRefused(Hello.forPeer(clusterId, 1), ErrorCode.INVALID_REQUEST);
  }

  /** Only {@code CLUSTER_MISMATCH} makes an absent node search for its cluster's successor. */
  @Test
  void checksTheClusterIdBeforeTheVersion() {
    UUID clusterId = cluster.getNode(1).getStatus().join().clusterId();
    int version = Hello.PEER_PROTOCOL_VERSION - 2;
    assertRefused(
        new Hello(version, Hello.Kind.PEER, clusterId, 2, ""), ErrorCode.UNSUPPORTED_VERSION);
    assertRefused(
        new Hello(version, Hello.Kind.PEER, UUID.randomUUID(), 2, ""), ErrorCode.CLUSTER_MISMATCH);
  }

  @Test
  void refusesMessagesThatAreNotRequests() {
    assertThat(client.getErrorCode(new RaftPayload(new byte[] {6, 99})))
        .isEqualTo(ErrorCode.INVALID_REQUEST);
    assertThat(client.getErrorCode(new Committed(1))).isEqualTo(ErrorCode.INVALID_REQUEST);
    assertThat(client.getErrorCode(new CountRequest(1, 99, KeyRange.ALL)))
        .isEqualTo(ErrorCode.INDEX_NOT_FOUND);
    assertThat(
            getErrorCodeWithoutDelay(
                new AddMemberRequest(new Member(2, new Endpoint("not a host", 1), true))))
        .isEqualTo(ErrorCode.INVALID_REQUEST);
    assertThat(getErrorCodeWithoutDelay(new RemoveMemberRequest(0, List.of())))
        .isEqualTo(ErrorCode.PRECONDITION_FAILED);
  }

  @Test
  void lateReinstatementIsRefusedAndALiveCallerRepeatsIt() throws InterruptedException {
    try (AdminClient admin = AdminClient.create(cluster.getEndpoints(), null)) {
      admin.revokeIdentity("app", Duration.ofSeconds(60)).join();
      Thread.sleep(2100);

      assertThat(client.getErrorCode(new RevocationRequest("app", false)))
          .isEqualTo(ErrorCode.UNAVAILABLE);
      assertThat(listRevokedNames()).containsExactly("app");

      admin.reinstateIdentity("app", Duration.ofSeconds(60)).join();
      assertThat(listRevokedNames()).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({"false, true", "true, true", "true, false", "false, false"})
  void delayedRequestDoesNotUndoALaterIdentityChange(boolean wasRevoked, boolean isRevoked) {
    try (AdminClient admin = AdminClient.create(cluster.getEndpoints(), null)) {
      setRevoked(admin, wasRevoked);
      try (RawClient delayed = new RawClient(cluster.getEndpoints().getFirst())) {
        setRevoked(admin, isRevoked);

        ErrorCode code = delayed.getErrorCode(new RevocationRequest("app", !isRevoked));

        assertThat(code).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(listRevokedNames().contains("app")).isEqualTo(isRevoked);
      } finally {
        setRevoked(admin, false);
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listMembershipRequests")
  void requestSentBeforeAMembershipChangeIsRefused(AdminRequest request) {
    try (AdminClient admin = AdminClient.create(cluster.getEndpoints(), null)) {
      setRevoked(admin, true);
      setRevoked(admin, false);
    }
    assertThat(client.getErrorCode(request)).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void delayedRemovalDoesNotFollowTheAdditionOfAnExistingMember() {
    try (AdminClient admin = AdminClient.create(cluster.getEndpoints(), null)) {
      Member member = new Member(1, cluster.getEndpoints().getFirst(), true);
      admin.addMember(member, Duration.ofSeconds(60)).join();
    }
    assertThat(client.getErrorCode(new RemoveMemberRequest(1, List.of())))
        .isEqualTo(ErrorCode.UNAVAILABLE);
  }

  /** Repeats {@code request} on a new connection while the node refuses it as late. */
  private static ErrorCode getErrorCodeWithoutDelay(AdminRequest request) {
    return await()
        .atMost(Duration.ofSeconds(60))
        .until(
            () -> {
              try (RawClient caller = new RawClient(cluster.getEndpoints().getFirst())) {
                return caller.getErrorCode(request);
              }
            },
            code -> code != ErrorCode.UNAVAILABLE);
  }

  private static List<AdminRequest> listMembershipRequests() {
    return List.of(
        new AddMemberRequest(new Member(1, cluster.getEndpoints().getFirst(), true)),
        new RemoveMemberRequest(2, List.of()),
        new RecoverRequest(
            new RecoveryPlan(
                new UUID(0, 1), new UUID(0, 2), 1, List.of(), List.of(), 9, 1, 1, true),
            List.of(),
            1,
            0,
            1,
            new LogStatus(1, 1, 1)));
  }

  private static void setRevoked(AdminClient admin, boolean isRevoked) {
    Duration timeout = Duration.ofSeconds(60);
    (isRevoked ? admin.revokeIdentity("app", timeout) : admin.reinstateIdentity("app", timeout))
        .join();
  }

  @Test
  void viewKeepsItsRevisionUntilClosed() {
    GetRequest request = new GetRequest(1, Keys.fromString("pinned"));
    long firstRevision = client.putRow("pinned", new byte[] {1});
    assertThat(((GetReply) client.sendRequest(request)).revision()).isEqualTo(firstRevision);

    client.putRow("pinned", new byte[] {2});
    assertThat(((GetReply) client.sendRequest(request)).row().value()).containsExactly(1);

    client.pushMessage(new CloseView(1));
    assertThat(((GetReply) client.sendRequest(request)).row().value()).containsExactly(2);
  }

  @Test
  void scanPagesAreBoundedByRowsAndBytes() {
    IntStream.range(0, 3).forEach(index -> client.putRow("page/" + index, new byte[600_000]));
    KeyRange range = KeyRange.ofPrefix(Keys.fromString("page/"));

    ScanReply firstPage =
        (ScanReply)
            client.sendRequest(new ScanRequest(1, Keys.ROW_SPACE, range, false, 100, false));
    assertThat(firstPage.rows()).hasSize(2);
    assertThat(firstPage.hasMore()).isTrue();

    ScanReply lastPage =
        (ScanReply)
            client.sendRequest(
                new ScanRequest(
                    1,
                    Keys.ROW_SPACE,
                    range.getRemainingRange(Keys.fromString("page/1"), false),
                    false,
                    1,
                    false));
    assertThat(lastPage.rows()).hasSize(1);
    assertThat(lastPage.hasMore()).isFalse();
  }

  @Test
  void pipelinedReadsMayExceedTheSendBufferLimit() {
    client.putRow("large", new byte[Limits.MAX_VALUE_BYTES]);
    List<CompletableFuture<Integer>> valueSizes =
        IntStream.range(0, 300)
            .mapToObj(
                _ ->
                    client
                        .sendAsync(new GetRequest(1, Keys.fromString("large")))
                        .thenApply(reply -> ((GetReply) reply).row().value().length))
            .toList();
    assertThat(valueSizes)
        .allSatisfy(size -> assertThat(size.join()).isEqualTo(Limits.MAX_VALUE_BYTES));
  }

  @Test
  void resumesReadingAfterTheInFlightLimit() {
    List<CompletableFuture<Message>> replies =
        IntStream.range(0, 20_000).mapToObj(_ -> client.sendAsync(new StatusRequest())).toList();
    assertThat(replies).allMatch(reply -> reply.join() instanceof NodeStatus);
    assertThat(client.sendRequest(new Probe(0, "", 0, 0))).isInstanceOf(ProbeReply.class);
  }

  @Test
  void statusDropsAClientThatProbedOnlyOnce() {
    client.sendRequest(new Probe(0, "STARTING", 0, 0));
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> cluster.getNode(1).getStatus().join().mirrors().isEmpty());
  }

  private static void assertRefused(Hello hello, ErrorCode expectedCode) {
    assertThatThrownBy(() -> new RawClient(cluster.getEndpoints().getFirst(), null, hello))
        .isInstanceOfSatisfying(
            RpcException.class, e -> assertThat(e.getCode()).isEqualTo(expectedCode));
  }

  private static List<String> listRevokedNames() {
    return cluster.getNode(1).getService().join().getRaft().getRevokedNames();
  }
}
