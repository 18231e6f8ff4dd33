package io.revmirror.bench.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.bench.report.Latencies;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class QueueingBoundTest {
  @Test
  void commitWithoutConflictTakesTwoRoundTripsAndASync() {
    AtomicInteger rowId = new AtomicInteger();
    Latencies latencies =
        new QueueingBound(new SplittableRandom(1), new long[] {2_000_000}, 1_000_000)
            .simulateLoad(1000, () -> List.of(rowId.incrementAndGet()));
    assertThat(latencies.getPercentileMillis(1)).isBetween(4.99, 5.01);
    assertThat(latencies.getPercentileMillis(100)).isBetween(4.99, 5.01);
  }

  /** In an M/D/1 queue at half load, 82.4% of arrivals wait for less than one service time. */
  @Test
  void oneRowIsAQueueWithConstantServiceTime() {
    Latencies latencies =
        new QueueingBound(new SplittableRandom(1), new long[] {0}, 5_000_000)
            .simulateLoad(100, () -> List.of(1));
    assertThat(latencies.getPercentileMillis(82.4)).isBetween(9.8, 10.2);
  }
}
