package io.revmirror.server.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.commit.Committed;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class OverloadTest {
  @Test
  void refusesOnlyRequestsThatWaitedInAStandingQueue() {
    try (TestLeader leader = new TestLeader(TestLeader.CONFIG)) {
      TestSession session = new TestSession(leader);
      leader.getPipeline().setPaused(true);
      var burst = session.beginTransaction().putRow("burst", "1").submit();
      leader.advanceTime(Duration.ofSeconds(3));
      var delayed = session.beginTransaction().putRow("delayed", "1").submit();
      leader.advanceTime(Duration.ofSeconds(1));
      var recent = session.beginTransaction().putRow("recent", "1").submit();

      leader.getPipeline().setPaused(false);
      leader.commitAll();

      assertThat(burst.resultNow()).isInstanceOf(Committed.class);
      assertThat(recent.resultNow()).isInstanceOf(Committed.class);
      assertThat(((Failure) delayed.resultNow()).code()).isEqualTo(ErrorCode.OVERLOADED);
      assertThat(leader.getValue("delayed")).isNull();
    }
  }
}
