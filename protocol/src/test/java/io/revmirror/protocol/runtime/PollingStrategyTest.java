package io.revmirror.protocol.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.SelectStrategy;
import org.junit.jupiter.api.Test;

class PollingStrategyTest {
  private static final long POLL_NANOS = 100_000;

  private long nowNanos;
  private int pollCount;
  private boolean hasDueTasks;
  private final PollingStrategy strategy = new PollingStrategy(() -> hasDueTasks, () -> nowNanos);

  @Test
  void sleepsAtOnceWhenEventsAreRare() throws Exception {
    runEvents(10_000_000);

    assertThat(strategy.calculateStrategy(this::pollNothing, false))
        .isEqualTo(SelectStrategy.SELECT);
    assertThat(pollCount).isZero();
  }

  @Test
  void pollsForABoundedTimeWhenEventsAreFrequent() throws Exception {
    runEvents(200_000);

    assertThat(strategy.calculateStrategy(this::pollNothing, false))
        .isEqualTo(SelectStrategy.SELECT);
    assertThat(pollCount).isBetween(2, 20);
  }

  @Test
  void stopsPollingForATask() throws Exception {
    runEvents(200_000);
    hasDueTasks = true;

    assertThat(strategy.calculateStrategy(this::pollNothing, false)).isZero();
    assertThat(pollCount).isOne();
  }

  private void runEvents(long intervalNanos) throws Exception {
    for (int count = 0; count < 100; count++) {
      nowNanos += intervalNanos;
      strategy.calculateStrategy(() -> 1, false);
    }
  }

  private int pollNothing() {
    nowNanos += POLL_NANOS;
    pollCount++;
    return 0;
  }
}
