package io.revmirror.server.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.Keys;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.commit.Committed;
import io.revmirror.protocol.commit.Conflict;
import io.revmirror.protocol.commit.RetryTiming;
import io.revmirror.protocol.commit.Write;
import io.revmirror.server.validation.CommitException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class FlowControlTest {
  private static final Duration EVALUATION_TIME = Duration.ofMillis(100);
  private static final String WIDE_VALUE = "{'n':0,'padding':'" + "x".repeat(150_000) + "'}";

  @AutoClose private final TestLeader leader = new TestLeader(TestLeader.CONFIG);
  private final TestSession heavy = new TestSession(leader);
  private final TestSession light = new TestSession(leader);

  @Test
  void smallRequestsWithLargeEffectsLeaveTheCoreLoop() {
    heavy.createIndex(IndexSpec.of("by_n", "wide", IndexField.ofJson("/n", FieldType.INTEGER)));
    heavy.beginTransaction().putRow("wide", WIDE_VALUE).expectCommit();
    leader.setEvaluationTime(EVALUATION_TIME);
    String array = IntStream.range(0, 400).boxed().toList().toString();
    List<CompletableFuture<Message>> replies =
        List.of(
            heavy.beginTransaction().addWrite(createIncrement("wide")).submit(),
            heavy.beginTransaction().deleteRow("wide").submit(),
            heavy.beginTransaction().putRow("wide-array", "{'n':" + array + "}").submit());
    var cheapReply = heavy.beginTransaction().putRow("cheap", "").submit();
    runFor(20);

    assertThat(cheapReply.resultNow()).isInstanceOf(Committed.class);
    assertThat(replies).noneMatch(CompletableFuture::isDone);
    runFor(400);
    assertThat(replies).allMatch(reply -> reply.resultNow() instanceof Committed);
  }

  @Test
  void readingReplacedRowsCountsAsCostWithoutAnIndex() {
    TestTransaction delete = heavy.beginTransaction();
    for (int index = 0; index < 4; index++) {
      light.beginTransaction().putRow("wide/" + index, WIDE_VALUE).expectCommit();
      delete.deleteRow("wide/" + index);
    }
    int initialCount = leader.getEvaluationCount();
    delete.expectCommit();

    assertThat(leader.getEvaluationCount()).isEqualTo(initialCount + 1);
  }

  @Test
  void outdatedEvaluationIsRepeatedOnceAndDelaysOnlyWritesToItsRows() {
    leader.setEvaluationTime(EVALUATION_TIME);
    var expensive =
        heavy.beginTransaction().addWrite(createIncrement("hot")).makeExpensive().submit();
    var overtaking = light.beginTransaction().addWrite(createIncrement("hot")).submit();
    runFor(110);
    var blocked = light.beginTransaction().addWrite(createIncrement("hot")).submit();
    var unrelated = light.beginTransaction().putRow("other", "").submit();
    runFor(110);

    assertThat(
            Stream.of(overtaking, unrelated, expensive, blocked)
                .map(reply -> ((Committed) reply.resultNow()).revision()))
        .containsExactly(2L, 3L, 4L, 5L);
    assertThat(leader.getEvaluationCount()).isEqualTo(2);
    assertThat(leader.getValue("hot")).isEqualTo("{\"n\":3}");
  }

  @Test
  void leaderChangeRefusesRunningBlockedAndQueuedOperations() {
    leader.setEvaluationTime(EVALUATION_TIME);
    var running = heavy.beginTransaction().putRow("hot", "running").makeExpensive().submit();
    var queued = heavy.beginTransaction().putRow("hot", "queued").makeExpensive().submit();
    var _ = light.beginTransaction().putRow("hot", "committed").submit();
    runFor(110);
    var blocked = light.beginTransaction().putRow("hot", "blocked").submit();
    leader.changeLeader(0);
    runFor(200);

    Stream.of(running, queued, blocked)
        .forEach(reply -> TestTransaction.assertFailure(reply.resultNow(), ErrorCode.NOT_LEADER));
    assertThat(leader.getValue("hot")).isEqualTo("committed");
  }

  @Test
  void onlyTheClientAboveItsShareIsRefused() {
    leader.setEvaluationTime(EVALUATION_TIME);
    List<CompletableFuture<Message>> replies =
        IntStream.range(0, 50)
            .mapToObj(
                index ->
                    heavy.beginTransaction().putRow("heavy/" + index, "").makeExpensive().submit())
            .toList();
    var lightReply = light.beginTransaction().putRow("light", "").makeExpensive().submit();
    runFor(3200);

    assertThat(lightReply.resultNow()).isEqualTo(new Committed(3));
    TestTransaction.assertFailure(replies.getLast().resultNow(), ErrorCode.OVERLOADED);
    assertThat(leader.getValue("heavy/49")).isNull();
  }

  @Test
  void retryOfALargeTransactionDoesNotWaitForThePacer() {
    TestTransaction stale =
        heavy.beginTransaction().readKey("hot").putRow("large", "v".repeat(1 << 20));
    light.beginTransaction().putRow("hot", "").expectCommit();
    Conflict conflict = (Conflict) stale.submit().resultNow();

    var paced = light.beginTransaction().putRow("paced", "").makeExpensive().submit();
    var retry =
        heavy
            .beginTransaction()
            .readKey("hot")
            .putRow("large", "")
            .makeExpensive()
            .useGrant(conflict)
            .submit();
    runFor(5);

    assertThat(retry.resultNow()).isInstanceOf(Committed.class);
    assertThat(paced).isNotDone();
  }

  @Test
  void expensiveWorkYieldsWhileOrdinaryCommitsAreDelayed() {
    for (int millis = -1500; millis < 1000; millis++) {
      RetryTiming timing = new RetryTiming(0, millis < 0 ? 5000 : 10_000, 9000, false);
      var _ = light.beginTransaction().putRow("light", "").reportTiming(timing).submit();
      if (millis >= 0 && millis % 2 == 0) {
        var _ = heavy.beginTransaction().putRow("heavy", "v".repeat(100_000)).submit();
      }
      leader.advanceTime(Duration.ofMillis(1));
      leader.commitNext();
    }

    // Each costs 1.2 ms, so the lowest rate admits 42 a second, and the initial one 167.
    assertThat(leader.getEvaluationCount()).isBetween(42, 110);
  }

  @Test
  void longEvaluationsThatReplicateNothingPauseWhileOtherClientsCommit() {
    try (TestLeader largeLeader = new TestLeader(TestLeader.CONFIG.withMaxCommitBytes(8 << 20))) {
      TestSession rejected = new TestSession(largeLeader);
      TestSession ordinary = new TestSession(largeLeader);
      rejected.beginTransaction().putRow("wide", WIDE_VALUE).expectCommit();
      largeLeader.advanceTime(Duration.ofSeconds(2));
      largeLeader.setEvaluationTime(EVALUATION_TIME);
      int initialCount = largeLeader.getEvaluationCount();
      List<CompletableFuture<Message>> replies = new ArrayList<>();
      for (int index = 0; index < 10; index++) {
        TestTransaction transaction = rejected.beginTransaction();
        // Together they cost about EVALUATION_TIME.
        IntStream.range(0, 40).forEach(_ -> transaction.addWrite(createIncrement("wide")));
        transaction.addWrite(new Write.Increment(Keys.fromString("wide"), "/padding", 1));
        replies.add(transaction.submit());
      }
      RetryTiming timing = new RetryTiming(0, 5000, 9000, false);
      for (int millis = 0; millis < 500; millis++) {
        var _ = ordinary.beginTransaction().putRow("light", "").reportTiming(timing).submit();
        largeLeader.commitAll();
      }

      assertThat(replies.getFirst().resultNow()).isInstanceOf(Failure.class);
      assertThat(largeLeader.getEvaluationCount() - initialCount).isBetween(1, 2);
    }
  }

  @Test
  void floodOfCheapCommitsIsPacedWhileMirrorsLag() {
    String value = "v".repeat(10_000);
    for (int millis = 0; millis < 1000; millis++) {
      leader.reportStalledMirror();
      for (int count = 0; count < 10; count++) {
        var _ = heavy.beginTransaction().putRow("flood", value).submit();
      }
      var lightReply = light.beginTransaction().putRow("light", "").submit();
      leader.advanceTime(Duration.ofMillis(1));
      while (!lightReply.isDone()) {
        assertThat(leader.commitNext()).isTrue();
      }
    }

    assertThat(leader.getView().getRow(Keys.fromString("flood")).version()).isBetween(1000L, 5000L);
  }

  @Test
  void procedureNeverCommitsAfterItsTimeout() {
    leader.setEvaluationTime(Duration.ofNanos(Procedure.TIMEOUT_NANOS + 1));
    Procedure<Boolean> put =
        draft -> {
          draft.putRow(Keys.fromString("late"), Keys.fromString(WIDE_VALUE));
          return true;
        };
    var result = leader.getPipeline().submitProcedure(1, 0, put);
    runFor(4100);

    assertThat(((CommitException) result.exceptionNow()).getCode()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(leader.getValue("late")).isNull();
  }

  private void runFor(int durationMillis) {
    for (int millis = 0; millis < durationMillis; millis++) {
      leader.commitAll(); // Ends by waiting a millisecond for another batch.
    }
  }

  private static Write createIncrement(String key) {
    return new Write.Increment(Keys.fromString(key), "/n", 1);
  }
}
