package io.revmirror.server.commit;

import static io.revmirror.protocol.ErrorCode.GUARD_FAILED;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.Limits;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.commit.Guard;
import io.revmirror.protocol.read.SkippedRange;
import io.revmirror.protocol.security.Identity;
import io.revmirror.server.validation.AmbiguousRevisionException;
import io.revmirror.server.validation.AmbiguousRevisionException.AmbiguousRow;
import io.revmirror.server.validation.CommitDraft;
import io.revmirror.server.validation.WriteRestriction;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class RowRenumbererTest {
  private static final long VOUCH_REVISION = 1000;

  @AutoClose private TestLeader leader = new TestLeader(TestLeader.CONFIG);
  private TestSession session = new TestSession(leader);

  @Test
  void oneRetrySucceedsAtAQuotaAlthoughTheRowsExceedACommit() {
    List<String> keys = IntStream.range(0, 12).mapToObj(index -> "key" + index).toList();
    String value = "x".repeat(1 << 20);
    keys.forEach(key -> session.beginTransaction().putRow(key, value).expectCommit());
    vouchForWholeLog();
    leader.getPipeline().setWriteRestriction(new WriteRestriction("full", -1, 0, 0));

    createGuardedDelete(keys).expectFailure(GUARD_FAILED);
    assertThat(keys).allMatch(key -> value.equals(leader.getValue(key)));
    createGuardedDelete(keys).expectCommit();
  }

  /** The rows exceed the limit only with the overhead of the last change. */
  @Test
  void oneRetrySucceedsAtTheHighestCommitLimit() {
    leader.close();
    leader = new TestLeader(TestLeader.CONFIG.withMaxCommitBytes(Limits.MAX_COMMIT_BYTES));
    session = new TestSession(leader);
    List<String> keys = IntStream.range(0, 8).mapToObj(index -> "a/" + index).toList();
    String value = "x".repeat((1 << 20) - 10);
    keys.forEach(key -> session.beginTransaction().putRow(key, value).expectCommit());
    vouchForWholeLog();

    createGuardedDelete(keys).expectFailure(GUARD_FAILED);
    createGuardedDelete(keys).expectCommit();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void guardFailsWhetherOrNotTheRenumberingSurvivesItsLeader(int survivorCount) {
    session.beginTransaction().putRow("key", "tail").expectCommit();
    vouchForWholeLog();
    TestTransaction interrupted = createGuardedDelete(List.of("key"));
    TestTransaction repeated = createGuardedDelete(List.of("key"));

    var _ = interrupted.submit();
    leader.changeLeader(survivorCount);

    assertThat(leader.getView().getRevision()).isEqualTo(VOUCH_REVISION + survivorCount);
    repeated.expectFailure(GUARD_FAILED);
    assertThat(getModRevision("key")).isEqualTo(VOUCH_REVISION + 1);
  }

  @Test
  void renumberingChangesOnlyTheGuardedRowAndConflictsWithItsReaders() {
    IndexDefinition index =
        session.createIndex(IndexSpec.of("by_tag", "d/", IndexField.ofJson("/tag")));
    long revision =
        session
            .beginTransaction()
            .putRow("d/1", "{'tag':'a'}")
            .putRow("d/2", "{'tag':'a'}")
            .expectCommit();
    vouchForWholeLog();
    leader.restartFromCheckpoint();
    TestTransaction rowReader = session.beginTransaction().readRows(index, "a").putRow("x", "");
    TestTransaction entryReader = session.beginTransaction().readEntry(index, "a").putRow("y", "");

    createGuardedDelete(List.of("d/1")).expectFailure(GUARD_FAILED);

    assertThat(getModRevision("d/2")).isEqualTo(revision);
    entryReader.expectCommit();
    rowReader.expectConflict();
  }

  @ParameterizedTest
  @EnumSource(names = {"REQUEST_EXPIRED", "UNAUTHENTICATED"})
  void commitThatIsNotAdmittedRenumbersNoRow(ErrorCode expectedCode) {
    long revision = session.beginTransaction().putRow("key", "tail").expectCommit();
    vouchForWholeLog();
    leader.getPipeline().setPaused(true);
    var reply = createGuardedDelete(List.of("key")).expireAfter(Duration.ofMillis(5)).submit();

    if (expectedCode == ErrorCode.REQUEST_EXPIRED) {
      leader.advanceTime(Duration.ofMillis(10));
    } else {
      leader.getPipeline().setRevokedNames(List.of(Identity.LOOPBACK.name()));
    }
    leader.getPipeline().setPaused(false);
    leader.commitAll();

    TestTransaction.assertFailure(reply.resultNow(), expectedCode);
    assertThat(getModRevision("key")).isEqualTo(revision);
  }

  @Test
  void procedureThatIsNotAdmittedRenumbersNoRow() {
    long revision = session.beginTransaction().putRow("key", "tail").expectCommit();
    vouchForWholeLog();
    RuntimeException refusal = new IllegalStateException("the identity is revoked");
    Procedure<Boolean> comparison =
        new Procedure<>() {
          @Override
          public Boolean execute(CommitDraft draft) {
            StoredRow row = draft.getRow(Keys.fromString("key"));
            throw new AmbiguousRevisionException(List.of(new AmbiguousRow(row, false)));
          }

          @Override
          public void checkAdmission() {
            throw refusal;
          }
        };

    var result = leader.getPipeline().submitProcedure(0, 0, comparison);
    leader.commitAll();

    assertThat(result.exceptionNow()).isSameAs(refusal);
    assertThat(getModRevision("key")).isEqualTo(revision);
  }

  private void vouchForWholeLog() {
    SkippedRange.Tail tail = new SkippedRange.Tail(1, 2, 3, /* hasIntactMajority= */ false);
    SkippedRange range = new SkippedRange(leader.getView().getRevision(), VOUCH_REVISION, tail);
    leader.inheritBatch(leader.copyState().createSkippingBatch(range, 0));
  }

  private TestTransaction createGuardedDelete(List<String> keys) {
    TestTransaction transaction = session.beginTransaction();
    for (String key : keys) {
      transaction
          .addGuard(new Guard.ModRevisionEquals(Keys.fromString(key), getModRevision(key)))
          .deleteRow(key);
    }
    return transaction;
  }

  private long getModRevision(String key) {
    return leader.getView().getModRevision(Keys.fromString(key));
  }
}
