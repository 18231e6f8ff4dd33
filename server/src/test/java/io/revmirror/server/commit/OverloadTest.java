package io.revmirror.server.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.commit.Committed;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class OverloadTest {
  @Test
  void absorbsAStallBelowThreeSeconds() {
    try (TestLeader leader = new TestLeader(TestLeader.CONFIG)) {
      TestSession session = new TestSession(leader);
      leader.getPipeline().setPaused(true);
      var reply = session.beginTransaction().putRow("burst", "1").submit();
      leader.advanceTime(Duration.ofMillis(2900));
      leader.getPipeline().setPaused(false);
      leader.commitAll();

      assertThat(reply.resultNow()).isInstanceOf(Committed.class);
    }
  }

  @Test
  void refusesOnlyRequestsThatWaitedTooLong() {
    try (TestLeader leader = new TestLeader(TestLeader.CONFIG)) {
      TestSession session = new TestSession(leader);
      leader.getPipeline().setPaused(true);
      var oldest = session.beginTransaction().putRow("oldest", "1").submit();
      leader.advanceTime(Duration.ofMillis(3001));
      assertThat(oldest).as("answered before the reply timeout of its client").isDone();
      var delayed = session.beginTransaction().putRow("delayed", "1").submit();
      leader.advanceTime(Duration.ofSeconds(1));

      leader.getPipeline().setPaused(false);
      leader.commitAll();

      TestTransaction.assertFailure(oldest.resultNow(), ErrorCode.OVERLOADED);
      assertThat(leader.getValue("oldest")).isNull();
      assertThat(delayed.resultNow()).isInstanceOf(Committed.class);
    }
  }
}
