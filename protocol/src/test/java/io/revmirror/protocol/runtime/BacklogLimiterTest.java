package io.revmirror.protocol.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.protocol.cluster.RaftPayload;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class BacklogLimiterTest {
  private static final int FRAME_BYTES = 100_000;

  private final BacklogLimiter limiter = new BacklogLimiter(250_000);
  private final List<OutboundQueue> queues = new ArrayList<>();
  private final List<Integer> closedIndexes = new ArrayList<>();

  @AfterEach
  void discardBuffers() {
    queues.forEach(OutboundQueue::discardBuffers);
  }

  @Test
  void closesTheConnectionsThatWereSilentLongest() {
    List.of(40L, 10L, 30L, 20L).forEach(this::addBacklog);

    assertThat(closedIndexes).containsExactly(1, 3);
    assertThat(queues.get(1).drainBuffers()).isEmpty();
  }

  @Test
  void doesNotCountSentBytesOrLinksBetweenNodes() {
    BacklogLimiter.Backlog drained = addBacklog(1);
    queues.getFirst().recordSentBytes(FRAME_BYTES);
    drained.updateSize();
    addBacklog(2).stopCounting();
    List.of(3L, 4L, 5L).forEach(this::addBacklog);

    assertThat(closedIndexes).containsExactly(2);
  }

  private BacklogLimiter.Backlog addBacklog(long lastInputNanos) {
    int index = queues.size();
    OutboundQueue queue = new OutboundQueue();
    queues.add(queue);
    BacklogLimiter.Backlog backlog = limiter.createBacklog(queue, () -> closedIndexes.add(index));
    backlog.recordInput(lastInputNanos);
    queue.appendFrame(1, new RaftPayload(new byte[FRAME_BYTES]), false);
    backlog.updateSize();
    return backlog;
  }
}
