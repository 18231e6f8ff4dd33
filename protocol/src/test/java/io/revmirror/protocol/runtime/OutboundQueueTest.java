package io.revmirror.protocol.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.cluster.RaftPayload;
import io.revmirror.protocol.runtime.OutboundQueue.AppendResult;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OutboundQueueTest {
  @Test
  void boundsTheBacklogOfAllConnections() {
    FrameBudget budget = new FrameBudget(1500);
    Message message = new RaftPayload(new byte[(int) OutboundQueue.MAX_UNBUDGETED_BYTES + 1000]);
    List<OutboundQueue> queues =
        Stream.generate(() -> new OutboundQueue(ByteBufAllocator.DEFAULT, budget))
            .limit(4)
            .toList();

    assertThat(queues.get(0).appendFrame(1, message, false)).isEqualTo(AppendResult.SCHEDULE_FLUSH);
    assertThat(queues.get(1).appendFrame(1, message, false))
        .isEqualTo(AppendResult.CLOSE_CONNECTION);
    queues.get(0).recordSentBytes(2000);
    assertThat(queues.get(2).appendFrame(1, message, false)).isEqualTo(AppendResult.SCHEDULE_FLUSH);
    queues.get(2).close();
    assertThat(queues.get(3).appendFrame(1, message, false)).isEqualTo(AppendResult.SCHEDULE_FLUSH);
    queues.forEach(queue -> queue.drainBuffers().forEach(ByteBuf::release));
  }
}
