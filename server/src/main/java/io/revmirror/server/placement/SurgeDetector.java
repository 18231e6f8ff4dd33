package io.revmirror.server.placement;

/**
 * Detects a rise of the commit rate. A fault of the leader cannot double that rate, so a delay that
 * begins together with such a rise is an effect of the load.
 */
public final class SurgeDetector {
  private static final int WINDOW_TICKS = DelayWindow.TICK_COUNT;

  private final long[] revisions = new long[3 * WINDOW_TICKS];
  private int oldestIndex;

  /**
   * Counts one tick at {@code revision}. Returns whether the last window had more commits than the
   * two before it together, and more than one for each tick.
   */
  public boolean countTick(long revision) {
    long windowStartRevision = revisions[(oldestIndex + 2 * WINDOW_TICKS) % revisions.length];
    long earlierCount = windowStartRevision - revisions[oldestIndex];
    revisions[oldestIndex] = revision;
    oldestIndex = (oldestIndex + 1) % revisions.length;
    return revision - windowStartRevision > Math.max(earlierCount, WINDOW_TICKS);
  }
}
