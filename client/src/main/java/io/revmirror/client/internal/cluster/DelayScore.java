package io.revmirror.client.internal.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.OptionalLong;

/**
 * The evidence that one node is slower than its peers, as a cumulative sum (CUSUM) over
 * comparisons. Each adds the binary logarithm of the ratio of two simultaneous round trips, minus a
 * constant decay. What delays both, such as a slow leader or a pause of this process, therefore
 * cancels out.
 *
 * <pre>
 * fast --score reaches SLOW_SCORE--> slow --score falls to 0--> fast
 * </pre>
 *
 * Only comparisons lower the score, never time. Each relapse doubles the score that must decay.
 */
final class DelayScore {
  /** Limits the weight of one comparison, so that a node must lose at least three. */
  private static final int MAX_RATIO = 8;

  /** Cancels a round trip of 1.6 times the median, which is not worth an uneven load. */
  private static final double DECAY = 0.25;

  private static final double ELEVATED_SCORE = 0.25;
  private static final double SLOW_SCORE = 8;
  private static final double MAX_SCORE = 16 * SLOW_SCORE;
  private static final long RELAPSE_WINDOW_NANOS = SECONDS.toNanos(120);

  private final OutlierCount outliers = new OutlierCount();
  private double score;
  private double scoreLimit = SLOW_SCORE;
  private boolean isSlow;
  private OptionalLong recoveredNanos = OptionalLong.empty();

  /**
   * Returns the round trip beyond which a comparison with {@code peerNanos} has its full weight.
   */
  static long getCutoffNanos(long peerNanos, long noiseNanos) {
    return MAX_RATIO * (peerNanos + noiseNanos + 1) - noiseNanos;
  }

  static boolean isClearlySlower(long ownNanos, long peerNanos, long noiseNanos) {
    return getIncrement(getRatio(ownNanos, peerNanos, noiseNanos)) > 0;
  }

  private static double getIncrement(double ratio) {
    return StrictMath.log(ratio) / StrictMath.log(2) - DECAY;
  }

  private static double getRatio(long ownNanos, long peerNanos, long noiseNanos) {
    return Math.clamp(
        (ownNanos + noiseNanos + 1.0) / (peerNanos + noiseNanos + 1.0), 1.0 / MAX_RATIO, MAX_RATIO);
  }

  /** {@code noiseNanos} is added to both round trips, which discounts differences of that size. */
  void addComparison(long ownNanos, long peerNanos, long noiseNanos, long nowNanos) {
    double ratio = getRatio(ownNanos, peerNanos, noiseNanos);
    outliers.addComparison(ratio == MAX_RATIO, ratio == 1.0 / MAX_RATIO);
    score = Math.clamp(score + getIncrement(ratio), 0, scoreLimit);
    if (!isSlow && score >= SLOW_SCORE) {
      boolean isRelapse =
          recoveredNanos.isPresent()
              && nowNanos - recoveredNanos.getAsLong() < RELAPSE_WINDOW_NANOS;
      scoreLimit = isRelapse ? Math.min(2 * scoreLimit, MAX_SCORE) : SLOW_SCORE;
      score = scoreLimit;
      isSlow = true;
    } else if (isSlow && score == 0) {
      isSlow = false;
      recoveredNanos = OptionalLong.of(nowNanos);
    }
  }

  boolean isSlow() {
    return isSlow || outliers.isExcessive();
  }

  /** Returns whether the node has lost recent comparisons, but too few to count as slow. */
  boolean isUndecided() {
    return !isSlow() && score > ELEVATED_SCORE;
  }
}
