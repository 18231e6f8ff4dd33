package io.revmirror.server.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.commit.Committed;
import io.revmirror.protocol.commit.Conflict;
import io.revmirror.protocol.commit.Resolved;
import io.revmirror.server.index.IndexVerifier;
import io.revmirror.server.validation.CommitException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Compares every reply, including each absence of a conflict, with the prediction of a model. */
class CommitModelTest {
  private record Attempt(
      TransactionId id, Object expectedResult, CompletableFuture<Message> reply) {}

  private final Set<Object> observedResults = new HashSet<>();
  private final List<Attempt> attempts = new ArrayList<>();
  private final List<CompletableFuture<Void>> scanChecks = new ArrayList<>();

  private boolean hasExpensiveRequests;
  private boolean hasRowsReads;

  @Test
  void repliesAndStateMatchTheModel() {
    checkHistories(30);
  }

  @Test
  void repliesAndStateMatchTheModelWhenAWorkerEvaluatesHalfOfTheRequests() {
    hasExpensiveRequests = true;
    checkHistories(10);
  }

  @Test
  void repliesMatchTheModelWhenRequestsReadTheRowsOfIndexRanges() {
    hasExpensiveRequests = true;
    hasRowsReads = true;
    checkHistories(10);
  }

  private void checkHistories(int seedCount) {
    for (long seed = 0; seed < seedCount; seed++) {
      try (TestLeader leader = new TestLeader(TestLeader.CONFIG)) {
        runHistory(leader, new SplittableRandom(seed));
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
    assertThat(observedResults)
        .contains(
            ErrorCode.CONFLICT,
            ErrorCode.GUARD_FAILED,
            ErrorCode.UNIQUE_VIOLATION,
            ErrorCode.OUTCOME_UNKNOWN,
            ErrorCode.NOT_LEADER);
  }

  private void runHistory(TestLeader leader, SplittableRandom random) {
    TestSession session = new TestSession(leader);
    session.createIndex(RandomTransaction.BY_TAG);
    session.createIndex(RandomTransaction.BY_SERIAL);
    long firstRevision = leader.getView().getRevision();
    StoreModel model = new StoreModel(firstRevision);
    for (int term = 0; term < 20; term++) {
      for (int step = random.nextInt(60); step > 0; step--) {
        long readRevision =
            Math.max(firstRevision, leader.getView().getRevision() - random.nextInt(4));
        RandomTransaction transaction = new RandomTransaction(random, model, session, readRevision);
        if (hasRowsReads) {
          transaction.addRowsRead();
        }
        TestTransaction request = transaction.getRequest();
        if (hasExpensiveRequests && random.nextBoolean()) {
          request.makeExpensive();
        }
        attempts.add(new Attempt(request.getId(), transaction.applyToModel(), request.submit()));
        leader.advanceTime(
            Duration.ofNanos(hasExpensiveRequests ? 2_000_000 : 0)); // For the pacer.
        submitScan(leader, model, random);
        expireGrant(leader, attempts.getLast());
        while (random.nextInt(3) == 0) {
          leader.commitNext();
        }
      }
      leader.changeLeader(random.nextInt(4));
      if (random.nextBoolean()) {
        leader.restartFromCheckpoint();
      }
      checkTerm(leader, model);
    }
  }

  /** Checks that a procedure's scan and count merge the pending rows with the committed ones. */
  private void submitScan(TestLeader leader, StoreModel model, SplittableRandom random) {
    String from = RandomTransaction.chooseKey(random);
    KeyRange range = new KeyRange(Keys.fromString(from), Keys.fromString("e"));
    boolean reverse = random.nextBoolean();
    int limit = random.nextInt(20);
    List<StoredRow> expected =
        reverse ? model.listRows(from, "e").reversed() : model.listRows(from, "e");
    List<StoredRow> actual = new ArrayList<>();
    Procedure<Long> scan =
        draft -> {
          draft.scanRows(range, reverse, limit, actual::add);
          return draft.countRows(range);
        };
    scanChecks.add(
        leader
            .getPipeline()
            .submitProcedure(0, 0, scan)
            .thenAccept(
                result -> {
                  assertThat(result.value()).isEqualTo(expected.size());
                  assertThat(actual).isEqualTo(expected.stream().limit(limit).toList());
                }));
    leader.advanceTime(Duration.ZERO);
  }

  /** A conflict's grant would defer later writes, and the model assumes the order of submission. */
  private static void expireGrant(TestLeader leader, Attempt attempt) {
    if (attempt.expectedResult() == ErrorCode.CONFLICT) {
      while (!attempt.reply().isDone() && leader.commitNext()) {}
      leader.advanceTime(Duration.ofSeconds(1));
    }
  }

  private void checkTerm(TestLeader leader, StoreModel model) {
    model.truncateTo(leader.getView().getRevision());
    attempts.forEach(
        attempt -> checkAttempt(attempt, (Resolved) leader.resolveOutcome(attempt.id())));
    attempts.clear();
    assertThat(scanChecks)
        .filteredOn(CompletableFuture::isCompletedExceptionally)
        .allSatisfy(check -> assertThat(check.exceptionNow()).isInstanceOf(CommitException.class));
    scanChecks.clear();

    List<StoredRow> rows = new ArrayList<>();
    leader.getView().scanRows(KeyRange.ALL, false, rows::add);
    assertThat(rows).isEqualTo(model.listRows("", "e"));
    assertThat(IndexVerifier.findMismatches(leader.getView())).isEmpty();
  }

  private void checkAttempt(Attempt attempt, Resolved outcome) {
    Object result =
        switch (attempt.reply().resultNow()) {
          case Committed committed -> committed.revision();
          case Conflict _ -> ErrorCode.CONFLICT;
          case Message other -> ((Failure) other).code();
        };
    observedResults.add(result);
    if (result != ErrorCode.OUTCOME_UNKNOWN) {
      assertThat(result).isIn(attempt.expectedResult(), ErrorCode.NOT_LEADER);
      assertThat(outcome.committed()).isEqualTo(result instanceof Long);
    }
    if (outcome.committed()) {
      assertThat(attempt.expectedResult()).isEqualTo(outcome.revision());
    }
  }
}
