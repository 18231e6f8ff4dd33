package io.revmirror.protocol.delay;

import java.util.Arrays;

/** The quantiles of the latest latencies of one path or operation. Not thread-safe. */
public final class RecentLatencies {
  private final long[] samplesNanos;
  private final long[] sortedNanos;
  private int size;
  private int nextIndex;

  public RecentLatencies(int windowSize) {
    samplesNanos = new long[windowSize];
    sortedNanos = new long[windowSize];
  }

  public void addSample(long latencyNanos) {
    int index = isFull() ? Arrays.binarySearch(sortedNanos, samplesNanos[nextIndex]) : size++;
    for (; index > 0 && sortedNanos[index - 1] > latencyNanos; index--) {
      sortedNanos[index] = sortedNanos[index - 1];
    }
    for (; index < size - 1 && sortedNanos[index + 1] < latencyNanos; index++) {
      sortedNanos[index] = sortedNanos[index + 1];
    }
    sortedNanos[index] = latencyNanos;
    samplesNanos[nextIndex] = latencyNanos;
    nextIndex = (nextIndex + 1) % samplesNanos.length;
  }

  public boolean isFull() {
    return size == samplesNanos.length;
  }

  /** Returns the percentile by nearest rank, or 0 before the first sample. */
  public long getPercentileNanos(int percent) {
    return sortedNanos[Math.max(0, Math.ceilDiv(percent * size, 100) - 1)];
  }

  public long getMedianNanos() {
    return getPercentileNanos(50);
  }
}
