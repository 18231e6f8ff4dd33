package io.revmirror.server.placement;

/** The share of about the last second in which the core loop ran tasks. */
public final class UtilizationWindow {
  private final long[] timesNanos = new long[DelayWindow.TICK_COUNT];
  private final long[] workNanos = new long[DelayWindow.TICK_COUNT];
  private long tickCount;

  /** Counts one tick, given the total time of all tasks so far. Returns a percentage. */
  public int countTick(long nowNanos, long totalWorkNanos) {
    int index = (int) (tickCount % timesNanos.length);
    long percent =
        tickCount++ < timesNanos.length
            ? 0
            : 100 * (totalWorkNanos - workNanos[index]) / Math.max(1, nowNanos - timesNanos[index]);
    timesNanos[index] = nowNanos;
    workNanos[index] = totalWorkNanos;
    return (int) percent;
  }
}
