package io.revmirror.server.storage;

import static java.util.concurrent.TimeUnit.MINUTES;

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
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides which checkpoints and log segments to delete. In order of precedence:
 *
 * <ol>
 *   <li>Entries after the newest intact checkpoint are never deleted.
 *   <li>The log and superseded checkpoints stay within {@link #getMaxHeldBytes}. While no
 *       checkpoint is being written, they may also use the space for that.
 *   <li>Held checkpoints, and the history after a held revision or entry, are kept.
 *   <li>History beyond {@link #getMaxHistoryBytes}, or before the compaction point, is deleted.
 * </ol>
 *
 * <p>Confined to the core loop.
 */
final class Retention {
  /** Half of the default timeout of {@code backup} and {@code compact}. */
  private static final long MAX_POSTPONEMENT_NANOS = MINUTES.toNanos(5);

  private final LongSupplier nanoClock;
  private final StorageConfig config;
  private final DataDirectory directory;
  private final CheckpointStore checkpoints;
  private final DurableLog log;
  private final ChangeFeed feed;
  private final RetentionHolds holds;
  private final BackgroundIo background;

  /** The log indexes from which nodes that catch up have recently read. */
  private final RetentionHolds readHolds;

  private final NavigableMap<Long, CompactionPoint> requestedPoints = new TreeMap<>();
  private CompactionPoint compactionPoint;
  private long dataBytes;
  private long quotaBytes = Long.MAX_VALUE;
  private long headroomEndBytes = Long.MAX_VALUE;

  /**
   * Whether held checkpoints occupy the space for the next one, which would end their downloads.
   */
  private boolean isCheckpointSpaceHeld;

  /** Null unless a requested checkpoint waits for downloads. */
  private @Nullable Long postponementStartNanos;

  private long lastRequestIndex;
  private CompletableFuture<?> lastPointWrite = CompletableFuture.completedFuture(null);

  /** A downloaded checkpoint can be ahead of this, if the consensus core did not install it. */
  private long appliedIndex;

  Retention(
      LongSupplier nanoClock,
      StorageConfig config,
      RecoveredFiles files,
      DurableLog log,
      ChangeFeed feed,
      RetentionHolds holds,
      BackgroundIo background) {
    this.nanoClock = nanoClock;
    this.config = config;
    this.directory = files.directory();
    this.checkpoints = files.checkpoints();
    this.log = log;
    this.feed = feed;
    this.holds = holds;
    this.background = background;
    this.readHolds = new RetentionHolds(nanoClock);
    this.compactionPoint = files.compactionPoint();
    this.appliedIndex = checkpoints.getNewestLogIndex();
    dataBytes = files.checkpoint().engine().getPublishedView().getDataBytes();
    feed.markCompacted(Math.min(compactionPoint.revision(), feed.getRevision()));
  }

  /** Drops the history through {@code point} once a checkpoint covers it, which may be a retry. */
  void requestCompaction(CompactionPoint point) {
    requestedPoints.put(point.logIndex(), point);
  }

  /**
   * Keeps the entries from {@code fromIndex} for a node that is reading them, which would otherwise
   * need a snapshot, or a second one. A requested compaction still deletes them.
   */
  void holdEntries(long fromIndex) {
    readHolds.renewHold(fromIndex);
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

  /** Takes the size of the keys and values in the latest checkpoint. */
  void setDataBytes(long dataBytes) {
    this.dataBytes = dataBytes;
  }

  void setQuota(long quotaBytes, long headroomEndBytes) {
    this.quotaBytes = quotaBytes;
    this.headroomEndBytes = headroomEndBytes;
  }

  boolean isCheckpointSpaceHeld() {
    return isCheckpointSpaceHeld;
  }

  boolean isNearQuota() {
    return log.getIndex().getFileBytes() + checkpoints.getNewestFileBytes() >= quotaBytes / 2;
  }

  /**
   * Returns the size of the log and the newest checkpoint, which the quota limits. Segments that
   * only a hold keeps have their own bound, so that a slow reader cannot cause refusals.
   */
  long getRequiredBytes() {
    return log.getIndex().getFileBytesAfter(Math.min(findObsoleteIndex(), getCoveredIndex()))
        + checkpoints.getNewestFileBytes();
  }

  /**
   * Calls {@code requester} if the quota needs a checkpoint before the leader asks for one: it
   * would release much of the log, or the quota is reached and deletes may have made it smaller.
   * The latter waits for downloads that it would end, as long as headroom remains.
   */
  void requestCheckpointIfDue(Runnable requester) {
    LogIndex index = log.getIndex();
    boolean releasesLog = index.getLastPosition().index() > lastRequestIndex && isLogOversized();
    boolean mayShrink =
        getRequiredBytes() >= (isCheckpointSpaceHeld ? headroomEndBytes : quotaBytes)
            && feed.getRevision() != checkpoints.getNewestRevision();
    if (releasesLog || (mayShrink && feed.getRevision() > Engine.INITIAL_REVISION)) {
      lastRequestIndex = index.getLastPosition().index();
      requester.run();
    }
  }

  /**
   * Returns true if a requested checkpoint must wait for downloads that it would end. The caller
   * requests it again once {@link #isPostponedCheckpointDue}.
   */
  boolean tryPostponeCheckpoint() {
    if (postponementStartNanos == null) {
      postponementStartNanos = nanoClock.getAsLong();
    }
    if (isPostponedCheckpointDue()) {
      postponementStartNanos = null;
    }
    return postponementStartNanos != null;
  }

  boolean isPostponedCheckpointDue() {
    return postponementStartNanos != null
        && (nanoClock.getAsLong() - postponementStartNanos >= MAX_POSTPONEMENT_NANOS
            || !isCheckpointSpaceHeld
            || !checkpoints.hasEarlierRevision()
            || getRequiredBytes() >= headroomEndBytes
            || isLogOversized());
  }

  /** Returns whether the headroom is used up, and a checkpoint would release much of the log. */
  boolean isCheckpointOverdue() {
    return getRequiredBytes() >= headroomEndBytes && isLogOversized();
  }

  private boolean isLogOversized() {
    return log.getIndex().findIndexForSize(getOversizedLogBytes(quotaBytes))
        > checkpoints.getNewestLogIndex();
  }

  /** Returns the log size at which a node with {@code nodeQuotaBytes} starts its own checkpoint. */
  long getOversizedLogBytes(long nodeQuotaBytes) {
    return getMaxHistoryBytes(nodeQuotaBytes) + nodeQuotaBytes / 8;
  }

  /** Deletes what the rules allow. {@code onCompactLog} first receives the log's new base index. */
  void deleteObsoleteFiles(boolean isWritingCheckpoint, LongConsumer onCompactLog) {
    holds.expireHolds();
    readHolds.expireHolds();
    LogIndex index = log.getIndex();
    long maxHistoryBytes = getMaxHistoryBytes(quotaBytes);
    long maxHeldBytes = getMaxHeldBytes(maxHistoryBytes);
    long spareBytes = isWritingCheckpoint ? 0 : checkpoints.getLargestFileBytes();
    long heldBytes =
        checkpoints.deleteSupersededCheckpoints(
            holds, maxHeldBytes - maxHistoryBytes + spareBytes, background);
    isCheckpointSpaceHeld = heldBytes > maxHeldBytes - maxHistoryBytes;
    if (isCheckpointSpaceHeld) {
      heldBytes = Math.max(0, heldBytes - spareBytes);
    }
    long throughIndex = findObsoleteIndex();
    Long readIndex =
        readHolds.findOldestHold(Math.max(index.getBaseIndex(), compactionPoint.logIndex()) + 1);
    if (readIndex != null) {
      throughIndex = Math.min(throughIndex, readIndex - 1);
    }
    Long heldRevision = holds.findOldestHold(feed.getStoredRevision());
    if (heldRevision != null) {
      throughIndex = Math.min(throughIndex, index.findIndexBeforeRevision(heldRevision));
    }
    throughIndex = Math.max(throughIndex, index.findIndexForSize(maxHeldBytes - heldBytes));
    throughIndex = Math.min(throughIndex, getCoveredIndex());
    log.compactLog(
        throughIndex,
        baseIndex -> {
          feed.markDeleted(Math.min(index.getFirstRevision(), checkpoints.getNewestRevision()));
          onCompactLog.accept(baseIndex);
        });
  }

  /** Returns the index through which only holds and the newest checkpoint can need the log. */
  private long findObsoleteIndex() {
    return Math.max(
        log.getIndex().findIndexForSize(getMaxHistoryBytes(quotaBytes)),
        compactionPoint.logIndex());
  }

  private long getCoveredIndex() {
    return Math.min(appliedIndex, checkpoints.getNewestLogIndex());
  }

  /** History yields to data: with the checkpoint it fills half of the quota, down to a minimum. */
  private long getMaxHistoryBytes(long nodeQuotaBytes) {
    return Math.min(
        config.maxHistoryBytes(),
        Math.max(nodeQuotaBytes / 32, nodeQuotaBytes / 2 - checkpoints.getNewestFileBytes()));
  }

  /**
   * Returns the bound on the log plus superseded checkpoints while downloads hold them. With the
   * newest checkpoint and the one being written, it bounds the data directory. A quarter of the
   * history's size remains for the next segment and those that await deletion. In a large store, a
   * download may hold one checkpoint and two of the longest intervals between checkpoints.
   */
  private long getMaxHeldBytes(long maxHistoryBytes) {
    long heldBytes =
        Math.max(11 * config.maxHistoryBytes() / 4, checkpoints.getLargestFileBytes() + dataBytes);
    return maxHistoryBytes + Math.min(heldBytes, quotaBytes / 3);
  }
}
