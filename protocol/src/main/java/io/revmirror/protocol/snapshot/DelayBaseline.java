package io.revmirror.protocol.snapshot;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Arrays;

/**
 * The usual round trip of one path without background traffic. It follows the mean round trip down
 * at any time, and up only while there is no such traffic. If the path gets longer during a
 * transfer, it rises to the least of the recent round trips. Not thread-safe.
 */
public final class DelayBaseline {
  private static final int MEAN_SAMPLE_COUNT = 32;
  private static final int MINIMUM_SAMPLE_COUNT = 300;
  private static final double TOLERATED_RATIO = 1.25;

  // The limit on a sample of the mean, so that a stall does not inflate it.
  private static final int OUTLIER_RATIO = 4;
  private static final long OUTLIER_MARGIN_NANOS = MILLISECONDS.toNanos(1);

  private final long[] recentNanos = new long[3];
  private long sampleCount;
  private double meanNanos;
  private double baselineNanos;
  private long minNanos = Long.MAX_VALUE;

  /** Returns by how much {@code roundTripNanos} exceeds what is usual, which may be negative. */
  long addRoundTrip(long roundTripNanos, boolean isLinkIdle) {
    if (sampleCount == 0) {
      Arrays.fill(recentNanos, roundTripNanos);
      baselineNanos = (double) roundTripNanos;
    }
    recentNanos[(int) (sampleCount++ % recentNanos.length)] = roundTripNanos;
    double medianNanos = (double) Arrays.stream(recentNanos).sorted().toArray()[1];
    meanNanos +=
        (Math.min(medianNanos, OUTLIER_RATIO * baselineNanos + OUTLIER_MARGIN_NANOS) - meanNanos)
            / Math.min(sampleCount, MEAN_SAMPLE_COUNT);
    baselineNanos = isLinkIdle ? meanNanos : Math.min(baselineNanos, meanNanos);
    minNanos = Math.min(minNanos, roundTripNanos);
    if (sampleCount % MINIMUM_SAMPLE_COUNT == 0) {
      baselineNanos = Math.max(baselineNanos, (double) minNanos);
      meanNanos = Math.max(meanNanos, baselineNanos);
      minNanos = Long.MAX_VALUE;
    }
    return roundTripNanos - (long) (TOLERATED_RATIO * baselineNanos);
  }

  @Override
  public String toString() {
    return "round trip %.2f ms, baseline %.2f ms".formatted(meanNanos / 1e6, baselineNanos / 1e6);
  }
}
