package io.revmirror.client.internal.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class DelayScoreTest {
  private static final double ROUND_TRIP_MILLIS = 6;

  private final DelayScore score = new DelayScore();
  private final SplittableRandom random = new SplittableRandom(1);
  private long nowNanos;

  @Test
  void constantDelayIsDetectedAfterThreeToTenComparisons() {
    assertThat(countComparisonsUntil(true, ROUND_TRIP_MILLIS + 20)).isEqualTo(10);
    countComparisonsUntil(false, ROUND_TRIP_MILLIS);
    assertThat(countComparisonsUntil(true, 10_000)).isEqualTo(3);
  }

  @Test
  void eachRelapseDoublesTheRecoveryUpToALimit() {
    for (int expectedCount : new int[] {32, 64, 128, 256, 512, 512}) {
      countComparisonsUntil(true, 50);
      assertThat(countComparisonsUntil(false, ROUND_TRIP_MILLIS)).isEqualTo(expectedCount);
    }
    nowNanos += SECONDS.toNanos(600);
    countComparisonsUntil(true, 50);
    assertThat(countComparisonsUntil(false, ROUND_TRIP_MILLIS)).isEqualTo(32);
  }

  @Test
  void nodeStaysSlowBetweenItsStalls() {
    for (int index = 0; index < 1000; index++) {
      addComparison(index % 10 < 4 ? 200 : ROUND_TRIP_MILLIS, ROUND_TRIP_MILLIS);
      assertThat(score.isSlow()).isEqualTo(index >= 2);
    }
  }

  @Test
  void nodeWithThreePercentOfOutliersIsSlowUntilTheyEnd() {
    for (int index = 1; index <= 990; index++) {
      addComparison(index % 33 == 0 ? 206 : ROUND_TRIP_MILLIS, ROUND_TRIP_MILLIS);
      assertThat(score.isSlow()).isEqualTo(index >= 6 * 33);
    }
    assertThat(countComparisonsUntil(false, ROUND_TRIP_MILLIS)).isEqualTo(200);
  }

  @Test
  void delayOfBothNodesAndSmallDifferencesAreNoEvidence() {
    for (int index = 0; index < 1000; index++) {
      addComparison(520, 500);
      addComparison(1.5 * ROUND_TRIP_MILLIS, ROUND_TRIP_MILLIS);
      assertThat(score.isSlow() || score.isUndecided()).isFalse();
    }
  }

  @Test
  void noiseWithAP99OfFourMediansDoesNotMakeANodeSlowInADay() {
    for (int index = 0; index < 86_400; index++) {
      addComparison(drawNoisyMillis(), drawNoisyMillis());
      assertThat(score.isSlow()).isFalse();
    }
  }

  private double drawNoisyMillis() {
    return ROUND_TRIP_MILLIS * Math.exp(0.6 * random.nextGaussian());
  }

  private int countComparisonsUntil(boolean isSlow, double ownMillis) {
    int count = 0;
    while (score.isSlow() != isSlow && count++ < 10_000) {
      addComparison(ownMillis, ROUND_TRIP_MILLIS);
    }
    return count;
  }

  private void addComparison(double ownMillis, double peerMillis) {
    nowNanos += MILLISECONDS.toNanos(100);
    score.addComparison(
        (long) (ownMillis * 1e6),
        (long) (peerMillis * 1e6),
        (long) (2 * ROUND_TRIP_MILLIS * 1e6),
        nowNanos);
  }
}
