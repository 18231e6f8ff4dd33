package io.revmirror.server.placement;

import java.util.Arrays;

/** An order statistic of the latest samples. */
final class SlidingQuantile {
  private final long[] samples;
  private final long[] sortedSamples;
  private final int rank;
  private int oldestIndex;

  /**
   * Tracks the {@code rank}th highest of {@code sampleCount} samples, all initially {@code
   * initialValue}.
   */
  SlidingQuantile(int sampleCount, int rank, long initialValue) {
    this.rank = rank;
    samples = new long[sampleCount];
    Arrays.fill(samples, initialValue);
    sortedSamples = samples.clone();
  }

  /** Replaces the oldest sample, and returns the new statistic. */
  long addSample(long sample) {
    int index = Arrays.binarySearch(sortedSamples, samples[oldestIndex]);
    for (; index > 0 && sortedSamples[index - 1] > sample; index--) {
      sortedSamples[index] = sortedSamples[index - 1];
    }
    for (; index < samples.length - 1 && sortedSamples[index + 1] < sample; index++) {
      sortedSamples[index] = sortedSamples[index + 1];
    }
    sortedSamples[index] = sample;
    samples[oldestIndex] = sample;
    oldestIndex = (oldestIndex + 1) % samples.length;
    return sortedSamples[samples.length - rank];
  }
}
