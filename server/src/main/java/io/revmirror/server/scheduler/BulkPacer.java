package io.revmirror.server.scheduler;

import java.util.concurrent.TimeUnit;

/**
 * Congestion control for large commits. Every byte goes to every mirror, and a transaction is
 * visible only after all bytes before it, so the leader must not commit faster than the mirrors
 * apply. The byte rate falls while they lag, and rises while it is what limits a job.
 */
public final class BulkPacer {
  /** Requests below this size are never paced. */
  public static final int MIN_PACED_BYTES = 16 << 10;

  private static final double MIN_BYTES_PER_SECOND = 2 << 20;
  private static final double INITIAL_BYTES_PER_SECOND = 16 << 20;
  private static final double MIN_INCREASE_BYTES_PER_SECOND = 96 << 10;
  private static final long ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
  private static final long IDLE_RESET_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Unused time that carries over, so that a late timer does not lower the rate. */
  private static final long MAX_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private final MirrorLagMonitor monitor;
  private double bytesPerSecond = INITIAL_BYTES_PER_SECOND;
  private long nextCommitNanos;
  private long roundStartNanos;
  private boolean wasRateLimited;
  private boolean hasCommitInRound;

  public BulkPacer(MirrorLagMonitor monitor, long nowNanos) {
    this.monitor = monitor;
    this.nextCommitNanos = nowNanos;
    this.roundStartNanos = nowNanos;
  }

  /** Returns how long the next large request has to wait, or 0. Call it only if one is waiting. */
  long requestDelayNanos(long nowNanos) {
    long delayNanos = Math.max(0, nextCommitNanos - nowNanos);
    wasRateLimited |= delayNanos > 0;
    return delayNanos;
  }

  void recordCommit(long bytes, long nowNanos) {
    long idleNanos = nowNanos - nextCommitNanos;
    if (idleNanos > IDLE_RESET_NANOS) {
      bytesPerSecond = INITIAL_BYTES_PER_SECOND;
    }
    nextCommitNanos =
        nowNanos - Math.min(idleNanos, MAX_CREDIT_NANOS) + (long) (1e9 * bytes / bytesPerSecond);
    hasCommitInRound = true;
  }

  public void adjustRate(long nowNanos) {
    if (nowNanos - roundStartNanos < ROUND_NANOS) {
      return;
    }
    boolean mayRise = wasRateLimited && hasCommitInRound;
    double factor =
        switch (monitor.endRound(nowNanos)) {
          case CONGESTED -> 0.8;
          case CLEAR ->
              mayRise ? Math.max(1.02, 1 + MIN_INCREASE_BYTES_PER_SECOND / bytesPerSecond) : 1;
          case NO_REPORTS -> mayRise ? 1.2 : 1;
        };
    bytesPerSecond = Math.max(MIN_BYTES_PER_SECOND, bytesPerSecond * factor);
    roundStartNanos = nowNanos;
    wasRateLimited = false;
    hasCommitInRound = false;
  }
}
