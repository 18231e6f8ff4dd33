package io.revmirror.server.validation;

import io.revmirror.engine.extract.IndexKeyList;
import io.revmirror.engine.model.Limits;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.server.index.IndexDeriver;

/**
 * Bounds the size of one commit, and the time that evaluating it can take.
 *
 * <p>Liveness: a stored row must be deletable whatever the configured limit is now, and however
 * many entries later indexes and updates have given it. So that limit counts neither the largest
 * deletion of a row's entries, nor the first deleted key and the first deleted range.
 */
final class CommitBudget {
  static final int CHANGE_OVERHEAD_BYTES = IndexDeriver.CHANGE_OVERHEAD_BYTES;

  /** Existing rows are copied and parsed, so a small request could otherwise cost gigabytes. */
  private static final int READ_BYTES_PER_COMMIT_BYTE = 8;

  private int maxCommitBytes;
  private long writtenBytes;
  private long readBytes;
  private long largestDeletionBytes;

  /** The value of {@code writtenBytes} at {@link #beginDeletion}, or -1 outside a deletion. */
  private long deletionStartBytes = -1;

  CommitBudget(int maxCommitBytes) {
    this.maxCommitBytes = maxCommitBytes;
  }

  /** Attributes the charges until {@link #endDeletion} to the entries of one deleted row. */
  void beginDeletion() {
    deletionStartBytes = writtenBytes;
  }

  void endDeletion() {
    largestDeletionBytes = Math.max(largestDeletionBytes, writtenBytes - deletionStartBytes);
    deletionStartBytes = -1;
  }

  /** Reverses the charges since {@link #beginDeletion}. */
  void cancelDeletion() {
    writtenBytes = deletionStartBytes;
    deletionStartBytes = -1;
  }

  void multiplyLimit(int factor) {
    maxCommitBytes = Math.min(factor * maxCommitBytes, Limits.MAX_COMMIT_BYTES);
  }

  void chargeChange(int payloadBytes) {
    writtenBytes += CHANGE_OVERHEAD_BYTES + payloadBytes;
    requireRoom(0);
  }

  /** Reverses {@link #chargeChange} for a row that the same commit overwrites. */
  void refundChange(int payloadBytes) {
    writtenBytes -= CHANGE_OVERHEAD_BYTES + payloadBytes;
  }

  /** Throws if {@code changeCount} more changes cannot fit, however small they are. */
  void requireRoom(long changeCount) {
    requireBytes(changeCount * (CHANGE_OVERHEAD_BYTES + 1));
  }

  /**
   * Throws if the sizes alone show that replacing {@code oldKeys} with {@code newKeys} cannot fit.
   */
  void requireRoomForDifference(IndexKeyList oldKeys, IndexKeyList newKeys) {
    requireBytes(newKeys.getMinDifferenceBytes(oldKeys, CHANGE_OVERHEAD_BYTES));
  }

  private void requireBytes(long byteCount) {
    long totalBytes = writtenBytes + byteCount;
    if (totalBytes <= maxCommitBytes) {
      return;
    }
    long exemptBytes =
        Math.max(
            largestDeletionBytes, deletionStartBytes < 0 ? 0 : totalBytes - deletionStartBytes);
    if (totalBytes - exemptBytes > maxCommitBytes) {
      throw createRejection(maxCommitBytes);
    }
    if (totalBytes > Limits.MAX_DELETION_COMMIT_BYTES) {
      throw createRejection(Limits.MAX_DELETION_COMMIT_BYTES);
    }
  }

  private static CommitException createRejection(int limitBytes) {
    return new CommitException(
        ErrorCode.COMMIT_TOO_LARGE,
        "the commit with its index changes exceeds the limit of " + limitBytes + " bytes");
  }

  void chargeRead(StoredRow row) {
    readBytes += row.key().length + row.value().length;
    long maxReadBytes =
        (long) READ_BYTES_PER_COMMIT_BYTE * Math.max(maxCommitBytes, Limits.MAX_VALUE_BYTES);
    if (readBytes > maxReadBytes) {
      throw new CommitException(
          ErrorCode.COMMIT_TOO_LARGE,
          "the rows that the commit replaces or reads exceed the limit of "
              + maxReadBytes
              + " bytes");
    }
  }
}
