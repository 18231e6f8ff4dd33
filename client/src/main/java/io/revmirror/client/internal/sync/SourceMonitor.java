package io.revmirror.client.internal.sync;

/**
 * Decides when the source of the stream is silent or lagging. It blames the source only on evidence
 * that the cluster is ahead of it, so an election moves no mirror, and it counts ticks instead of
 * time, so a pause of this process blames nobody.
 */
final class SourceMonitor {
  private static final int MAX_SILENT_TICKS = 5;
  private static final int MAX_LAG_TICKS = 16;

  /** A mirror that is not serving may be reading history from the disk of a busy node. */
  private static final int CATCH_UP_TIMEOUT_FACTOR = 8;

  private long streamedRevision;
  private long storeRevision;
  private long targetRevision;
  private boolean isProbeOverdue;
  private int silentTicks;
  private int lagTicks;

  SourceMonitor(long subscribedRevision) {
    streamedRevision = subscribedRevision;
  }

  /** Only the source's own batches count, so that fetches from other nodes do not hide its lag. */
  void onBatch(long revision) {
    streamedRevision = revision;
    silentTicks = 0;
  }

  /** Discounts the silence and the lag so far, which the size of one batch or a pause explains. */
  void resetTimers() {
    silentTicks = 0;
    lagTicks = 0;
  }

  long getStreamedRevision() {
    return streamedRevision;
  }

  void onProbeAnswered(long revision, boolean isFromSource) {
    storeRevision = Math.max(storeRevision, revision);
    isProbeOverdue = !isFromSource;
  }

  /** Discounts the lag so far, which this process has caused. Silence still counts. */
  void resetLag() {
    lagTicks = 0;
  }

  /** Counts one tick, and returns whether the source has failed. */
  boolean countTick(boolean isServing) {
    if (streamedRevision >= targetRevision) {
      targetRevision = storeRevision;
      lagTicks = 0;
    } else {
      lagTicks++;
    }
    silentTicks = lagTicks > 0 || isProbeOverdue ? silentTicks + 1 : 0;
    int factor = isServing ? 1 : CATCH_UP_TIMEOUT_FACTOR;
    return silentTicks > factor * MAX_SILENT_TICKS || lagTicks > factor * MAX_LAG_TICKS;
  }
}
