package io.revmirror.server.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.security.Identity;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class RevokedWriterTest {

  @AutoClose private final TestLeader leader = new TestLeader(TestLeader.CONFIG);
  private final TestSession session = new TestSession(leader);

  @Test
  void refusesACommitThatWasQueuedBeforeTheRevocation() {
    leader.getPipeline().setPaused(true);
    CompletableFuture<Message> reply = session.beginTransaction().putRow("grant", "1").submit();

    leader.getPipeline().setRevokedNames(List.of(Identity.LOOPBACK.name()));
    leader.getPipeline().setPaused(false);
    leader.commitAll();

    TestTransaction.assertFailure(reply.resultNow(), ErrorCode.UNAUTHENTICATED);
    assertThat(leader.getValue("grant")).isNull();
  }
}
