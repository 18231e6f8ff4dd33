package io.revmirror.server.validation;

import io.revmirror.engine.extract.IndexKeyList;
import io.revmirror.engine.model.Limits;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.protocol.ErrorCode;

/** Bounds the size of one commit, and the time that evaluating it can take. */
final class CommitBudget {
  /** Charged for each change on top of its key and value: its type, lengths and row counters. */
  static final int CHANGE_OVERHEAD_BYTES = 8;

  /** Existing rows are copied and parsed, so a small request could otherwise cost gigabytes. */
  private static final int READ_BYTES_PER_COMMIT_BYTE = 8;

  private int maxCommitBytes;
  private long writtenBytes;
  private long readBytes;

  CommitBudget(int maxCommitBytes) {
    this.maxCommitBytes = maxCommitBytes;
  }

  void raiseLimitToMaximum() {
    maxCommitBytes = Limits.MAX_COMMIT_BYTES;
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
    if (writtenBytes + byteCount > maxCommitBytes) {
      throw new CommitException(
          ErrorCode.COMMIT_TOO_LARGE,
          "the commit with its index changes exceeds the limit of " + maxCommitBytes + " bytes");
    }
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
