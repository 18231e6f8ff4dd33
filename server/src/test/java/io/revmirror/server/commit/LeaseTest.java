package io.revmirror.server.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.engine.batch.ChangeCursor;
import io.revmirror.engine.batch.CommitAuthor;
import io.revmirror.engine.lease.LeaseTable;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.Lease;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.server.validation.CommitDraft;
import io.revmirror.server.validation.CommitException;
import io.revmirror.server.validation.WriteRestriction;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeaseTest {
  private static final long LEASE_ID = 7;
  private static final LeaseManager.LeaseCaller CALLER =
      new LeaseManager.LeaseCaller(-1, Lease.UNRESTRICTED_SCOPE_ID, CommitAuthor.STORE, () -> {});

  @AutoClose private final TestLeader leader = new TestLeader(TestLeader.CONFIG);
  private long lastNonce;

  @Test
  void keysAreDeletedTogetherAfterTheLastRenewal() {
    grantLease(10);
    putRows("a", 2, "");
    passSeconds(9);
    assertThat(renewLease()).isTrue();

    passSeconds(9);
    assertThat(getRowCount()).isEqualTo(2);
    long revision = leader.getView().getRevision();
    passSeconds(2);

    assertThat(getRowCount()).isZero();
    assertThat(leader.getView().getRevision()).isEqualTo(revision + 1);
    ChangeCursor cursor = leader.getLastBatch().openCursor();
    cursor.nextCommit();
    assertThat(cursor.getOrigin().orElseThrow().reason())
        .isEqualTo("expired by lease 0000000000000007");
    assertThat(cursor.getOrigin().orElseThrow().isExpiry()).isTrue();
    assertThat(renewLease()).isFalse();
    assertThat(leader.copyState().getLeases().countBytes()).isZero();
  }

  @Test
  void laterLeaderStartsWithTheWholeTimeToLive() {
    grantLease(10);
    putRows("a", 1, "");
    passSeconds(9);

    leader.restartFromCheckpoint();
    passSeconds(9);
    assertThat(getRowCount()).isOne();
    passSeconds(2);
    assertThat(getRowCount()).isZero();
  }

  @Test
  void renewalWinsUntilTheExpiryIsAccepted() {
    grantLease(10);
    putRows("a", 1000, "");
    leader.setEvaluationTime(Duration.ofMillis(200));
    int evaluationCount = leader.getEvaluationCount();
    startExpiries(11);
    assertThat(leader.getEvaluationCount()).isGreaterThan(evaluationCount);

    assertThat(renewLease()).isTrue();
    passSeconds(5);
    assertThat(getRowCount()).isEqualTo(1000);
    assertThat(leader.getEvaluationCount()).as("evaluations").isEqualTo(evaluationCount + 1);

    startExpiries(6);
    leader.advanceTime(Duration.ofSeconds(1));
    assertThat(getRowCount()).isEqualTo(1000);
    assertThat(renewLease()).isFalse();
    leader.commitAll();
    assertThat(getRowCount()).isZero();
  }

  @Test
  void revocationSeesTheWritesThatPrecedeIt() {
    grantLease(600);
    putRows("a", 1000, "");
    leader.setEvaluationTime(Duration.ofMillis(200));
    var _ = submitProcedure(draft -> draft.putRow(Keys.fromString("a0"), new byte[1]));
    var _ = submitProcedure(draft -> attachRow(draft, "unapplied", ""));
    int evaluationCount = leader.getEvaluationCount();
    CompletableFuture<Long> revocation =
        leader.getPipeline().getLeases().revokeLease(CALLER, LEASE_ID);
    waitForEvaluation(evaluationCount);
    CompletableFuture<?> overtaking = submitProcedure(draft -> attachRow(draft, "overtaking", ""));

    waitForResult(revocation);

    assertThat(overtaking).isCompleted();
    assertThat(getRowCount()).isOne();
    assertThat(leader.getValue("a0")).isNotNull();
  }

  @Test
  void expensivePutCannotJoinALeaseThatEndsAfterItsEvaluation() {
    grantLease(600);
    AtomicBoolean hasRevoked = new AtomicBoolean();
    CompletableFuture<?> put =
        submitProcedure(
            draft -> {
              attachRow(draft, "large", "x".repeat(500_000)); // Too expensive for the core loop.
              if (!hasRevoked.getAndSet(true)) {
                var _ = leader.getPipeline().getLeases().revokeLease(CALLER, LEASE_ID);
                leader.advanceTime(Duration.ZERO);
              }
            });

    assertThatThrownBy(() -> waitForResult(put)).hasMessageContaining("lease not found");
    assertThat(getRowCount()).isZero();
  }

  @Test
  void laterLeaderCompletesARevocationOfSeveralCommits() {
    grantLease(600);
    putRows("a", 5000, "");
    var _ = leader.getPipeline().getLeases().revokeLease(CALLER, LEASE_ID);
    while (getRowCount() == 5000) {
      leader.advanceTime(Duration.ofMillis(10));
      leader.commitNext();
    }
    leader.restartFromCheckpoint();
    assertThat(getRowCount()).isPositive();

    assertThat(renewLease()).isFalse();
    assertThatThrownBy(() -> putRows("b", 1, "")).hasMessageContaining("lease not found");
    passSeconds(3);
    assertThat(getRowCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revocationIsNotRefusedAfterItsFirstCommit(boolean changesLeader) {
    grantLease(600);
    putRows("a", 5000, "");
    Runnable deadlineCheck =
        () -> {
          if (getRowCount() < 5000) {
            throw new CommitException(ErrorCode.TIMEOUT, "the deadline has passed");
          }
        };
    CompletableFuture<Long> revocation =
        leader
            .getPipeline()
            .getLeases()
            .revokeLease(
                new LeaseManager.LeaseCaller(
                    -1, Lease.UNRESTRICTED_SCOPE_ID, CommitAuthor.STORE, deadlineCheck),
                LEASE_ID);
    while (getRowCount() == 5000) {
      leader.advanceTime(Duration.ofMillis(10));
      leader.commitNext();
    }
    if (changesLeader) {
      leader.changeLeader(0);
    }

    assertThatThrownBy(() -> waitForResult(revocation))
        .cause()
        .isInstanceOfSatisfying(
            CommitException.class,
            e -> assertThat(e.getCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN));
    passSeconds(3);
    assertThat(getRowCount()).isZero();
  }

  @Test
  void rowsThatExceedOneCommitAreDeletedInSeveral() {
    grantLease(600);
    IntStream.range(0, 70).forEach(index -> putRows(index + "/", 1, "x".repeat(1 << 20)));
    long revision = leader.getView().getRevision();

    long lastRevision =
        waitForResult(leader.getPipeline().getLeases().revokeLease(CALLER, LEASE_ID));

    assertThat(lastRevision).isGreaterThan(revision + 1);
    assertThat(getRowCount()).isZero();
  }

  @Test
  void expiryLeavesALaterGrantOfTheSameId() {
    grantLease(10);
    var _ = leader.getPipeline().getLeases().revokeLease(CALLER, LEASE_ID);
    var _ = submitGrant(10);
    var _ = submitProcedure(draft -> attachRow(draft, "a", ""));

    startExpiries(11);
    passSeconds(5);

    assertThat(getRowCount()).isOne();
  }

  @Test
  void quotaRefusesGrantsButNeitherRenewalsNorExpiries() {
    grantLease(10);
    putRows("a", 1, "");
    leader.getPipeline().setWriteRestriction(new WriteRestriction("full", 0, 0, 0));

    assertThat(renewLease()).isTrue();
    passSeconds(11);
    assertThat(getRowCount()).isZero();
    assertThatThrownBy(() -> grantLease(10)).hasMessageContaining("full");
  }

  @Test
  void keysAreLimitedAndOnlyRecentReplacedVersionsAreRemembered() {
    grantLease(600);
    String prefix = "k".repeat(4000);
    int commitCount = (int) (LeaseTable.MAX_BYTES / LeaseTable.countKeyBytes(new byte[4005]) / 100);
    IntStream.range(0, commitCount).forEach(index -> putRows(prefix + (100 + index), 100, ""));
    long fullRevision = leader.getView().getRevision();
    StoredRow row = leader.getView().getRow(Keys.fromString(prefix + "1000"));

    assertThatThrownBy(() -> putRows(prefix + "new", 100, "")).hasMessageContaining("would exceed");
    LeaseTable table = leader.getLeases();
    IntStream.range(0, commitCount).forEach(index -> putRows(prefix + (100 + index), 100, "again"));
    assertThat(table.findLeaseIdAt(row, fullRevision)).isEmpty();

    StoredRow recentRow = leader.getView().getRow(row.key());
    putRows(prefix + 100, 1, "last");
    assertThat(table.findLeaseIdAt(recentRow, leader.getView().getRevision() - 1))
        .hasValue(LEASE_ID);
  }

  private CompletableFuture<Long> submitGrant(long ttlSeconds) {
    Lease lease = new Lease(LEASE_ID, ++lastNonce, ttlSeconds, Lease.UNRESTRICTED_SCOPE_ID, false);
    return leader.getPipeline().getLeases().grantLease(CALLER, lease);
  }

  private void grantLease(long ttlSeconds) {
    waitForResult(submitGrant(ttlSeconds));
  }

  private boolean renewLease() {
    return leader
            .getPipeline()
            .getLeases()
            .renewLease(LEASE_ID, Lease.UNRESTRICTED_SCOPE_ID)
            .lease()
        != null;
  }

  private void putRows(String prefix, int rowCount, String value) {
    waitForResult(
        submitProcedure(
            draft ->
                IntStream.range(0, rowCount)
                    .forEach(index -> attachRow(draft, prefix + index, value))));
  }

  private static void attachRow(CommitDraft draft, String key, String value) {
    draft.getLeases().requireActiveLease(LEASE_ID, Lease.UNRESTRICTED_SCOPE_ID);
    draft.getLeases().putRow(Keys.fromString(key), Keys.fromString(value), LEASE_ID);
  }

  private CompletableFuture<?> submitProcedure(Consumer<CommitDraft> body) {
    CompletableFuture<?> result =
        leader
            .getPipeline()
            .submitProcedure(
                -2,
                0,
                draft -> {
                  body.accept(draft);
                  return true;
                });
    leader.advanceTime(Duration.ZERO);
    return result;
  }

  /** Returns while the worker runs the evaluation after the first {@code previousCount}. */
  private void waitForEvaluation(int previousCount) {
    for (int step = 0; step < 1000 && leader.getEvaluationCount() == previousCount; step++) {
      leader.advanceTime(Duration.ofMillis(1));
    }
    assertThat(leader.getEvaluationCount()).isEqualTo(previousCount + 1);
  }

  private <T> T waitForResult(CompletableFuture<T> future) {
    for (int step = 0; step < 10_000 && !future.isDone(); step++) {
      leader.advanceTime(Duration.ofMillis(10));
      leader.commitAll();
    }
    assertThat(future).isDone();
    return future.join();
  }

  /** Commits nothing. No wall clock is known, because leases need none. */
  private void startExpiries(int delaySeconds) {
    leader.advanceTime(Duration.ofSeconds(delaySeconds));
    leader.getPipeline().expireRows(OptionalLong::empty);
    leader.advanceTime(Duration.ZERO);
  }

  private void passSeconds(int secondCount) {
    for (int second = 0; second < secondCount; second++) {
      startExpiries(1);
      leader.commitAll();
    }
  }

  private long getRowCount() {
    return leader.getView().getRowCount();
  }
}
