package io.revmirror.server.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.revmirror.client.admin.AdminClient;
import io.revmirror.engine.EngineView;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.Limits;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.cluster.ForwardedPayload;
import io.revmirror.protocol.cluster.ForwardedPayload.Token;
import io.revmirror.server.commit.ProcedureResult;
import io.revmirror.server.embedded.EmbeddedCluster;
import io.revmirror.server.validation.CommitException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreServiceTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final byte[] KEY = Keys.fromString("key");

  @TempDir Path directory;
  private EmbeddedCluster cluster;
  private int leaderId;
  private StoreService follower;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = EmbeddedCluster.start(directory, 3);
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      StoreService service = cluster.getNode(nodeId).getService().join();
      service.setLeaderHandler(
          (value, _) ->
              service
                  .submitProcedure(
                      -1,
                      value.length,
                      draft -> {
                        draft.putRow(KEY, value);
                        return value;
                      })
                  .thenApply(ProcedureResult::value));
    }
    leaderId = cluster.waitUntilReady();
    follower = cluster.getNode(leaderId % 3 + 1).getService().join();
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void followerReadsEachForwardedWriteAndItsHistory() {
    for (byte value = 1; value <= 100; value++) {
      assertThat(follower.callLeader(-1, new byte[] {value}).join()).containsExactly(value);
      try (EngineView view = follower.openLinearizableView().join()) {
        assertThat(view.getRow(KEY).value()).containsExactly(value);
        assertThat(view.getRowsAt(2).getRow(KEY).value()).containsExactly(1);
      }
    }
  }

  @Test
  void compactRevisionSurvivesACheckpointAndARestart() throws IOException {
    follower.callLeader(-1, new byte[1]).join();
    cluster.getNode(leaderId).getService().join().raiseCompactRevision(2, () -> {}).join();
    try (AdminClient admin = AdminClient.create(cluster.getEndpoints(), null)) {
      admin.compact(TIMEOUT).join();
    }
    cluster.stopNode(follower.getNodeId());
    assertThat(cluster.startNode(follower.getNodeId()).getService().join().getCompactRevision())
        .isEqualTo(2);
  }

  @Test
  void delayedRequestIsNotExecuted() {
    Token token = deliverToLeader(new Token(0, 0)).token();
    assertThat(
            deliverToLeader(new Token(token.term(), token.issueNanos() - 2_000_000_001L))
                .isTokenExpired())
        .isTrue();
    assertThat(deliverToLeader(new Token(token.term() - 1, token.issueNanos())).isTokenExpired())
        .isTrue();
    try (EngineView view = follower.openLinearizableView().join()) {
      assertThat(view.getRow(KEY)).isNull();
    }
    assertThat(deliverToLeader(deliverToLeader(new Token(0, 0)).token()).bytes())
        .containsExactly(7);
  }

  @Test
  void tokenThatIsAheadOfTheClockOfTheLeaderIsRefused() {
    Token token = deliverToLeader(new Token(0, 0)).token();

    Token foreignToken = new Token(token.term(), token.issueNanos() + TIMEOUT.toNanos());

    assertThat(deliverToLeader(foreignToken).isTokenExpired()).isTrue();
  }

  @Test
  void deposedLeaderIssuesNoTokenOfALaterTerm() {
    StoreService deposed = cluster.getNode(leaderId).getService().join();
    CompletableFuture<byte[]> response = new CompletableFuture<>();
    deposed.setLeaderHandler((_, _) -> response);
    CompletableFuture<Object> reply = new CompletableFuture<>();
    long term = deposed.getTopology().term();
    deposed
        .getForwarder()
        .handleForwarded(
            new ForwardedPayload(new byte[1], deliverToLeader(new Token(0, 0)).token(), false),
            reply::complete);
    try (AdminClient admin = AdminClient.create(cluster.getEndpoints(), null)) {
      admin.transferLeadership(follower.getNodeId(), TIMEOUT).join();
    }
    await().atMost(TIMEOUT).until(() -> deposed.getTopology().term() > term);

    response.complete(new byte[1]);

    assertThat(((ForwardedPayload) reply.join()).token().term()).isEqualTo(term);
  }

  @Test
  void canceledRequestIsNotForwarded() {
    assertFails(follower.callLeader(-1, new byte[1], TIMEOUT, () -> true), ErrorCode.TIMEOUT);
  }

  @Test
  void forwardedRejectionKeepsItsCode() {
    assertFails(
        follower.callLeader(-1, new byte[Limits.MAX_VALUE_BYTES + 1]), ErrorCode.VALUE_TOO_LARGE);
  }

  @Test
  void lostReplyIsUnknownAndIsNotResent() {
    CompletableFuture<byte[]> receivedRequest = new CompletableFuture<>();
    cluster
        .getNode(leaderId)
        .getService()
        .join()
        .setLeaderHandler(
            (request, _) -> {
              receivedRequest.complete(request);
              return new CompletableFuture<>();
            });
    CompletableFuture<byte[]> call = follower.callLeader(-1, new byte[1]);
    assertThat(receivedRequest).succeedsWithin(TIMEOUT);
    cluster.stopNode(leaderId);

    assertFails(call, ErrorCode.OUTCOME_UNKNOWN);
    cluster.waitUntilReady();
    try (EngineView view = follower.openLinearizableView().join()) {
      assertThat(view.getRow(KEY)).isNull();
    }
  }

  @Test
  void minorityRefusesReadsAndWrites() {
    IntStream.of(1, 2, 3)
        .filter(nodeId -> nodeId != follower.getNodeId())
        .forEach(cluster::stopNode);
    await().atMost(TIMEOUT).until(() -> follower.getTopology().leaderId() == 0);
    List.of(follower.callLeader(-1, new byte[1]), follower.openLinearizableView())
        .forEach(operation -> assertFails(operation, ErrorCode.NO_QUORUM));
    await()
        .atMost(TIMEOUT)
        .until(() -> follower.getStatus().join().detail().startsWith("no leader"));
  }

  @Test
  void writeIsNotQueuedOnceTheFailoverTimeoutHasPassed() {
    IntStream.of(1, 2, 3)
        .filter(nodeId -> nodeId != follower.getNodeId())
        .forEach(cluster::stopNode);
    await().atMost(TIMEOUT).until(() -> follower.getTopology().leaderId() == 0);
    assertFails(follower.callLeader(-1, new byte[1]), ErrorCode.NO_QUORUM);

    CompletableFuture<byte[]> laterCall = follower.callLeader(-1, new byte[1]);

    assertThat(laterCall).isDone();
    assertFails(laterCall, ErrorCode.NO_QUORUM);
  }

  private static void assertFails(CompletableFuture<?> operation, ErrorCode expectedCode) {
    assertThatThrownBy(operation::join)
        .cause()
        .isInstanceOfSatisfying(
            CommitException.class, e -> assertThat(e.getCode()).isEqualTo(expectedCode));
  }

  private ForwardedPayload deliverToLeader(Token token) {
    CompletableFuture<Object> reply = new CompletableFuture<>();
    cluster
        .getNode(leaderId)
        .getService()
        .join()
        .getForwarder()
        .handleForwarded(new ForwardedPayload(new byte[] {7}, token, false), reply::complete);
    return (ForwardedPayload) reply.join();
  }
}
