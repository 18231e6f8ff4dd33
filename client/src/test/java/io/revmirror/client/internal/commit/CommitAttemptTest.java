package io.revmirror.client.internal.commit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.client.OutcomeUnknownException;
import io.revmirror.client.UnavailableException;
import io.revmirror.client.internal.ClientContext;
import io.revmirror.client.internal.Failures;
import io.revmirror.client.internal.ScriptedCluster;
import io.revmirror.client.internal.cluster.ClusterConnections;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.commit.CommitDeferred;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.commit.CommitWindow;
import io.revmirror.protocol.commit.Committed;
import io.revmirror.protocol.commit.Conflict;
import io.revmirror.protocol.commit.OpenSession;
import io.revmirror.protocol.commit.ResolveRequest;
import io.revmirror.protocol.commit.Resolved;
import io.revmirror.protocol.commit.RetryTiming;
import io.revmirror.protocol.commit.SessionOpened;
import io.revmirror.protocol.commit.Write;
import io.revmirror.protocol.read.DelayProbe;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CommitAttemptTest {
  private static final CommitPayload PAYLOAD =
      new CommitPayload(
          0,
          List.of(),
          List.of(),
          false,
          false,
          List.of(),
          List.of(new Write.Delete(Keys.fromString("key"))),
          3,
          RetryTiming.UNKNOWN,
          "");
  private Runnable revisionCheck = () -> {};

  @AutoClose private final ScriptedCluster cluster = new ScriptedCluster(3);
  private final CommitSender sender =
      new CommitSender(cluster.context, cluster.connections, new StreamedOutcomes(null));
  private TransactionFuture<Object> callResult = new TransactionFuture<>();
  private CompletableFuture<AttemptResult> attempt;

  @BeforeEach
  void startClient() {
    cluster.nodes.forEach(node -> node.setFixedReply(OpenSession.class, new SessionOpened(7)));
    cluster.startClient();
  }

  @Test
  void isNotSentToAClusterThatLacksItsMinimumRevision() {
    revisionCheck =
        () -> {
          throw Failures.fromCode(ErrorCode.HISTORY_MISMATCH, "omitted");
        };
    int sentCount = cluster.getMessages(CommitRequest.class).size();

    submitAttempt(null);

    assertThat(cluster.getMessages(CommitRequest.class)).hasSize(sentCount);
    assertThat(attempt.exceptionNow()).hasMessageContaining("omitted");
  }

  @Test
  void returnsTheCommittedRevision() {
    submitAttempt(null);
    sendReply(1, CommitRequest.class, new Committed(5));

    assertThat(attempt).isCompletedWithValue(new AttemptResult.Saved(getSentId(), 5, 0));
  }

  @Test
  void canBeCancelledAgainAfterAConflict() {
    submitAttempt(null);
    assertThat(callResult.cancel(false)).isFalse();

    sendReply(1, CommitRequest.class, new Conflict(0, new byte[1], 5, Conflict.NO_GRANT));

    assertThat(attempt.resultNow()).isInstanceOf(AttemptResult.Conflicted.class);
    assertThat(callResult.cancel(false)).isTrue();
  }

  @Test
  void resendsARefusedRequestToTheNextLeaderUnderTheSameId() {
    cluster.getNode(1).setFixedReply(CommitRequest.class, new Failure(ErrorCode.NOT_LEADER, ""));
    submitAttempt(null);
    // Each tick resends the request. Between two ticks, none is in flight.
    cluster.scheduler.runFor(ClientContext.TICK_NANOS / 2);

    cluster.announceLeader(2, 2);
    sendReply(2, CommitRequest.class, new Committed(5));

    assertThat(attempt).isCompletedWithValue(new AttemptResult.Saved(getSentId(), 5, 0));
    assertThat(cluster.getMessages(ResolveRequest.class)).isEmpty();
  }

  @Test
  void resolvesAnUnansweredRequestWithTheNextLeader() {
    submitAttempt(null);
    cluster.announceLeader(2, 2);

    sendReply(1, CommitRequest.class, new Failure(ErrorCode.OVERLOADED, "a late reply"));
    assertThat(attempt).isNotDone();
    sendReply(2, ResolveRequest.class, new Resolved(true, 5));

    assertThat(attempt)
        .isCompletedWithValue(new AttemptResult.Saved(getSentId(), 5, Committed.UNKNOWN_COUNT));
    assertThat(cluster.getMessages(CommitRequest.class)).hasSize(1);
  }

  @ParameterizedTest
  @EnumSource(names = {"OUTCOME_UNKNOWN", "TIMEOUT", "UNAVAILABLE", "INTERNAL"})
  void allowsARetryAfterAnAmbiguousFailureOnlyOnceResolved(ErrorCode code) {
    submitAttempt(null);
    sendReply(1, CommitRequest.class, new Failure(code, ""));
    sendReply(1, ResolveRequest.class, new Failure(ErrorCode.OVERLOADED, ""));
    assertThat(attempt).isNotDone();

    sendReply(1, ResolveRequest.class, new Resolved(false, 0));

    assertThat(attempt.resultNow()).isInstanceOf(AttemptResult.Aborted.class);
    assertThat(cluster.getMessages(CommitRequest.class)).hasSize(1);
  }

  @Test
  void waitsForALeaderUntilTheDeadlineOnceSent() {
    submitAttempt(null);
    cluster.getNode(1).getMachine().killProcess();
    cluster.scheduler.runForMillis(9800);
    assertThat(attempt).isNotDone();

    cluster.scheduler.runForMillis(200);

    assertOutcomeUnknown("NO_QUORUM");
  }

  @Test
  void neverSendsAnAttemptThatFailedWithoutALeader() {
    cluster.announceLeader(2, 0);
    submitAttempt(null);
    cluster.scheduler.runFor(ClusterConnections.MAX_FAILOVER_NANOS);
    assertThat(attempt.exceptionNow()).isInstanceOf(UnavailableException.class);

    cluster.announceLeader(3, 1);

    assertThat(cluster.getMessages(CommitRequest.class)).isEmpty();
  }

  @Test
  void doesNotResolveInAReplacedCluster() {
    submitAttempt(null);

    cluster.nodes.forEach(node -> node.restartInCluster(ScriptedCluster.OTHER_CLUSTER_ID));
    cluster.scheduler.runForMillis(11_000);

    assertOutcomeUnknown("CLUSTER_MISMATCH");
    assertThat(cluster.getMessages(ResolveRequest.class)).isEmpty();
  }

  @Test
  void resolvesInARecoveredCluster() {
    submitAttempt(null);

    cluster.nodes.forEach(cluster::recoverNode);
    cluster.scheduler.runForMillis(500);

    assertThat(cluster.getMessages(ResolveRequest.class)).hasSize(1);
  }

  @Test
  void doesNotReportACommitBelowTheRevisionFloorAsSaved() {
    cluster.connections.raiseMinReadRevision(9);
    submitAttempt(null);

    sendReply(1, CommitRequest.class, new Committed(5));

    assertOutcomeUnknown("HISTORY_MISMATCH");
  }

  @Test
  void sendsOnlyAfterTheIdIsAnnounced() {
    CompletableFuture<Boolean> announcement = new CompletableFuture<>();
    submitAttempt(_ -> announcement);
    assertThat(cluster.getMessages(CommitRequest.class)).isEmpty();

    announcement.complete(true);
    cluster.runTwoTicks();

    assertThat(cluster.getMessages(CommitRequest.class)).hasSize(1);
  }

  @Test
  void sendsNothingForACancelledCall() {
    callResult.cancel(false);

    submitAttempt(null);

    assertThat(attempt.exceptionNow()).hasMessageContaining("cancelled");
    assertThat(cluster.getMessages(CommitRequest.class)).isEmpty();
  }

  @Test
  void nextAttemptOpensANewSessionAfterAnExpiry() {
    submitAttempt(null);
    sendReply(1, CommitRequest.class, new Failure(ErrorCode.SESSION_EXPIRED, ""));
    assertThat(attempt.resultNow()).isInstanceOf(AttemptResult.Aborted.class);

    submitAttempt(null);

    assertThat(cluster.getMessages(OpenSession.class)).hasSize(2);
  }

  @Test
  void deadlineIsOnTheLeadersClockAndAnExpiredRequestIsResentWithANewReading() {
    submitAttempt(null);
    // The node's clock read 0 a second before the call, and 2.5% of the interval is deducted.
    assertThat(cluster.getMessages(CommitRequest.class).getLast().admission().deadlineNanos())
        .isBetween(MILLISECONDS.toNanos(10_700), MILLISECONDS.toNanos(10_725));

    cluster.getNode(1).pushMessage(new CommitWindow(CommitWindow.MAX_SIZE, SECONDS.toNanos(100)));
    sendReply(1, CommitRequest.class, new Failure(ErrorCode.REQUEST_EXPIRED, ""));

    CommitRequest resent = cluster.getMessages(CommitRequest.class).get(1);
    assertThat(resent.transactionId()).isEqualTo(getSentId());
    assertThat(resent.admission().deadlineNanos())
        .isBetween(MILLISECONDS.toNanos(109_600), MILLISECONDS.toNanos(109_653));
  }

  @Test
  void attemptThatWaitsForAHotEntryLeavesTheAdvertisedWindow() {
    cluster.getNode(1).pushMessage(new CommitWindow(1, 0));
    submitAttempt(null);
    CompletableFuture<?> admission = sender.requestSlots(SECONDS.toNanos(10)).getAdmission();
    cluster.runTwoTicks();
    assertThat(admission).isNotDone();

    cluster.getNode(1).pushMessage(new CommitDeferred(getSentId()));
    cluster.runTwoTicks();

    assertThat(admission).isCompleted();
  }

  @Test
  void waitingTransactionsAreRefusedWithoutAMajority() {
    cluster.getNode(1).pushMessage(new CommitWindow(1, 0));
    submitAttempt(null);
    CompletableFuture<?> admission = sender.requestSlots(SECONDS.toNanos(60)).getAdmission();

    cluster.announceLeader(2, 0);
    cluster.scheduler.runFor(ClusterConnections.MAX_FAILOVER_NANOS);

    assertThat(admission.exceptionNow()).hasFieldOrPropertyWithValue("code", ErrorCode.NO_QUORUM);
  }

  @Test
  void largeRequestsWaitForTheirOwnWindowAndLetSmallOnesPass() {
    cluster.getNode(1).pushMessage(new CommitWindow(1, 0));
    cluster.runTwoTicks();
    CommitPayload large =
        new CommitPayload(
            0,
            List.of(),
            List.of(),
            false,
            false,
            List.of(),
            List.of(),
            4 << 20,
            RetryTiming.UNKNOWN,
            "");
    TransactionSlots first = sender.requestSlots(SECONDS.toNanos(10));
    assertThat(first.tryMarkSent(large)).isTrue();
    TransactionSlots second = sender.requestSlots(SECONDS.toNanos(10));
    assertThat(second.tryMarkSent(large)).isFalse();

    assertThat(sender.requestSlots(SECONDS.toNanos(10)).getAdmission()).isCompleted();
    first.releaseSlots();
    cluster.runTwoTicks();
    assertThat(second.tryMarkSent(large)).isTrue();
  }

  @Test
  void idThatTimedOutBeforeItsCommitIsRetained() {
    submitAttempt(null);
    callResult.completeExceptionally(new TimeoutException());
    sendReply(1, CommitRequest.class, new Committed(5));

    assertThat(sendNextTransaction().unresolvedSequences()).containsExactly(1L);
  }

  @Test
  void idThatTimedOutBeforeItsConflictIsRetained() {
    submitAttempt(null);
    callResult.completeExceptionally(new TimeoutException());
    sendReply(1, CommitRequest.class, new Conflict(0, new byte[1], 5, Conflict.NO_GRANT));

    assertThat(sendNextTransaction().unresolvedSequences()).containsExactly(1L);
  }

  @Test
  void idThatIsReportedAsUnknownAfterItsCommitIsRetained() {
    submitAttempt(null);
    sendReply(1, CommitRequest.class, new Committed(5));
    TransactionFuture<Object> firstResult = callResult;
    assertThat(sendNextTransaction().acknowledgedSequence()).isZero();

    firstResult.abortWith(new TimeoutException());

    assertThat(sendNextTransaction().unresolvedSequences()).containsExactly(1L);
  }

  @Test
  void idWhoseResultWasReturnedIsAcknowledged() {
    submitAttempt(null);
    sendReply(1, CommitRequest.class, new Committed(5));
    callResult.complete("saved");

    CommitRequest next = sendNextTransaction();

    assertThat(next.acknowledgedSequence()).isEqualTo(1);
    assertThat(next.unresolvedSequences()).isEmpty();
  }

  @Test
  void slowAnnouncementLeavesTheWindowUntilItsRequestIsSent() {
    cluster.getNode(1).pushMessage(new CommitWindow(1, 0));
    CompletableFuture<Boolean> announcement = new CompletableFuture<>();
    submitAttempt(_ -> announcement);
    TransactionSlots inner = sender.requestSlots(SECONDS.toNanos(10));
    cluster.runTwoTicks();
    assertThat(inner.getAdmission()).isCompleted();
    inner.releaseSlots();

    announcement.complete(true);
    cluster.runTwoTicks();
    CompletableFuture<?> laterAdmission = sender.requestSlots(SECONDS.toNanos(10)).getAdmission();
    cluster.runTwoTicks();

    assertThat(laterAdmission).isNotDone();
  }

  @Test
  void idleSessionIsRefreshedBeforeAnIdIsAnnounced() {
    cluster.nodes.forEach(node -> node.setFixedReply(DelayProbe.class, new DelayProbe(5)));
    CompletableFuture<TransactionId> announcedId = submitAttemptInIdleSession();
    sendReply(1, CommitRequest.class, new Failure(ErrorCode.OUTCOME_UNKNOWN, ""));
    cluster.announceLeader(2, 2);
    assertThat(announcedId).isNotDone();

    sendReply(2, CommitRequest.class, new Committed(5));
    CommitRequest request = cluster.getMessages(CommitRequest.class).getLast();
    assertThat(announcedId).isCompletedWithValue(request.transactionId());
    assertThat(request.writes()).hasSize(1);
    assertThat(cluster.getMessages(OpenSession.class)).hasSize(1);
  }

  @ParameterizedTest
  @EnumSource(names = {"SESSION_EXPIRED", "PERMISSION_DENIED"})
  void refusedRefreshOpensANewSession(ErrorCode code) {
    CompletableFuture<TransactionId> announcedId = submitAttemptInIdleSession();
    cluster.getNode(1).setFixedReply(OpenSession.class, new SessionOpened(8));
    sendReply(1, CommitRequest.class, new Failure(code, ""));
    assertThat(announcedId).isCompletedWithValue(new TransactionId(8, 1));
  }

  @Test
  void overloadedRefreshFailsTheAttemptAndKeepsTheSession() {
    var _ = submitAttemptInIdleSession();
    sendReply(1, CommitRequest.class, new Failure(ErrorCode.OVERLOADED, ""));
    assertThat(attempt.exceptionNow()).hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);

    CommitRequest refresh = sendNextTransaction();
    assertThat(refresh.writes()).isEmpty();
    assertThat(refresh.acknowledgedSequence()).isEqualTo(2);
    assertThat(cluster.getMessages(OpenSession.class)).hasSize(1);
  }

  /** Returns the id that the attempt will announce. */
  private CompletableFuture<TransactionId> submitAttemptInIdleSession() {
    submitAttempt(null);
    sendReply(1, CommitRequest.class, new Committed(5));
    callResult.complete("saved");
    cluster.scheduler.runFor(MINUTES.toNanos(46));
    callResult = new TransactionFuture<>();
    CompletableFuture<TransactionId> announcedId = new CompletableFuture<>();
    submitAttempt(id -> CompletableFuture.completedFuture(announcedId.complete(id)));
    assertThat(cluster.getMessages(CommitRequest.class).getLast().writes()).isEmpty();
    return announcedId;
  }

  private CommitRequest sendNextTransaction() {
    callResult = new TransactionFuture<>();
    submitAttempt(null);
    return cluster.getMessages(CommitRequest.class).getLast();
  }

  private void submitAttempt(@Nullable Function<TransactionId, CompletableFuture<?>> idAnnouncer) {
    long deadlineNanos = cluster.context.getNanoTime() + SECONDS.toNanos(10);
    TransactionSlots slots = sender.requestSlots(SECONDS.toNanos(10));
    assertThat(slots.tryMarkSent(PAYLOAD)).isTrue();
    attempt =
        sender.submitAttempt(
            new CommitSubmission(
                PAYLOAD,
                Conflict.NO_GRANT,
                deadlineNanos,
                slots,
                callResult,
                revisionCheck,
                idAnnouncer));
    cluster.runTwoTicks();
  }

  private void sendReply(int nodeId, Class<? extends Message> requestType, Message reply) {
    cluster.getNode(nodeId).getRequests(requestType).getLast().sendReply(reply);
    cluster.runTwoTicks();
  }

  private TransactionId getSentId() {
    return cluster.getMessages(CommitRequest.class).getFirst().transactionId();
  }

  private void assertOutcomeUnknown(String expectedCause) {
    assertThat(attempt.exceptionNow())
        .isInstanceOf(OutcomeUnknownException.class)
        .hasMessageContainingAll(getSentId().toString(), expectedCause);
  }
}
