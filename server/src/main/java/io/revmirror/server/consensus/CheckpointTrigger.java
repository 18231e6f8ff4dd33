package io.revmirror.server.consensus;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Decides when the leader asks all nodes for a checkpoint. Confined to the core loop.
 *
 * <p>A checkpoint costs time in proportion to the data, and the log after it costs each restart and
 * each cold mirror a replay. The interval is an eighth of the data in log bytes. While the log
 * grows so fast that checkpoints would take over a tenth of a core, it extends up to half of the
 * data. A checkpoint therefore also follows soon after a bulk job or a burst has ended. See
 * journal/checkpoints.md.
 */
final class CheckpointTrigger {
  private static final int MIN_INTERVAL_DATA_DIVISOR = 8;
  private static final int MAX_INTERVAL_DATA_DIVISOR = 2;

  /** The longest interval of a small store, as a multiple of the configured minimum. */
  private static final int MAX_INTERVAL_FACTOR = 6;

  /** Keeps the leader ahead of a node whose quota would make it choose a revision by itself. */
  private static final double OVERSIZED_LOG_SHARE = 0.75;

  /** A tenth of the keys and values that one thread writes to a checkpoint in a second. */
  private static final double DATA_BYTES_PER_SECOND = 20e6;

  private static final double MIN_PERIOD_SECONDS = 10;

  /** The time constant of the log rate's exponential average. */
  private static final double AVERAGING_NANOS = (double) SECONDS.toNanos(1);

  private final long minIntervalBytes;

  /** Since the last checkpoint. */
  private long logBytes;

  private long sampleNanos;
  private double logBytesPerSecond;

  CheckpointTrigger(long minIntervalBytes, long nowNanos) {
    this.minIntervalBytes = minIntervalBytes;
    sampleNanos = nowNanos;
  }

  /** Takes the size of the applied batches since the last checkpoint. Call it in each tick. */
  void recordLogBytes(long newLogBytes, long nowNanos) {
    long addedBytes = newLogBytes >= logBytes ? newLogBytes - logBytes : newLogBytes;
    logBytesPerSecond *= Math.exp((sampleNanos - nowNanos) / AVERAGING_NANOS);
    logBytesPerSecond += addedBytes * 1e9 / AVERAGING_NANOS;
    logBytes = newLogBytes;
    sampleNanos = nowNanos;
  }

  double getLogBytesPerSecond() {
    return logBytesPerSecond;
  }

  /** At {@code oversizedLogBytes}, the disk quota of a voter makes it start a checkpoint. */
  boolean isDue(long dataBytes, long oversizedLogBytes) {
    double periodSeconds = Math.max(MIN_PERIOD_SECONDS, dataBytes / DATA_BYTES_PER_SECOND);
    double intervalBytes =
        Math.clamp(
            logBytesPerSecond * periodSeconds,
            (double) dataBytes / MIN_INTERVAL_DATA_DIVISOR,
            Math.max(
                (double) dataBytes / MAX_INTERVAL_DATA_DIVISOR,
                (double) minIntervalBytes * MAX_INTERVAL_FACTOR));
    return logBytes >= minIntervalBytes
        && logBytes >= Math.min(intervalBytes, OVERSIZED_LOG_SHARE * oversizedLogBytes);
  }
}
