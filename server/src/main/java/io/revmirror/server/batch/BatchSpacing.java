package io.revmirror.server.batch;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

/**
 * Spreads proposals evenly over the replication latency. With only a limit on their number, the
 * batches in flight bunch up, and a commit then waits for most of a round trip. Every batch costs
 * each node a sync and each mirror a frame, so their rate falls when replication slows down, and when the threads need their time for the commits themselves.
 */
final class BatchSpacing {
  private static final int BATCHES_PER_LATENCY = 4;
  private static final long MIN_INTERVAL_NANOS = MICROSECONDS.toNanos(900);
  private static final int SMOOTHING_FACTOR = 16;

  // The interval exceeds its minimum from about 60,000 commits a second, and is 2 ms at 125,000.
  private static final long LOADED_BASE_NANOS = MICROSECONDS.toNanos(600);
  private static final long NANOS_PER_COMMIT = 5600;
  private static final long MAX_LOADED_INTERVAL_NANOS = MICROSECONDS.toNanos(2000);

  private long meanLatencyNanos;
  private long lastProposalNanos;
  private int lastCommitCount;

  /** Returns how long the next proposal must wait. A sequential writer never waits. */
  long getDelayNanos(long nowNanos, boolean isBatchInFlight) {
    if (!isBatchInFlight && lastCommitCount <= 1) {
      return 0;
    }
    long loadedNanos =
        Math.clamp(
            LOADED_BASE_NANOS + NANOS_PER_COMMIT * lastCommitCount,
            MIN_INTERVAL_NANOS,
            MAX_LOADED_INTERVAL_NANOS);
    long intervalNanos = Math.max(loadedNanos, meanLatencyNanos / BATCHES_PER_LATENCY);
    return Math.max(0, lastProposalNanos + intervalNanos - nowNanos);
  }

  void recordProposal(long nowNanos, int commitCount) {
    lastCommitCount = commitCount;
    lastProposalNanos = nowNanos;
  }

  /** The sample is capped, so that one stall does not delay the batches after it. */
  void recordLatency(long latencyNanos) {
    long sampleNanos = Math.min(latencyNanos, 2 * meanLatencyNanos + MIN_INTERVAL_NANOS);
    meanLatencyNanos += (sampleNanos - meanLatencyNanos) / SMOOTHING_FACTOR;
  }
}
