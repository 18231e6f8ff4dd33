package io.revmirror.client.internal.transaction;

import java.util.Arrays;

/**
 * The times that a client's last saved attempts took from submission to visibility. Thread-safe.
 */
final class RecentLatencies {
  private final long[] samplesNanos = new long[8];
  private int nextIndex;
  private volatile long medianNanos;

  synchronized void recordLatency(long latencyNanos) {
    samplesNanos[nextIndex] = latencyNanos;
    nextIndex = (nextIndex + 1) % samplesNanos.length;
    long[] sorted = samplesNanos.clone();
    Arrays.sort(sorted);
    medianNanos = sorted[(sorted.length - 1) / 2];
  }

  /** Returns 0 for the first few commits, which include connecting and class loading. */
  long getMedianNanos() {
    return medianNanos;
  }
}
