package io.revmirror.server.placement;

/** The share of about the last third of a second in which the core loop ran tasks. */
public final class Utilization {
  private static final int AVERAGE_TICK_COUNT = DelayWindow.TICK_COUNT / 3;

  private long lastTickNanos;
  private long lastWorkNanos;
  private double share;

  /** Counts one tick, given the total time of all tasks so far. Returns a percentage. */
  public int countTick(long nowNanos, long totalWorkNanos) {
    double tickShare =
        (double) (totalWorkNanos - lastWorkNanos) / Math.max(1, nowNanos - lastTickNanos);
    share += (Math.min(tickShare, 1) - share) / AVERAGE_TICK_COUNT;
    lastTickNanos = nowNanos;
    lastWorkNanos = totalWorkNanos;
    return (int) Math.round(100 * share);
  }
}
