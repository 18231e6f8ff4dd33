package io.revmirror.server.validation;

import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexState;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.server.index.IndexEntryChange;
import org.jspecify.annotations.Nullable;

/**
 * Which commits the quotas refuse at present.
 *
 * @param cause the message of a refusal, or empty if nothing is refused
 * @param maxGrowthBytes the most that a commit may add to the rows and index entries
 * @param maxRowBytes the longest key and value that a row may grow to
 * @param headroomBytes what remains of the headroom. While it is positive, small updates may exceed
 *     {@code maxGrowthBytes}, so that a permission can still be revoked.
 * @param isCheckpointOverdue whether a checkpoint must free a voter's log first. Deletes grow the
 *     log too, so only a bounded amount of small commits is accepted meanwhile.
 * @param hasReserve whether only the disk is limiting. The log of a bulk job can then take all
 *     headroom, so small updates that also delete a key have a bounded reserve of their own.
 * @param freeDiskBytes the least space for the log among the voters whose disk is almost full, or
 *     {@link Long#MAX_VALUE} if there is none. {@link FreeSpaceBudget} divides it.
 */
public record WriteRestriction(
    String cause,
    long maxGrowthBytes,
    int maxRowBytes,
    long headroomBytes,
    boolean isCheckpointOverdue,
    boolean hasReserve,
    long freeDiskBytes) {
  public static final WriteRestriction NONE =
      new WriteRestriction("", Long.MAX_VALUE, Integer.MAX_VALUE, Long.MAX_VALUE);

  private static final Failure DISK_FULL =
      new Failure(
          ErrorCode.OVERLOADED,
          "a node's disk has too little free space for this commit; free or add space there, or use smaller commits");

  private static final Failure CHECKPOINT_OVERDUE =
      new Failure(
          ErrorCode.OVERLOADED,
          "the log exceeds the disk quota until a checkpoint is written; retry after a delay");

  /** Commits that store a definition or its progress share the limits of this key prefix. */
  private static final byte[] CATALOG_KEY = {0, '/'};

  /** About what a row occupies beyond its key and value. */
  private static final int ROW_OVERHEAD_BYTES = 48;

  private static final int ENTRY_OVERHEAD_BYTES = 8;
  private static final int LOGGED_DELETE_OVERHEAD_BYTES = 4;

  /** The headers and the author of a commit that has a log entry of its own. */
  private static final int LOGGED_COMMIT_OVERHEAD_BYTES = 512;

  /**
   * A small update adds at most this for each key, with its index entries. It creates one row at
   * most, and only if it also deletes a key, present or not. {@link HeadroomUsage} limits those.
   */
  private static final int MAX_SMALL_UPDATE_BYTES = 256;

  /**
   * What one commit adds to the rows and index entries.
   *
   * @param putKey the key of its last put, or null if it only deletes
   * @param createdKey the key of the last row that it creates, or null
   */
  private record Growth(
      long byteCount,
      int maxGrownRowBytes,
      byte @Nullable [] putKey,
      byte @Nullable [] createdKey,
      boolean hasDelete,
      boolean isSmallUpdate) {}

  /** Creates a restriction without a reserve, under which no checkpoint is overdue. */
  public WriteRestriction(String cause, long maxGrowthBytes, int maxRowBytes, long headroomBytes) {
    this(cause, maxGrowthBytes, maxRowBytes, headroomBytes, false, false, Long.MAX_VALUE);
  }

  public boolean allowsGrowth() {
    return maxGrowthBytes > 0;
  }

  public boolean hasHeadroom() {
    return headroomBytes > 0;
  }

  /** Returns the answer to every write if the log has no space even for refusals, or else null. */
  public @Nullable Failure checkLogSpace() {
    return freeDiskBytes < FreeSpaceBudget.MIN_FREE_BYTES ? DISK_FULL : null;
  }

  /** Returns the most that a log entry may have if no reserve needs to remain. */
  public long getMaxLogBytes() {
    return freeDiskBytes - FreeSpaceBudget.MIN_FREE_BYTES;
  }

  /** Returns whether {@code error} refuses a commit for its size in the log, whatever its rows. */
  public static boolean isLogSpaceRefusal(Throwable error) {
    return error instanceof CommitException refusal
        && (refusal.toFailure().equals(DISK_FULL)
            || refusal.toFailure().equals(CHECKPOINT_OVERDUE));
  }

  /** Returns the error if {@code commit} is refused, and otherwise counts it and returns null. */
  @Nullable CommitException checkCommit(
      ChangeSet commit, HeadroomUsage usage, FreeSpaceBudget freeSpace) {
    if (cause.isEmpty() || commit.isEmpty()) {
      return null;
    }
    if (commit.rowChanges().isEmpty()) {
      return checkCommitWithoutRows(commit, usage, freeSpace);
    }
    Growth growth = measureGrowth(commit);
    byte[] firstKey = commit.rowChanges().getFirst().key();
    if (!isAllowed(commit, growth, usage)) {
      if (!tryUseReserve(commit, growth, usage)) {
        return new CommitException(ErrorCode.QUOTA_EXCEEDED, cause);
      }
    } else if (isCheckpointOverdue
        && !usage.tryAddLogBytes(firstKey, estimateLogBytes(commit))
        && !tryUseReserve(commit, growth, usage)) {
      return new CommitException(CHECKPOINT_OVERDUE);
    }
    CommitException refusal =
        checkFreeSpace(firstKey, estimateLogBytes(commit, LOGGED_DELETE_OVERHEAD_BYTES), freeSpace);
    if (refusal == null && growth.byteCount() < 0) {
      usage.recordShrinkage(firstKey, -growth.byteCount());
    }
    return refusal;
  }

  /**
   * An index build needs room to grow, unlike the repair of a ready index. A drop frees space, and
   * the end of a lease is a revocation, so neither waits for a checkpoint.
   */
  private @Nullable CommitException checkCommitWithoutRows(
      ChangeSet commit, HeadroomUsage usage, FreeSpaceBudget freeSpace) {
    IndexDefinition stored = commit.catalogChange().stored();
    if (!allowsGrowth() && stored != null && stored.state() == IndexState.BUILDING) {
      return new CommitException(ErrorCode.QUOTA_EXCEEDED, cause);
    }
    if (!commit.catalogChange().storesDefinition()) {
      return checkFreeSpace(new byte[0], commit.getEncodedBytes(), freeSpace);
    }
    return isCheckpointOverdue && !usage.tryAddLogBytes(CATALOG_KEY, commit.getEncodedBytes())
        ? new CommitException(CHECKPOINT_OVERDUE)
        : checkFreeSpace(CATALOG_KEY, commit.getEncodedBytes(), freeSpace);
  }

  private @Nullable CommitException checkFreeSpace(
      byte[] key, long changeBytes, FreeSpaceBudget freeSpace) {
    if (freeDiskBytes != Long.MAX_VALUE) {
      long logBytes = LOGGED_COMMIT_OVERHEAD_BYTES + changeBytes;
      if (!freeSpace.canLog(key, logBytes)) {
        return new CommitException(DISK_FULL);
      }
      freeSpace.recordCommit(key, logBytes);
    }
    return null;
  }

  private boolean isAllowed(ChangeSet commit, Growth growth, HeadroomUsage usage) {
    if (growth.maxGrownRowBytes() > maxRowBytes) {
      return false;
    }
    RowChange first = commit.rowChanges().getFirst();
    return growth.byteCount() <= maxGrowthBytes
        || (hasHeadroom() && growth.isSmallUpdate() && tryUseHeadroom(growth, usage))
        || (growth.putKey() == null
            && usage.tryAddAbsentDeletes(
                first.absentRange() == null ? first.key() : first.absentRange().from(),
                commit.rowChanges().size()));
  }

  private boolean tryUseHeadroom(Growth growth, HeadroomUsage usage) {
    byte[] createdKey = growth.createdKey();
    byte[] putKey = growth.putKey();
    return createdKey != null
        ? usage.tryAddRow(createdKey, growth.byteCount(), headroomBytes)
        : putKey == null || usage.tryAddGrowth(putKey, growth.byteCount(), headroomBytes);
  }

  private boolean tryUseReserve(ChangeSet commit, Growth growth, HeadroomUsage usage) {
    byte[] putKey = growth.putKey();
    return hasReserve
        && growth.isSmallUpdate()
        && growth.hasDelete()
        && putKey != null
        && usage.tryUseReserve(putKey, estimateLogBytes(commit));
  }

  private static long estimateLogBytes(ChangeSet commit) {
    return estimateLogBytes(commit, ROW_OVERHEAD_BYTES);
  }

  private static long estimateLogBytes(ChangeSet commit, int rowOverheadBytes) {
    long logBytes = 0;
    for (RowChange change : commit.rowChanges()) {
      logBytes +=
          Math.max(change.key().length, RowChange.getDataBytes(change.row())) + rowOverheadBytes;
    }
    for (IndexEntryChange change : commit.entryChanges()) {
      logBytes += change.indexKey().length + change.key().length + ENTRY_OVERHEAD_BYTES;
    }
    return logBytes;
  }

  private static Growth measureGrowth(ChangeSet commit) {
    long growthBytes = 0;
    int maxGrownRowBytes = 0;
    byte[] putKey = null;
    byte[] createdKey = null;
    int createdRowCount = 0;
    boolean hasDelete = false;
    for (RowChange change : commit.rowChanges()) {
      int dataBytes = RowChange.getDataBytes(change.row());
      if (change.growthBytes() > 0) {
        maxGrownRowBytes = Math.max(maxGrownRowBytes, dataBytes);
      }
      if (change.row() != null) {
        putKey = change.key();
      }
      int addedRowCount =
          Integer.signum(dataBytes) - Integer.signum(dataBytes - change.growthBytes());
      if (addedRowCount > 0) {
        createdRowCount++;
        createdKey = change.key();
      }
      hasDelete |= change.row() == null;
      growthBytes += change.growthBytes() + (long) addedRowCount * ROW_OVERHEAD_BYTES;
    }
    for (IndexEntryChange change : commit.entryChanges()) {
      growthBytes += (long) change.delta() * (change.indexKey().length + ENTRY_OVERHEAD_BYTES);
    }
    boolean isSmallUpdate =
        createdRowCount <= (hasDelete ? 1 : 0)
            && growthBytes <= (long) MAX_SMALL_UPDATE_BYTES * commit.rowChanges().size();
    return new Growth(growthBytes, maxGrownRowBytes, putKey, createdKey, hasDelete, isSmallUpdate);
  }
}
