package io.revmirror.server.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.commit.Committed;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class OverloadTest {
  @Test
  void absorbsAStallBelowTwoSeconds() {
    try (TestLeader leader = new TestLeader(TestLeader.CONFIG)) {
      TestSession session = new TestSession(leader);
      leader.getPipeline().setPaused(true);
      var reply = session.beginTransaction().putRow("burst", "1").submit();
      leader.advanceTime(Duration.ofMillis(1900));
      leader.getPipeline().setPaused(false);
      leader.commitAll();

      assertThat(reply.resultNow()).isInstanceOf(Committed.class);
    }
  }

  @Test
  void saturatedLoopShortensItsQueueToTenMillisecondsUntilItIsIdleAgain() {
    try (TestLeader leader = new TestLeader(TestLeader.CONFIG)) {
      List<CompletableFuture<?>> results = new ArrayList<>();
      for (int count = 0; count < 50; count++) {
        submitRepeatedly(leader, results);
      }
      leader.advanceTime(Duration.ofMillis(1900));
      assertThat(results).noneMatch(CompletableFuture::isCompletedExceptionally);
      leader.advanceTime(Duration.ofSeconds(5));
      assertThat(results).filteredOn(CompletableFuture::isCompletedExceptionally).hasSize(39);

      leader.commitAll();
      TestSession session = new TestSession(leader);
      leader.getPipeline().setPaused(true);
      var reply = session.beginTransaction().putRow("burst", "1").submit();
      leader.advanceTime(Duration.ofSeconds(1));
      assertThat(reply).isNotDone();
    }
  }

  @Test
  void refusesOnlyRequestsThatWaitedInAStandingQueue() {
    try (TestLeader leader = new TestLeader(TestLeader.CONFIG)) {
      TestSession session = new TestSession(leader);
      leader.getPipeline().setPaused(true);
      var oldest = session.beginTransaction().putRow("oldest", "1").submit();
      leader.advanceTime(Duration.ofSeconds(3));
      assertThat(oldest).as("answered before the reply timeout of its client").isDone();
      var delayed = session.beginTransaction().putRow("delayed", "1").submit();
      leader.advanceTime(Duration.ofSeconds(1));
      var recent = session.beginTransaction().putRow("recent", "1").submit();

      leader.getPipeline().setPaused(false);
      leader.commitAll();

      TestTransaction.assertFailure(oldest.resultNow(), ErrorCode.OVERLOADED);
      assertThat(recent.resultNow()).isInstanceOf(Committed.class);
      assertThat(((Failure) delayed.resultNow()).code()).isEqualTo(ErrorCode.OVERLOADED);
      assertThat(leader.getValue("delayed")).isNull();
    }
  }

  /** Submits a procedure that takes 1 ms and then submits its successor, up to 3,000 in all. */
  private static void submitRepeatedly(TestLeader leader, List<CompletableFuture<?>> results) {
    Procedure<Long> procedure =
        draft -> {
          leader.getRuntime().consumeTime(Duration.ofMillis(1));
          submitRepeatedly(leader, results);
          return draft.getRevision();
        };
    if (results.size() < 3000) {
      results.add(leader.getPipeline().submitProcedure(1, 0, procedure));
    }
  }
}
