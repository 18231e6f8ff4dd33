package io.revmirror.client.internal.cluster;

import java.util.Arrays;

/** The median of the latest latencies of one kind of operation. */
public final class RecentLatencies {
  private static final int UPDATES_PER_WINDOW = 8;

  private final long[] samplesNanos;
  private long sampleCount;
  private long medianNanos;

  public RecentLatencies(int windowSize) {
    samplesNanos = new long[windowSize];
  }

  public void addSample(long latencyNanos) {
    samplesNanos[(int) (sampleCount++ % samplesNanos.length)] = latencyNanos;
    int size = (int) Math.min(sampleCount, samplesNanos.length);
    if (sampleCount % Math.ceilDiv(size, UPDATES_PER_WINDOW) == 0) {
      long[] sorted = Arrays.copyOf(samplesNanos, size);
      Arrays.sort(sorted);
      medianNanos = sorted[(size - 1) / 2];
    }
  }

  /** Returns 0 before the first sample. */
  public long getMedianNanos() {
    return medianNanos;
  }
}
