package io.revmirror.server.batch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BatchSpacingTest {
  private final BatchSpacing spacing = new BatchSpacing();

  @Test
  void delaysConcurrentWritersButNotASequentialOne() {
    spacing.recordProposal(0, 1);
    assertThat(spacing.getDelayNanos(1000, /* isBatchInFlight= */ false)).isZero();
    assertThat(spacing.getDelayNanos(1000, /* isBatchInFlight= */ true)).isPositive();

    spacing.recordProposal(0, 5);
    assertThat(spacing.getDelayNanos(1000, /* isBatchInFlight= */ false)).isPositive();
  }

  @Test
  void intervalIsAQuarterOfTheLatencyDespiteOneStall() {
    for (int count = 0; count < 300; count++) {
      spacing.recordLatency(20_000_000);
    }
    spacing.recordLatency(5_000_000_000L);
    spacing.recordProposal(0, 5);

    assertThat(spacing.getDelayNanos(0, /* isBatchInFlight= */ true))
        .isBetween(5_000_000L, 5_500_000L);
  }
}
