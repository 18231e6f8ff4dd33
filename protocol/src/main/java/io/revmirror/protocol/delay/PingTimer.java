package io.revmirror.protocol.delay;

import static java.util.concurrent.TimeUnit.SECONDS;

/** Times the pings of one path, of which one is outstanding at a time. Not thread-safe. */
public final class PingTimer {
  /** The greatest round trip, which also stands for one that has not been measured. */
  public static final long MAX_NANOS = SECONDS.toNanos(10);

  private boolean isOutstanding;
  private long sentNanos;
  private long roundTripNanos = MAX_NANOS;

  /** Returns whether the caller must send a ping, because none is outstanding. */
  public boolean tryStartPing(long nowNanos) {
    if (isOutstanding) {
      return false;
    }
    isOutstanding = true;
    sentNanos = nowNanos;
    return true;
  }

  /** Ends the outstanding ping, if there is one. */
  public void recordAnswer(long nowNanos) {
    if (isOutstanding) {
      isOutstanding = false;
      roundTripNanos = nowNanos - sentNanos;
    }
  }

  public boolean isOutstanding() {
    return isOutstanding;
  }

  public long getLastRoundTripNanos() {
    return roundTripNanos;
  }

  /**
   * Returns the last round trip, or the age of the outstanding ping if that is greater. A stall or
   * a queue therefore shows before a ping has passed it.
   */
  public long getRoundTripNanos(long nowNanos) {
    return Math.clamp(
        Math.max(roundTripNanos, isOutstanding ? nowNanos - sentNanos : 0), 0, MAX_NANOS);
  }
}
