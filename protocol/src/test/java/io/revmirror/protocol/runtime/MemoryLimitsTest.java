package io.revmirror.protocol.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.lease.LeaseTable;
import io.revmirror.engine.model.Limits;
import org.junit.jupiter.api.Test;

class MemoryLimitsTest {
  /** The leases and the sessions at their limits. */
  private static final long MAX_TABLE_BYTES = LeaseTable.MAX_BYTES + (94L << 20);

  @Test
  void partsFitEveryHeapOfANode() {
    for (long heap = MemoryLimits.MIN_NODE_HEAP_BYTES; heap <= 32L << 30; heap += 8 << 20) {
      MemoryLimits limits = new MemoryLimits(heap, heap);
      for (long tableBytes : new long[] {0, LeaseTable.MAX_BYTES, MAX_TABLE_BYTES}) {
        long requestBytes = limits.getRequestBytes(tableBytes);

        assertThat(limits.sumOtherParts() + tableBytes + requestBytes).isLessThanOrEqualTo(heap);
        // A request may take half of the free memory.
        assertThat(requestBytes / 2)
            .isGreaterThanOrEqualTo(MemoryLimits.getMessageFootprint(Limits.MAX_COMMIT_BYTES));
      }
      assertThat(limits.getBacklogBytes() + limits.getIncompleteFrameBytes())
          .isLessThanOrEqualTo(heap / 2);
      // Each of 100 slow clients may be sending the largest value.
      assertThat(limits.getIncompleteFrameBytes()).isGreaterThan(100 * Limits.MAX_VALUE_BYTES);
    }
  }
}
