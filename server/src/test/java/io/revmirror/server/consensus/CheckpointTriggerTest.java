package io.revmirror.server.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CheckpointTriggerTest {
  private static final long MEGABYTE = 1_000_000;
  private static final int TICKS_PER_SECOND = 100;

  private final CheckpointTrigger trigger = new CheckpointTrigger(64 * MEGABYTE, 0);
  private long nowNanos;
  private long logBytes;

  /** All sizes are in MB. */
  @ParameterizedTest
  @CsvSource({
    // data, log rate, oversized log, interval
    "150, 2, 100000, 64",
    "150, 20, 100000, 200",
    "150, 60, 100000, 384",
    "3000, 2, 100000, 375",
    "3000, 8, 100000, 1200",
    "3000, 60, 100000, 1500",
    "15000, 2, 100000, 1875",
    "3000, 60, 400, 300",
    "3000, 60, 40, 64"
  })
  void intervalGrowsWithTheDataAndTheLogRateWithinTheQuota(
      long dataSize, long logRate, long oversizedLog, long expectedInterval) {
    for (int checkpointCount = 0; checkpointCount < 2; checkpointCount++) {
      logBytes = 0;
      do {
        advanceTick(logRate);
      } while (!trigger.isDue(dataSize * MEGABYTE, oversizedLog * MEGABYTE));
      assertThat(logBytes).isCloseTo(expectedInterval * MEGABYTE, withinPercentage(1));
    }
  }

  @Test
  void checkpointFollowsTheEndOfABulkJobWithinSeconds() {
    while (logBytes < 600 * MEGABYTE) {
      advanceTick(60);
      assertThat(trigger.isDue(3000 * MEGABYTE, Long.MAX_VALUE)).isFalse();
    }

    for (int tickCount = 0; tickCount < 5 * TICKS_PER_SECOND; tickCount++) {
      advanceTick(2);
    }

    assertThat(trigger.isDue(3000 * MEGABYTE, Long.MAX_VALUE)).isTrue();
  }

  private void advanceTick(long megabytesPerSecond) {
    nowNanos += 1_000_000_000 / TICKS_PER_SECOND;
    logBytes += megabytesPerSecond * MEGABYTE / TICKS_PER_SECOND;
    trigger.recordLogBytes(logBytes, nowNanos);
  }
}
