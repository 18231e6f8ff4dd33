package io.revmirror.server.storage;

import io.revmirror.engine.Engine;
import io.revmirror.server.disk.BackgroundIo;
import io.revmirror.server.disk.DataDirectory;
import io.revmirror.server.log.DurableLog;
import io.revmirror.server.log.LogIndex;
import io.revmirror.server.snapshot.CheckpointStore;
import io.revmirror.server.stream.ChangeFeed;
import io.revmirror.server.stream.RetentionHolds;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/**
 * Decides which checkpoints and log segments to delete. In order of precedence:
 *
 * <ol>
 *   <li>Entries after the newest intact checkpoint are never deleted.
 *   <li>The log and superseded checkpoints stay within {@link #getMaxHeldBytes}.
 *   <li>Held checkpoints, and the history after a held revision, are kept.
 *   <li>History beyond {@link #getMaxHistoryBytes}, or before the compaction point, is deleted.
 * </ol>
 *
 * <p>Confined to the core loop.
 */
final class Retention {
  private final StorageConfig config;
  private final DataDirectory directory;
  private final CheckpointStore checkpoints;
  private final DurableLog log;
  private final ChangeFeed feed;
  private final RetentionHolds holds;
  private final BackgroundIo background;
  private final NavigableMap<Long, CompactionPoint> requestedPoints = new TreeMap<>();
  private CompactionPoint compactionPoint;
  private long quotaBytes = Long.MAX_VALUE;
  private long lastRequestIndex;
  private CompletableFuture<?> lastPointWrite = CompletableFuture.completedFuture(null);

  /** A downloaded checkpoint can be ahead of this, if the consensus core did not install it. */
  private long appliedIndex;

  Retention(
      StorageConfig config,
      RecoveredFiles files,
      DurableLog log,
      ChangeFeed feed,
      RetentionHolds holds,
      BackgroundIo background) {
    this.config = config;
    this.directory = files.directory();
    this.checkpoints = files.checkpoints();
    this.log = log;
    this.feed = feed;
    this.holds = holds;
    this.background = background;
    this.compactionPoint = files.compactionPoint();
    this.appliedIndex = checkpoints.getNewestLogIndex();
    feed.markCompacted(Math.min(compactionPoint.revision(), feed.getRevision()));
  }

  /** Drops the history through {@code point} once a checkpoint covers it, which may be a retry. */
  void requestCompaction(CompactionPoint point) {
    requestedPoints.put(point.logIndex(), point);
  }

  /** Takes note of a durable checkpoint of the applied state. */
  void onCheckpoint(CompactionPoint point) {
    appliedIndex = Math.max(appliedIndex, point.logIndex());
    feed.markCheckpoint(point.revision());
    Map<Long, CompactionPoint> coveredPoints = requestedPoints.headMap(point.logIndex(), true);
    coveredPoints.values().forEach(this::compactHistory);
    coveredPoints.clear();
  }

  private void compactHistory(CompactionPoint point) {
    if (point.logIndex() >= compactionPoint.logIndex()) {
      compactionPoint = point;
      feed.markCompacted(point.revision());
      Callable<CompactionPoint> writeTask =
          () -> {
            point.writeFile(directory);
            return point;
          };
      lastPointWrite =
          lastPointWrite.handle((_, _) -> writeTask).thenCompose(background::submitTask);
    }
  }

  void setQuotaBytes(long value) {
    quotaBytes = value;
  }

  boolean isNearQuota() {
    return getRequiredBytes() >= quotaBytes / 2;
  }

  /** Returns the size of the log and the newest checkpoint, which the quota limits. */
  long getRequiredBytes() {
    return log.getIndex().getFileBytes() + checkpoints.getNewestFileBytes();
  }

  /**
   * Calls {@code requester} if the quota needs a checkpoint before the leader asks for one: it
   * would release much of the log, or the quota is reached and deletes may have made it smaller.
   */
  void requestCheckpointIfDue(Runnable requester) {
    LogIndex index = log.getIndex();
    boolean releasesLog =
        index.getLastPosition().index() > lastRequestIndex
            && index.findIndexForSize(getMaxHistoryBytes() + quotaBytes / 8)
                > checkpoints.getNewestLogIndex();
    boolean mayShrink =
        getRequiredBytes() >= quotaBytes && feed.getRevision() != checkpoints.getNewestRevision();
    if ((releasesLog || mayShrink) && feed.getRevision() > Engine.INITIAL_REVISION) {
      lastRequestIndex = index.getLastPosition().index();
      requester.run();
    }
  }

  /** Deletes what the rules allow. {@code onCompactLog} first receives the log's new base index. */
  void deleteObsoleteFiles(LongConsumer onCompactLog) {
    holds.expireHolds();
    LogIndex index = log.getIndex();
    long maxHistoryBytes = getMaxHistoryBytes();
    long maxHeldBytes = getMaxHeldBytes(maxHistoryBytes);
    long heldBytes =
        checkpoints.deleteSupersededCheckpoints(holds, maxHeldBytes - maxHistoryBytes, background);
    long throughIndex =
        Math.max(index.findIndexForSize(maxHistoryBytes), compactionPoint.logIndex());
    Long heldRevision = holds.findOldestHold(feed.getStoredRevision());
    if (heldRevision != null) {
      throughIndex = Math.min(throughIndex, index.findIndexBeforeRevision(heldRevision));
    }
    throughIndex = Math.max(throughIndex, index.findIndexForSize(maxHeldBytes - heldBytes));
    throughIndex = Math.min(throughIndex, Math.min(appliedIndex, checkpoints.getNewestLogIndex()));
    log.compactLog(
        throughIndex,
        baseIndex -> {
          feed.markDeleted(Math.min(index.getFirstRevision(), checkpoints.getNewestRevision()));
          onCompactLog.accept(baseIndex);
        });
  }

  /** History yields to data: with the checkpoint it fills half of the quota, down to a minimum. */
  private long getMaxHistoryBytes() {
    return Math.min(
        config.maxHistoryBytes(),
        Math.max(quotaBytes / 32, quotaBytes / 2 - checkpoints.getNewestFileBytes()));
  }

  /**
   * Returns the bound on the log plus superseded checkpoints while downloads hold them. With the
   * newest checkpoint and the one being written, it bounds the data directory.
   */
  private long getMaxHeldBytes(long maxHistoryBytes) {
    return maxHistoryBytes + Math.min(3 * config.maxHistoryBytes(), quotaBytes / 3);
  }
}
