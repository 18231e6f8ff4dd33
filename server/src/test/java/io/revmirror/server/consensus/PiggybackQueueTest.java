package io.revmirror.server.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.raft.message.OutboundMessage;
import io.revmirror.raft.message.ReadIndexRequest;
import io.revmirror.raft.message.SyncNotice;
import io.revmirror.server.commit.ManualRuntime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PiggybackQueueTest {
  private static final OutboundMessage READ = new OutboundMessage(1, new ReadIndexRequest(1, 2, 3));
  private static final OutboundMessage NOTICE = new OutboundMessage(3, new SyncNotice(1, 2, 3));

  private final ManualRuntime runtime = new ManualRuntime();
  private final List<OutboundMessage> sentMessages = new ArrayList<>();
  private final PiggybackQueue queue =
      new PiggybackQueue(runtime, runtime::nanoTime, sentMessages::addAll);

  @Test
  void doesNotDelayTheReadsOfASequentialWriter() {
    sendReadAfterBatches(1);
    assertThat(sentMessages).containsExactly(READ);
  }

  @Test
  void readPrecedesTheNextNoticeOfAFollower() {
    sendReadAfterBatches(5);
    assertThat(sentMessages).isEmpty();
    queue.sendMessages(List.of(NOTICE), /* isLeader= */ false);
    assertThat(sentMessages).containsExactly(READ, NOTICE);
  }

  @Test
  void sendsHeldMessagesIfNoBatchFollows() {
    sendReadAfterBatches(5);
    queue.sendMessages(List.of(NOTICE), /* isLeader= */ true);
    assertThat(sentMessages).isEmpty();
    runtime.advanceTime(Duration.ofNanos(PiggybackQueue.MAX_DELAY_NANOS));
    assertThat(sentMessages).containsExactly(READ, NOTICE);
  }

  private void sendReadAfterBatches(int commitCount) {
    queue.recordAppliedBatch(commitCount);
    queue.recordAppliedBatch(commitCount);
    queue.sendMessages(List.of(READ), /* isLeader= */ false);
  }
}
