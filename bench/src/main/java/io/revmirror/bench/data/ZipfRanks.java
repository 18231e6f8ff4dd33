package io.revmirror.bench.data;

import static io.revmirror.bench.data.ZipfSampler.EXPONENT;

import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Samples zero-based ranks from a Zipf distribution with exponent 0.99. The probability mass of a
 * rank above {@code maxProbability} is spread uniformly over all ranks. Not thread-safe.
 */
public final class ZipfRanks {

  private static final int SUMMED_TERM_COUNT = 1_000;

  private final RandomGenerator random;
  private final ZipfSampler sampler;
  private final int rankCount;
  private final double maxWeight;
  private final double lastCappedRank;

  /** Creates a sampler; a {@code maxProbability} of 1 gives the plain distribution. */
  public ZipfRanks(RandomGenerator random, int rankCount, double maxProbability) {
    this.random = random;
    this.rankCount = rankCount;
    sampler = new ZipfSampler(rankCount);
    // Each rank receives less than 1 / rankCount from the redistribution.
    maxWeight = Math.max(0, maxProbability - 1.0 / rankCount) * sumWeights(rankCount);
    lastCappedRank = Math.pow(maxWeight, -1 / EXPONENT);
  }

  public int sampleRank() {
    int rank = sampler.sampleRank(random);
    if (rank <= lastCappedRank && random.nextDouble() * Math.pow(rank, -EXPONENT) >= maxWeight) {
      return random.nextInt(rankCount);
    }
    return rank - 1;
  }

  /** Sums the leading weights exactly and integrates the rest. */
  private static double sumWeights(int rankCount) {
    int termCount = Math.min(rankCount, SUMMED_TERM_COUNT);
    double head =
        IntStream.rangeClosed(1, termCount).mapToDouble(rank -> Math.pow(rank, -EXPONENT)).sum();
    double power = 1 - EXPONENT;
    return head + (Math.pow(rankCount + 0.5, power) - Math.pow(termCount + 0.5, power)) / power;
  }
}
