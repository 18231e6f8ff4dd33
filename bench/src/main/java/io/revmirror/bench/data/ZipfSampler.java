package io.revmirror.bench.data;

import java.util.random.RandomGenerator;

/**
 * Exact Zipf sampling with exponent 0.99, by rejection-inversion (Hörmann and Derflinger).
 *
 * <p>The area under x^-0.99 is proportional to x^0.01, so a uniform area is inverted by raising it
 * to the power 100, with eight multiplications. A general sampler's logarithms and exponentials
 * would take a twentieth of a fleet's reader threads. Rank k accepts only as much of the area
 * between k - 0.5 and k + 0.5 as equals its weight.
 */
final class ZipfSampler {
  static final double EXPONENT = 0.99;

  private static final double AREA_EXPONENT = 1 - EXPONENT;

  /** Every rank accepts the points this close below it. Rank 2 has the narrowest such interval. */
  private static final double ACCEPTED_DISTANCE = 2 - invertArea(getMinAcceptedArea(2));

  private final int rankCount;
  private final double minArea = getMinAcceptedArea(1);
  private final double areaRange;

  ZipfSampler(int rankCount) {
    this.rankCount = rankCount;
    areaRange = Math.pow(rankCount + 0.5, AREA_EXPONENT) - minArea;
  }

  /** Returns a rank from 1 to {@code rankCount}. */
  int sampleRank(RandomGenerator random) {
    while (true) {
      double area = minArea + random.nextDouble() * areaRange;
      double point = invertArea(area);
      int rank = Math.clamp((int) (point + 0.5), 1, rankCount);
      if (rank - point <= ACCEPTED_DISTANCE || area >= getMinAcceptedArea(rank)) {
        return rank;
      }
    }
  }

  private static double getMinAcceptedArea(int rank) {
    return Math.pow(rank + 0.5, AREA_EXPONENT) - AREA_EXPONENT * Math.pow(rank, -EXPONENT);
  }

  private static double invertArea(double area) {
    double power4 = square(square(area));
    double power32 = square(square(square(power4)));
    return square(power32) * (power32 * power4);
  }

  private static double square(double value) {
    return value * value;
  }
}
