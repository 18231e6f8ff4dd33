package io.revmirror.server.batch;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

/**
 * Spreads proposals evenly over the replication latency. With only a limit on their number, the
 * batches in flight bunch up, and a commit then waits for most of a round trip. Every batch costs
 * each node a sync and each mirror a frame, so their rate falls when replication slows down.
 */
final class BatchSpacing {
  private static final int BATCHES_PER_LATENCY = 4;
  private static final long MIN_INTERVAL_NANOS = MICROSECONDS.toNanos(900);
  private static final int SMOOTHING_FACTOR = 16;

  private long meanLatencyNanos;
  private long lastProposalNanos;
  private boolean hasConcurrentWriters;

  /** Returns how long the next proposal must wait. A sequential writer never waits. */
  long getDelayNanos(long nowNanos, boolean isBatchInFlight) {
    if (!isBatchInFlight && !hasConcurrentWriters) {
      return 0;
    }
    long intervalNanos = Math.max(MIN_INTERVAL_NANOS, meanLatencyNanos / BATCHES_PER_LATENCY);
    return Math.max(0, lastProposalNanos + intervalNanos - nowNanos);
  }

  void recordProposal(long nowNanos, int commitCount) {
    hasConcurrentWriters = commitCount > 1;
    lastProposalNanos = nowNanos;
  }

  /** The sample is capped, so that one stall does not delay the batches after it. */
  void recordLatency(long latencyNanos) {
    long sampleNanos = Math.min(latencyNanos, 2 * meanLatencyNanos + MIN_INTERVAL_NANOS);
    meanLatencyNanos += (sampleNanos - meanLatencyNanos) / SMOOTHING_FACTOR;
  }
}
