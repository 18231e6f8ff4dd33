package io.revmirror.server.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.ExpectedFailure;
import io.revmirror.engine.batch.CommitAuthor;
import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.Lease;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.commit.Committed;
import io.revmirror.protocol.commit.Conflict;
import io.revmirror.protocol.commit.RetryTiming;
import java.time.Instant;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A slow transaction reads the rows under {@code a/read/}, which expire. */
class ExpiryRetryLockTest {
  private static final KeyRange READ_RANGE = KeyRange.ofPrefix(Keys.fromString("a/read/"));
  private static final RetryTiming SLOW_BODY = new RetryTiming(900_000, 1000, 60_000, false);
  private static final long DUE_MILLIS = 10_000;

  enum Expiry {
    INDEX,
    LEASE
  }

  @AutoClose private final TestLeader leader = new TestLeader(TestLeader.CONFIG);
  private final TestSession session = new TestSession(leader);
  private long lastLeaseId;

  @BeforeEach
  void createIndex() {
    session.createIndex(
        IndexSpec.of("expiry", "a/", IndexField.ofJson("/at", FieldType.INSTANT)).asExpiring());
  }

  @ParameterizedTest
  @EnumSource
  void expiryWaitsForAPromptRetry(Expiry expiry) {
    putRow(expiry, "a/read/1", DUE_MILLIS);
    runUntil(DUE_MILLIS - 20);
    Conflict conflict = acquireLock();

    runUntil(DUE_MILLIS + 100);

    assertThat(submitRetry(conflict)).isInstanceOf(Committed.class);
    assertThat(leader.getValue("a/read/1")).isNull();
  }

  @ParameterizedTest
  @EnumSource
  void expiryKeepsItsBoundBesideASlowRetry(Expiry expiry) {
    putRow(expiry, "a/read/1", DUE_MILLIS);
    runUntil(DUE_MILLIS - 20);
    var _ = acquireLock();

    runUntil(DUE_MILLIS + 280);

    assertThat(leader.getValue("a/read/1")).isNull();
  }

  @ParameterizedTest
  @EnumSource
  void thirdAttemptCommitsAndDelaysOnlyTheRowsThatItRead(Expiry expiry) {
    putRow(expiry, "a/read/1", DUE_MILLIS - 1000);
    putRow(expiry, "a/read/2", DUE_MILLIS);
    putRow(expiry, "a/unread/1", DUE_MILLIS);
    putRow(expiry, "a/unread/2", DUE_MILLIS + 200);
    Conflict escalated = acquireEscalatedLock();

    runUntil(DUE_MILLIS + 80);
    assertThat(leader.getValue("a/unread/1")).isNull();
    runUntil(DUE_MILLIS + 280);
    assertThat(leader.getValue("a/unread/2")).isNull();
    runUntil(DUE_MILLIS + 800);

    assertThat(submitRetry(escalated)).isInstanceOf(Committed.class);
    assertThat(leader.getValue("a/read/2")).isNull();
  }

  @ParameterizedTest
  @EnumSource
  void escalatedRetryDelaysARowForOneSecondAtMost(Expiry expiry) {
    putRow(expiry, "a/read/1", DUE_MILLIS - 1000);
    putRow(expiry, "a/read/2", DUE_MILLIS);
    var _ = acquireEscalatedLock();
    runUntil(DUE_MILLIS + 900);
    assertThat(leader.getValue("a/read/2")).isNotNull();

    runUntil(DUE_MILLIS + 1080);

    assertThat(leader.getValue("a/read/2")).isNull();
  }

  @ParameterizedTest
  @EnumSource
  void thirdAttemptOfOverOneSecondCommits(Expiry expiry) {
    putRow(expiry, "a/read/1", DUE_MILLIS - 1000);
    putRow(expiry, "a/read/2", DUE_MILLIS);
    Conflict escalated = acquireEscalatedLock();
    runUntil(DUE_MILLIS + 1080);

    Message reply = submitRetry(escalated);

    ExpectedFailure.assertFails("Conflict", () -> assertThat(reply).isInstanceOf(Committed.class));
  }

  /** Needs a row that is due 1 s before {@code DUE_MILLIS}, and returns just before that time. */
  private Conflict acquireEscalatedLock() {
    runUntil(DUE_MILLIS - 1020);
    Conflict conflict = acquireLock();
    runUntil(DUE_MILLIS - 100);
    return (Conflict) submitRetry(conflict);
  }

  private Conflict acquireLock() {
    long readRevision = leader.getView().getRevision();
    waitForResult(session.beginTransaction().putRow("a/read/permanent", "{}").submit());
    return (Conflict) waitForResult(beginCount(readRevision).submit());
  }

  private Message submitRetry(Conflict conflict) {
    Message reply = waitForResult(beginCount(conflict.revision()).useGrant(conflict).submit());
    leader.commitAll();
    return reply;
  }

  private TestTransaction beginCount(long readRevision) {
    return session
        .beginTransactionAt(readRevision)
        .readRange(Keys.ROW_SPACE, READ_RANGE)
        .reportTiming(SLOW_BODY)
        .putRow("total", "1");
  }

  private void putRow(Expiry expiry, String key, long dueMillis) {
    if (expiry == Expiry.INDEX) {
      String value = "{'at':'" + Instant.ofEpochSecond(1_000_000_000).plusMillis(dueMillis) + "'}";
      waitForResult(session.beginTransaction().putRow(key, value).submit());
      return;
    }
    // A time to live has whole seconds, so the grant waits for the right fraction.
    long ttlSeconds = (dueMillis - getMillis()) / 1000;
    runUntil(dueMillis - 1000 * ttlSeconds);
    long leaseId = ++lastLeaseId;
    waitForResult(
        leader
            .getPipeline()
            .getLeases()
            .grantLease(
                new LeaseManager.LeaseCaller(
                    -1, Lease.UNRESTRICTED_SCOPE_ID, CommitAuthor.STORE, () -> {}),
                new Lease(leaseId, leaseId, ttlSeconds, Lease.UNRESTRICTED_SCOPE_ID, false)));
    Procedure<Boolean> put =
        draft -> {
          draft.getLeases().putRow(Keys.fromString(key), Keys.fromString("{}"), leaseId);
          return true;
        };
    waitForResult(leader.getPipeline().submitProcedure(-1, 0, put));
  }

  private <T> T waitForResult(CompletableFuture<T> result) {
    leader.commitAll();
    return result.resultNow();
  }

  private void runUntil(long endMillis) {
    while (getMillis() < endMillis) {
      leader.getPipeline().expireRows(() -> OptionalLong.of(1_000_000_000_000L + getMillis()));
      leader.commitAll();
    }
  }

  private long getMillis() {
    return TimeUnit.NANOSECONDS.toMillis(leader.getRuntime().nanoTime());
  }
}
