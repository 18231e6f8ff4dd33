package io.revmirror.protocol.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One sender on a link with a queue, whose round trips vary like those between cloud machines. */
class BandwidthBudgetTest {
  private static final int CHUNK_BYTES = 210_000;
  private static final long STEP_NANOS = 100_000;
  private static final int STEPS_PER_SAMPLE = 100;

  private final SplittableRandom random = new SplittableRandom(1);
  private long nowNanos;
  private final BandwidthBudget budget =
      new BandwidthBudget(() -> nowNanos, 100_000_000, 500_000_000);
  private final QueueMonitor<String> monitor =
      new QueueMonitor<>(() -> nowNanos, STEPS_PER_SAMPLE * STEP_NANOS, budget);
  private double linkBytesPerSecond = 215e6;
  private long pathNanos = 1_500_000;
  private double meanJitterNanos = 1e6;
  private long busyUntilNanos;
  private long maxQueueNanos;

  BandwidthBudgetTest() {
    monitor.addTarget("peer");
  }

  @Test
  void fillsTheLinkDespiteJitterAndKeepsItsQueueShort() {
    measureRate(3);
    assertThat(measureRate(120)).isGreaterThan(0.85 * linkBytesPerSecond);
    assertThat(maxQueueNanos).isLessThan(8_000_000);
  }

  @ParameterizedTest
  @CsvSource({"0, 3", "0, 8", "3, 1", "5, 5"})
  void fillsTheLinkWhenBusyMachinesDelayTheRoundTrips(int addedMillis, int meanJitterMillis) {
    measureRate(3);
    pathNanos += addedMillis * 1_000_000L;
    meanJitterNanos = meanJitterMillis * 1e6;
    measureRate(5);
    assertThat(measureRate(20)).isGreaterThan(0.75 * linkBytesPerSecond);
    assertThat(maxQueueNanos).isLessThan((8 + 6 * meanJitterMillis) * 1_000_000L);
  }

  @Test
  void keepsTheQueueShortAgainOnceTheJitterHasEnded() {
    meanJitterNanos = 8e6;
    measureRate(10);
    meanJitterNanos = 1e6;
    measureRate(3);
    assertThat(measureRate(10)).isGreaterThan(0.85 * linkBytesPerSecond);
    assertThat(maxQueueNanos).isLessThan(10_000_000);
  }

  @Test
  void followsALinkThatNarrows() {
    measureRate(3);
    linkBytesPerSecond = 50e6;
    measureRate(3);
    assertThat(measureRate(10)).isGreaterThan(0.85 * linkBytesPerSecond);
    assertThat(maxQueueNanos).isLessThan(15_000_000);
  }

  @Test
  void recoversWhenThePathGetsLongerDuringATransfer() {
    measureRate(3);
    pathNanos = 200_000_000;
    measureRate(10);
    assertThat(measureRate(10)).isGreaterThan(0.85 * linkBytesPerSecond);
  }

  @Test
  void staysAtTheConfiguredLimit() {
    linkBytesPerSecond = 1e11;
    measureRate(3);
    assertThat(measureRate(10)).isBetween(400e6, 501e6);
  }

  @Test
  void startsAtTheInitialRateAfterAnIdleSecond() {
    measureRate(3);
    nowNanos += 2_000_000_000;
    budget.chargeBytes(CHUNK_BYTES);
    assertThat(budget.getTransferNanos(1_000_000)).isEqualTo(10_000_000);
  }

  private double measureRate(int seconds) {
    maxQueueNanos = 0;
    double sentBytes = 0;
    for (long step = 0; step < seconds * 1_000_000_000L / STEP_NANOS; step++) {
      long queueNanos = Math.max(0, busyUntilNanos - nowNanos);
      maxQueueNanos = Math.max(maxQueueNanos, queueNanos);
      if (step % STEPS_PER_SAMPLE == 0) {
        monitor.addRoundTrip(
            "peer", pathNanos + queueNanos + (long) (meanJitterNanos * random.nextExponential()));
      }
      if (budget.pollDelayNanos() == 0) {
        budget.chargeBytes(CHUNK_BYTES);
        sentBytes += CHUNK_BYTES;
        busyUntilNanos = nowNanos + queueNanos + (long) (1e9 * CHUNK_BYTES / linkBytesPerSecond);
      }
      nowNanos += STEP_NANOS;
    }
    return sentBytes / seconds;
  }
}
