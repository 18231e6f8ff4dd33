package io.revmirror.server.commit;

import static io.revmirror.server.commit.TestTransaction.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.Keys;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.admin.HotEntryStatus;
import io.revmirror.protocol.commit.Committed;
import io.revmirror.protocol.commit.Conflict;
import io.revmirror.protocol.commit.RetryTiming;
import io.revmirror.server.validation.CommitDraft;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RetryLockTest {
  @AutoClose private final TestLeader leader = new TestLeader(TestLeader.CONFIG);
  private final TestSession session = new TestSession(leader);
  private final IndexDefinition byOwner =
      session.createIndex(IndexSpec.of("by_owner", "d/", IndexField.ofJson("/owner")));
  private final long staleRevision = leader.getView().getRevision();
  private int deviceCount;

  @BeforeEach
  void changeTheEntry() {
    addDevice(session.beginTransaction()).expectCommit();
  }

  @Test
  void everyRetrySucceedsInArrivalOrderDespiteBlindWriters() {
    var conflicts = new ArrayDeque<>(submitConflicts(5));
    while (!conflicts.isEmpty()) {
      var granted = conflicts.remove();
      var blindWrite = addDevice(session.beginTransaction()).submit();
      var unrelated = session.beginTransaction().putRow("d/x", "{'owner':'globex'}").submit();
      leader.commitAll();
      assertThat(unrelated).isDone();
      assertThat(blindWrite).isNotDone();
      assertThat(conflicts).noneMatch(CompletableFuture::isDone);

      var retry = submitRetry(granted);
      leader.commitAll();
      long revision = ((Committed) retry.resultNow()).revision();
      assertThat(blindWrite.resultNow()).isEqualTo(new Committed(revision + 1));
    }
    assertThat(leader.getPipeline().getHotEntries())
        .containsExactly(new HotEntryStatus("by_owner", "[acme]", 5));
  }

  @Test
  void expiredGrantReleasesWritersAndTheNextOneFitsTheSlowClient() {
    var conflict = submitConflicts(1).getFirst();
    var lateRetry = submitSlowRetry(conflict);
    assertThat(lateRetry.resultNow()).isInstanceOf(Conflict.class);
    assertThat(submitSlowRetry(lateRetry).resultNow()).isInstanceOf(Committed.class);
  }

  @Test
  void retriesThatWereLateOnceAllGetAnotherRetryLock() {
    for (int stallIndex = 0; stallIndex < 3; stallIndex++) {
      var lateRetry = submitSlowRetry(submitConflicts(1).getFirst());

      assertThat(((Conflict) lateRetry.resultNow()).grantToken()).isNotEqualTo(Conflict.NO_GRANT);
      assertThat(submitSlowRetry(lateRetry).resultNow()).isInstanceOf(Committed.class);
    }
  }

  @Test
  void lateRetryReturnsToTheFrontOfTheQueue() {
    var conflicts = submitConflicts(3);
    leader.advanceTime(Duration.ofMillis(11));
    var secondRetry = submitRetry(conflicts.get(1));
    leader.commitAll();
    assertThat(secondRetry.resultNow()).isInstanceOf(Committed.class);
    var newcomer = submitConflicts(1).getFirst();
    var lateRetry = submitRetry(conflicts.getFirst());

    var _ = submitRetry(conflicts.getLast());
    leader.commitAll();

    assertThat(lateRetry).isDone();
    assertThat(newcomer).isNotDone();
  }

  @Test
  void waitBeyondTheReplyTimeoutIsNotRefusedAndKeepsItsTurn() {
    var holder = submitConflicts(1).getFirst();
    var waiters = submitConflicts(100);
    leader.getPipeline().setPaused(true);
    var retry = submitRetry(holder);

    leader.advanceTime(Duration.ofMillis(3001));
    leader.getPipeline().setPaused(false);
    leader.commitAll();
    assertThat(retry.resultNow()).isInstanceOf(Committed.class);
    assertThat(waiters).allMatch(reply -> reply.resultNow() instanceof Conflict);

    var newcomers = submitConflicts(2);
    var returned = submitRetry(waiters.getFirst());
    var _ = submitRetry(newcomers.getFirst());
    leader.commitAll();
    assertThat(returned).isDone();
    assertThat(newcomers.getLast()).isNotDone();
  }

  @Test
  void grantedRetryOvertakesQueuedRequestsAndOutlastsItsExpiry() {
    var conflict = submitConflicts(1).getFirst();
    leader.getPipeline().setPaused(true);
    var blindWrite = addDevice(session.beginTransaction()).submit();
    var retry = submitRetry(conflict);

    leader.advanceTime(Duration.ofSeconds(1));
    leader.getPipeline().setPaused(false);
    leader.commitAll();

    long revision = ((Committed) retry.resultNow()).revision();
    assertThat(blindWrite.resultNow()).isEqualTo(new Committed(revision + 1));
  }

  @Test
  void largeWriteThatIsQueuedWhenAGrantExpiresCommitsAfterTheDeferredWrites() {
    submitConflicts(1);
    var deferredWrite = addDevice(session.beginTransaction()).submit();
    leader.getPipeline().setPaused(true);
    var largeWrite =
        addDevice(session.beginTransaction()).putRow("padding", "x".repeat(100_000)).submit();

    leader.advanceTime(Duration.ofSeconds(1));
    leader.getPipeline().setPaused(false);
    leader.commitAll();

    long revision = ((Committed) deferredWrite.resultNow()).revision();
    assertThat(largeWrite).isCompletedWithValue(new Committed(revision + 1));
  }

  @Test
  void retryLockOfAMirrorIsSentAtOnceAndExpiresOnlyAfterItsRevisionHasCommitted() {
    var reader = addDevice(session.beginTransaction().readEntry(byOwner, "acme"));
    var change = addDevice(session.beginTransaction()).submit();
    var conflict = reader.reportTiming(new RetryTiming(0, 0, 9000, true)).submit();
    assertThat(conflict).isDone();
    var blindWrite = addDevice(session.beginTransaction()).submit();
    leader.advanceTime(Duration.ofMillis(100));
    assertThat(change).isNotDone();

    leader.commitAll();
    assertThat(change)
        .isCompletedWithValue(new Committed(((Conflict) conflict.resultNow()).revision()));
    assertThat(blindWrite).isNotDone();
    leader.advanceTime(Duration.ofMillis(10));
    leader.commitAll();
    assertThat(blindWrite).isDone();
  }

  @Test
  void deferredWriteIsNotAcceptedAfterItsDeadline() {
    submitConflicts(1);
    var write = addDevice(session.beginTransaction()).expireAfter(Duration.ofMillis(5)).submit();

    leader.advanceTime(Duration.ofSeconds(1));

    assertFailure(write.resultNow(), ErrorCode.REQUEST_EXPIRED);
    assertThat(leader.commitNext()).isFalse();
  }

  @Test
  void escalatedRetryCommitsBesideEtcdInserts() {
    var conflict = submitEscalatedConflict();
    var insert = submitInsertProcedure(Duration.ofSeconds(1));

    var retry = submitRetry(conflict);
    leader.commitAll();

    assertThat(insert).isCompleted();
    assertThat(retry.resultNow()).isEqualTo(new Committed(insert.resultNow().revision() - 1));
  }

  @Test
  void etcdInsertWaitsForARetryUnlessItsDeadlineIsNearer() {
    var conflict = submitConflicts(1).getFirst();
    var insert = submitInsertProcedure(Duration.ofSeconds(1));
    assertThat(insert).isNotDone();
    var retry = submitRetry(conflict);
    leader.commitAll();
    assertThat(retry.resultNow()).isEqualTo(new Committed(insert.resultNow().revision() - 1));

    assertThat(submitConflicts(1).getFirst()).isDone();

    assertThat(submitInsertProcedure(Duration.ofMillis(5))).isCompleted();
  }

  @Test
  void grantDoesNotSkipValidation() {
    Conflict conflict = (Conflict) submitConflicts(1).getFirst().resultNow();
    addDevice(session.beginTransactionAt(staleRevision).readEntry(byOwner, "acme"))
        .useGrant(conflict)
        .expectConflict();
  }

  @Test
  void excessLoadIsRefusedAtOnceAndNobodyWaitsForeverBehindDeadClients() {
    var conflicts = submitConflicts(2000);
    assertFailure(conflicts.getLast().resultNow(), ErrorCode.OVERLOADED);
    leader.advanceTime(Duration.ofSeconds(4));
    assertThat(conflicts).allMatch(CompletableFuture::isDone);
  }

  @Test
  void lossOfQuorumRefusesWaitersAndDeferredWrites() {
    var conflicts = submitConflicts(2);
    var blindWrite = addDevice(session.beginTransaction()).submit();
    leader.getPipeline().close(ErrorCode.NO_QUORUM);
    leader.advanceTime(Duration.ofSeconds(1));

    assertFailure(conflicts.getLast().resultNow(), ErrorCode.NO_QUORUM);
    assertFailure(blindWrite.resultNow(), ErrorCode.NO_QUORUM);
    assertThat(leader.commitNext()).isFalse();
  }

  @Test
  void retriesOnOverlappingPairsOfKeysEachSucceedAtOnce() {
    session.beginTransaction().putRow("k0", "0").putRow("k1", "0").putRow("k2", "0").expectCommit();
    Map<Integer, CompletableFuture<Message>> conflicts = new TreeMap<>();
    for (int index = 0; index < 12; index++) {
      conflicts.put(index, updateKeyPair(staleRevision, index).submit());
    }
    while (!conflicts.isEmpty()) {
      List<Integer> granted =
          conflicts.keySet().stream().filter(index -> conflicts.get(index).isDone()).toList();
      assertThat(granted).hasSize(1);
      Conflict grant = (Conflict) conflicts.remove(granted.getFirst()).resultNow();
      var retry = updateKeyPair(grant.revision(), granted.getFirst()).useGrant(grant).submit();
      leader.commitAll();
      assertThat(retry.resultNow()).isInstanceOf(Committed.class);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 5000})
  void secondRetryLockOfALargeTransactionCoversAllItsReads(int readCount) {
    Conflict conflict = new Conflict(0, new byte[0], 0, Conflict.NO_GRANT);
    for (int index = 0; index < 2; index++) {
      TestTransaction attempt = readRows(readCount).useGrant(conflict);
      var _ = session.beginTransaction().putRow("k" + index, "").submit();
      leader.commitAll();
      conflict = (Conflict) attempt.submit().resultNow();
    }

    var write = session.beginTransaction().putRow("k99", "").submit();
    var unrelated = session.beginTransaction().putRow("unread", "").submit();
    leader.commitAll();
    assertThat(unrelated).isDone();
    var retry = readRows(readCount).useGrant(conflict).submit();
    leader.commitAll();

    assertThat(write.resultNow())
        .isEqualTo(new Committed(((Committed) retry.resultNow()).revision() + 1));
  }

  @Test
  void retriesThatOnlyReadTheSameKeyRunConcurrently() {
    session.beginTransaction().putRow("k0", "0").putRow("k1", "0").expectCommit();
    for (String key : List.of("k0", "k1")) {
      assertThat(
              session
                  .beginTransactionAt(staleRevision)
                  .readKey("settings")
                  .readKey(key)
                  .putRow(key, "1")
                  .submit())
          .isDone();
    }
  }

  private TestTransaction updateKeyPair(long readRevision, int index) {
    TestTransaction transaction = session.beginTransactionAt(readRevision);
    for (String key : List.of("k" + index % 3, "k" + (index + 1) % 3)) {
      transaction.readKey(key).putRow(key, String.valueOf(index));
    }
    return transaction;
  }

  private TestTransaction readRows(int rowCount) {
    TestTransaction transaction = session.beginTransaction().putRow("sum", "");
    IntStream.range(0, rowCount).forEach(index -> transaction.readKey("k" + index));
    return transaction;
  }

  private TestTransaction addDevice(TestTransaction transaction) {
    return transaction.putRow("d/" + deviceCount++, "{'owner':'acme'}");
  }

  private List<CompletableFuture<Message>> submitConflicts(int count) {
    return Stream.generate(
            () ->
                addDevice(session.beginTransactionAt(staleRevision).readEntry(byOwner, "acme"))
                    .submit())
        .limit(count)
        .toList();
  }

  private CompletableFuture<Message> submitRetry(CompletableFuture<Message> conflictReply) {
    Conflict conflict = (Conflict) conflictReply.resultNow();
    return addDevice(session.beginTransactionAt(conflict.revision()).readEntry(byOwner, "acme"))
        .useGrant(conflict)
        .submit();
  }

  /** Retries after 50 ms, during which a blind write arrives. */
  private CompletableFuture<Message> submitSlowRetry(CompletableFuture<Message> conflictReply) {
    var blindWrite = addDevice(session.beginTransaction()).submit();
    leader.advanceTime(Duration.ofMillis(50));
    var retry = submitRetry(conflictReply);
    leader.commitAll();
    assertThat(blindWrite.resultNow()).isInstanceOf(Committed.class);
    return retry;
  }

  private CompletableFuture<Message> submitEscalatedConflict() {
    var conflict = submitConflicts(1).getFirst();
    assertThat(submitInsertProcedure(Duration.ZERO)).isCompleted();
    var retry = submitRetry(conflict);
    leader.commitAll();
    return retry;
  }

  private CompletableFuture<ProcedureResult<Boolean>> submitInsertProcedure(Duration timeout) {
    byte[] key = Keys.fromString("d/procedure" + deviceCount++);
    Procedure<Boolean> insert =
        new Procedure<>() {
          @Override
          public Boolean execute(CommitDraft draft) {
            draft.putRow(key, Keys.fromString("{\"owner\":\"acme\"}"));
            return true;
          }

          @Override
          public long getRemainingNanos() {
            return timeout.toNanos();
          }
        };
    var result = leader.getPipeline().submitProcedure(0, 0, insert);
    leader.commitAll();
    return result;
  }
}
