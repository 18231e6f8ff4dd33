package io.revmirror.server.commit;

import static io.revmirror.server.commit.TestTransaction.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.ExpectedFailure;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.commit.Committed;
import io.revmirror.protocol.commit.Guard;
import io.revmirror.protocol.commit.ResolveRequest;
import io.revmirror.protocol.commit.Resolved;
import io.revmirror.protocol.commit.Write;
import io.revmirror.server.session.PendingSessions;
import io.revmirror.server.validation.CommitException;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CommitOutcomeTest {
  private static final Resolved NOT_COMMITTED = new Resolved(false, 0);
  private static final int SLOW_BATCH_COUNT = 19;

  @AutoClose private final TestLeader leader = new TestLeader(TestLeader.CONFIG);
  private final TestSession session = new TestSession(leader);

  @Test
  void proposedCompactionIsUnknownAfterALeaderChange() {
    session.beginTransaction().putRow("a", "1").expectCommit();
    var compaction = leader.getPipeline().proposeCompactRevision(1, () -> {});
    leader.advanceTime(Duration.ofMillis(1));

    leader.changeLeader(1);

    assertThat(leader.copyState().getCompactRevision()).isOne();
    assertThat(((CommitException) compaction.exceptionNow()).getCode())
        .isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void resendIsAppliedOnce() {
    var increment =
        session.beginTransaction().addWrite(new Write.Increment(Keys.fromString("c"), "/n", 1));
    var first = increment.submit();
    var whilePending = increment.submit();
    assertThat(whilePending).isNotDone();
    leader.commitAll();
    leader.compactHistory();
    leader.restartFromCheckpoint();

    assertThat(increment.call())
        .isEqualTo(
            new Committed(((Committed) first.resultNow()).revision(), Committed.UNKNOWN_COUNT))
        .isEqualTo(whilePending.resultNow());
    assertThat(leader.getValue("c")).isEqualTo("{\"n\":1}");
  }

  @Test
  void resolvedIdCannotCommitLater() {
    var delayed = session.beginTransaction().putRow("a", "1");
    assertThat(leader.resolveOutcome(delayed.getId())).isEqualTo(NOT_COMMITTED);
    leader.restartFromCheckpoint();
    delayed.expectFailure(ErrorCode.TRANSACTION_FENCED);
    raiseWatermark();
    delayed.expectFailure(ErrorCode.OUTCOME_EXPIRED);
    assertThat(leader.getValue("a")).isNull();
  }

  @Test
  void guardFailureIsFinalForItsId() {
    session.beginTransaction().putRow("a", "1").expectCommit();
    var guarded =
        session
            .beginTransaction()
            .addGuard(new Guard.KeyAbsent(Keys.fromString("a")))
            .putRow("b", "");
    guarded.expectFailure(ErrorCode.GUARD_FAILED);
    session.beginTransaction().deleteRow("a").expectCommit();
    guarded.expectFailure(ErrorCode.TRANSACTION_FENCED);
  }

  @Test
  void noReplyRevealsPendingStateThatIsLost() {
    var put = session.beginTransaction().putRow("a", "1");
    var putReply = put.submit();
    var resolveReply = leader.submit(0, new ResolveRequest(put.getId()));
    var guardReply =
        session.beginTransaction().addGuard(new Guard.KeyAbsent(Keys.fromString("a"))).submit();
    var read = leader.getPipeline().submitProcedure(0, 0, draft -> draft.countRows(KeyRange.ALL));
    leader.advanceTime(Duration.ofSeconds(1));
    leader.changeLeader(0);

    assertFailure(putReply.resultNow(), ErrorCode.OUTCOME_UNKNOWN);
    assertFailure(resolveReply.resultNow(), ErrorCode.NOT_LEADER);
    assertThat(((Failure) guardReply.resultNow()).code())
        .isIn(ErrorCode.OUTCOME_UNKNOWN, ErrorCode.NOT_LEADER);
    assertThat(((CommitException) read.exceptionNow()).getCode()).isEqualTo(ErrorCode.NOT_LEADER);
    assertThat(leader.resolveOutcome(put.getId())).isEqualTo(NOT_COMMITTED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void repeatedRequestsShareASearchThatOutlastsThem(int gapSeconds) {
    long revision = leader.getView().getRevision() + SLOW_BATCH_COUNT;
    TransactionId id = commitAfterSlowHistory();
    Message reply = null;
    for (int count = 0; count < 20 && !(reply instanceof Resolved); count++) {
      reply = resolveWithinReplyTimeout(id);
      leader.advanceTime(Duration.ofSeconds(gapSeconds));
    }

    assertThat(reply).isEqualTo(new Resolved(true, revision));
    assertThat(leader.getScannedBatchCount()).isEqualTo(SLOW_BATCH_COUNT);
  }

  @Test
  void searchEndsAfterItsLastRequest() {
    assertFailure(resolveWithinReplyTimeout(commitAfterSlowHistory()), ErrorCode.OVERLOADED);
    leader.advanceTime(Duration.ofMinutes(1));

    assertThat(leader.getScannedBatchCount()).isLessThanOrEqualTo(7);
  }

  /** Returns an acknowledged id whose search takes {@link #SLOW_BATCH_COUNT} seconds. */
  private TransactionId commitAfterSlowHistory() {
    for (int count = 1; count < SLOW_BATCH_COUNT; count++) {
      session.beginTransaction().putRow("a", "value " + count).expectCommit();
    }
    var last = session.beginTransaction().putRow("last", "");
    last.expectCommit();
    raiseWatermark();
    leader.setScanTimePerBatch(Duration.ofSeconds(1));
    return last.getId();
  }

  private Message resolveWithinReplyTimeout(TransactionId id) {
    var reply = leader.submit(0, new ResolveRequest(id));
    leader.commitAll();
    for (int count = 0; count < 30 && !reply.isDone(); count++) {
      leader.advanceTime(Duration.ofMillis(100));
    }
    assertThat(reply).isDone();
    return reply.resultNow();
  }

  @Test
  void acknowledgedIdsResolveFromHistoryAndUnresolvedOnesOutliveIt() {
    var noOp = session.beginTransaction().addGuard(new Guard.KeyAbsent(Keys.fromString("absent")));
    long noOpRevision = noOp.expectCommit();
    assertThat(leader.resolveOutcome(noOp.getId())).isEqualTo(new Resolved(true, noOpRevision));
    var known = session.beginTransaction().putRow("a", "");
    var unknown = session.beginTransaction().putRow("b", "");
    TransactionId unsentId = session.beginTransaction().getId();
    TransactionId lostId = session.beginTransaction().getId();
    long knownRevision = known.expectCommit();
    long unknownRevision = unknown.expectCommit();
    raiseWatermark(unknown.getId(), lostId);

    assertThat(leader.resolveOutcome(known.getId())).isEqualTo(new Resolved(true, knownRevision));
    assertThat(leader.resolveOutcome(unsentId)).isEqualTo(NOT_COMMITTED);
    assertThat(leader.resolveOutcome(noOp.getId())).isEqualTo(new Resolved(true, noOpRevision));

    leader.compactHistory();
    assertFailure(leader.resolveOutcome(noOp.getId()), ErrorCode.OUTCOME_EXPIRED);
    raiseWatermark(known.getId());
    leader.restartFromCheckpoint();
    assertFailure(leader.resolveOutcome(known.getId()), ErrorCode.OUTCOME_EXPIRED);
    assertFailure(leader.resolveOutcome(unsentId), ErrorCode.OUTCOME_EXPIRED);
    assertThat(leader.resolveOutcome(unknown.getId()))
        .isEqualTo(new Resolved(true, unknownRevision));
    assertThat(leader.resolveOutcome(lostId)).isEqualTo(NOT_COMMITTED);
  }

  @Test
  void idBeforeACommitWithoutChangesIsNotCommittedOnlyIfTheWholeSessionIsInTheLog() {
    TransactionId unsentId = session.beginTransaction().getId();
    session.beginTransaction().addGuard(new Guard.KeyAbsent(Keys.fromString("a"))).expectCommit();
    raiseWatermark();
    assertThat(leader.resolveOutcome(unsentId)).isEqualTo(NOT_COMMITTED);

    leader.compactHistory();
    raiseWatermark();

    assertFailure(leader.resolveOutcome(unsentId), ErrorCode.OUTCOME_EXPIRED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void idAfterARetainedCommitOfItsSessionIsNotCommitted(boolean hasLaterNoOp) {
    session.beginTransaction().putRow("a", "").expectCommit();
    leader.compactHistory();
    leader.restartFromCheckpoint();
    session.beginTransaction().putRow("b", "").expectCommit();
    TransactionId unsentId = session.beginTransaction().getId();
    if (hasLaterNoOp) {
      session.beginTransaction().expectCommit();
    }
    leader.changeLeader(0);
    raiseWatermark();

    assertThat(leader.resolveOutcome(unsentId)).isEqualTo(NOT_COMMITTED);
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void compactedCommitThatOvertookRetainedOnesExpires(boolean isNoOp, boolean isRestarted) {
    session.beginTransaction().putRow("a", "").expectCommit();
    var first = session.beginTransaction().putRow("b", "");
    var second = session.beginTransaction().putRow("c", "");
    var third = isNoOp ? session.beginTransaction() : session.beginTransaction().putRow("d", "");
    third.expectCommit();
    leader.compactHistory();
    if (isRestarted) {
      leader.restartFromCheckpoint();
    }
    first.expectCommit();
    leader.changeLeader(0);
    second.expectCommit();
    raiseWatermark();

    assertFailure(leader.resolveOutcome(third.getId()), ErrorCode.OUTCOME_EXPIRED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void uncommittedIdResolvesWhileItsHistoryIsRetained(boolean isRestarted) {
    session.beginTransaction().putRow("a", "").expectCommit();
    leader.compactHistory();
    if (isRestarted) {
      session.beginTransaction().putRow("b", "").expectCommit();
    }
    TransactionId unsentId = session.beginTransaction().getId();
    raiseWatermark();
    if (isRestarted) {
      leader.restartFromCheckpoint();
    }

    var outcome = leader.resolveOutcome(unsentId);

    // A known issue: journal/bug-uncommitted-id-expires-early.md.
    ExpectedFailure.assertFails(
        "OUTCOME_EXPIRED", () -> assertThat(outcome).isEqualTo(NOT_COMMITTED));
  }

  @Test
  void sessionExpiresAfterADayOfMonotonicTimeAcrossLeaders() {
    var early = session.beginTransaction().putRow("a", "");
    long revision = early.expectCommit();
    leader.compactHistory();
    leader.advanceTime(Duration.ofHours(23));
    TestSession other = new TestSession(leader);
    leader.restartFromCheckpoint();
    assertThat(leader.resolveOutcome(early.getId())).isEqualTo(new Resolved(true, revision));

    leader.advanceTime(Duration.ofHours(2));
    session.beginTransaction().putRow("b", "").expectFailure(ErrorCode.SESSION_EXPIRED);
    assertFailure(leader.resolveOutcome(early.getId()), ErrorCode.OUTCOME_EXPIRED);
    other.beginTransaction().putRow("c", "").expectCommit();
  }

  @Test
  void idThatWasNeverSentResolvesForADayAfterTheClientsIdleLimit() {
    session.beginTransaction().putRow("a", "").expectCommit();
    TransactionId unsentId = session.beginTransaction().getId();
    leader.advanceTime(Duration.ofHours(24).plusMinutes(45));

    assertThat(leader.resolveOutcome(unsentId))
        .isInstanceOfSatisfying(
            Resolved.class, outcome -> assertThat(outcome.committed()).isFalse());
  }

  private void raiseWatermark(TransactionId... unresolved) {
    for (int index = 0; index < PendingSessions.WATERMARK_STEP; index++) {
      session.beginTransaction();
    }
    session.beginTransaction().acknowledgeEarlier(unresolved).putRow("other", "").expectCommit();
  }
}
