package io.revmirror.protocol.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufAllocatorMetric;
import io.netty.buffer.ByteBufAllocatorMetricProvider;
import io.revmirror.protocol.cluster.Hello;
import org.junit.jupiter.api.Test;

class OutboundQueueTest {
  /** A connection that is still dialing when its loop stops never drains its queue. */
  @Test
  void abandonedQueuesHoldNoDirectMemory() {
    ByteBufAllocatorMetric metric =
        ((ByteBufAllocatorMetricProvider) ByteBufAllocator.DEFAULT).metric();
    long initialBytes = metric.usedDirectMemory();

    for (int index = 0; index < 100_000; index++) {
      new OutboundQueue().appendFrame(1, Hello.forClient(null, ""), /* isLazy= */ false);
    }

    assertThat(metric.usedDirectMemory() - initialBytes).isLessThan(16 << 20);
  }
}
