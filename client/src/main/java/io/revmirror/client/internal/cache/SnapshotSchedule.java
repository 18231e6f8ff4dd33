package io.revmirror.client.internal.cache;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Decides when a new snapshot replaces the {@link CacheLog}: once replaying the log would take
 * about as long as loading the snapshot. A small copy of a busy store reaches that point every few
 * seconds, although its replay is short, so it also waits for an interval. See
 * journal/mirror-cache.md.
 */
final class SnapshotSchedule {
  private static final int DATA_TO_LOG_RATIO = 8;
  private static final long MIN_LOG_LIMIT_BYTES = 16 << 20;
  private static final long MIN_INTERVAL_NANOS = SECONDS.toNanos(60);

  /** Replaying it takes about 4 s. */
  private static final long MIN_LOG_LIMIT_WITHIN_INTERVAL_BYTES = 256 << 20;

  private final double limitFactor;
  private long lastSnapshotNanos;

  /** {@code limitFactor} scales all limits, so that the mirrors of a fleet write at other times. */
  SnapshotSchedule(double limitFactor, long nowNanos) {
    this.limitFactor = limitFactor;
    lastSnapshotNanos = nowNanos;
  }

  boolean isSnapshotDue(long logBytes, long dataBytes, long nowNanos) {
    long minLimitBytes =
        nowNanos - lastSnapshotNanos < limitFactor * MIN_INTERVAL_NANOS
            ? MIN_LOG_LIMIT_WITHIN_INTERVAL_BYTES
            : MIN_LOG_LIMIT_BYTES;
    return logBytes > limitFactor * Math.max(minLimitBytes, dataBytes / DATA_TO_LOG_RATIO);
  }

  void recordSnapshot(long nowNanos) {
    lastSnapshotNanos = nowNanos;
  }
}
