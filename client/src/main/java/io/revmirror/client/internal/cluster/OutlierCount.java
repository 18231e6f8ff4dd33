package io.revmirror.client.internal.cluster;

/**
 * Detects a node that is usually fast but far slower than its peer in a few percent of comparisons,
 * as one that loses packets is. That is too rare for the sum of {@link DelayScore}.
 */
final class OutlierCount {
  private static final int EXCESSIVE_COUNT = 6;

  /**
   * A node with 3% of outliers passes this many comparisons in a row with a probability of 0.2%.
   */
  private static final int RESET_COMPARISON_COUNT = 200;

  private int count;
  private long comparisonsSinceOutlier = RESET_COMPARISON_COUNT;
  private boolean isExcessive;

  /** Consecutive outliers count as one, and an outlier of the peer halves the count. */
  void addComparison(boolean isOwnOutlier, boolean isPeerOutlier) {
    if (isOwnOutlier) {
      count = Math.min(count + Long.signum(comparisonsSinceOutlier), 2 * EXCESSIVE_COUNT);
      comparisonsSinceOutlier = 0;
    } else if (++comparisonsSinceOutlier >= RESET_COMPARISON_COUNT) {
      count = 0;
    } else if (isPeerOutlier) {
      count /= 2;
    }
    isExcessive = count >= (isExcessive ? 1 : EXCESSIVE_COUNT);
  }

  boolean isExcessive() {
    return isExcessive;
  }
}
