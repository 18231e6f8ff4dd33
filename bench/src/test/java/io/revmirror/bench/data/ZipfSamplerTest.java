package io.revmirror.bench.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ZipfSamplerTest {
  private static final int SAMPLE_COUNT = 5_000_000;

  @ParameterizedTest(name = "seed and rankCount {0}")
  @ValueSource(ints = {1, 2, 7, 1_000_000})
  void frequenciesMatchTheWeights(int rankCount) {
    double[] weights = new double[getBucket(rankCount) + 1];
    for (int rank = 1; rank <= rankCount; rank++) {
      weights[getBucket(rank)] += Math.pow(rank, -0.99);
    }
    double[] counts = new double[weights.length];
    ZipfSampler sampler = new ZipfSampler(rankCount);
    SplittableRandom random = new SplittableRandom(rankCount);
    for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
      counts[getBucket(sampler.sampleRank(random))]++;
    }
    for (int bucket = 0; bucket < weights.length; bucket++) {
      double expected = SAMPLE_COUNT * weights[bucket] / Arrays.stream(weights).sum();
      assertThat(counts[bucket]).isCloseTo(expected, within(4 * Math.sqrt(expected)));
    }
  }

  private static int getBucket(int rank) {
    return Integer.SIZE - 1 - Integer.numberOfLeadingZeros(rank);
  }
}
