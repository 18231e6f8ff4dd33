package io.revmirror.engine.store;

import io.revmirror.engine.compress.CompressionPolicy;
import io.revmirror.engine.compress.TableRegistry;
import io.revmirror.engine.row.RowVersion;
import java.util.Arrays;

/**
 * The rows whose newest value is compressible but not yet coded. Coding an update more than doubles
 * its cost when the encoder's tables have left the processor's cache. So an update of a coded row
 * is stored as it is, and a sweep codes such rows in groups, after they have been published. The
 * sweep leaves some, so that hot rows stay uncoded, unless the updates have almost ceased. It
 * pauses while their rate is high.
 */
final class DeferredRows {
  private static final int MAX_SCANNED_WORDS = 1024;
  private static final int MAX_LAG_DIVISOR = 64;

  /** A bit for each row id. */
  private long[] words = new long[0];

  private int nextWordIndex;
  private int rowCount;
  private long valueBytes;
  private CompressionPolicy policy = CompressionPolicy.NONE;

  // The compressible values that were updated in the current tick, and in the previous one.
  private long updatedBytes;
  private long previousUpdatedBytes;

  void setPolicy(CompressionPolicy value) {
    policy = value;
  }

  void beginTick() {
    previousUpdatedBytes = updatedBytes;
    updatedBytes = 0;
  }

  boolean isSweepDue() {
    return rowCount > 0 && countExcessBytes() >= 0;
  }

  /** Returns whether the steps of the ticks do not keep up with the updates. */
  boolean isSweepLagging() {
    long maxBytes =
        policy.getRetainedUncodedBytes(Long.MAX_VALUE)
            + policy.getMaxDeferredBytes() / MAX_LAG_DIVISOR;
    return valueBytes > maxBytes && isSweepDue();
  }

  /** Returns whether the value that replaces {@code previous}, which may be NULL, is deferred. */
  boolean tryDeferUpdate(long previous, int valueLength) {
    if (!RowVersion.isPresent(previous)) {
      return false;
    }
    boolean isCompressible =
        RowVersion.getTableId(previous) != TableRegistry.NO_TABLE || removeVersion(previous);
    if (!isCompressible) {
      return false;
    }
    updatedBytes += valueLength;
    if (valueBytes + valueLength >= policy.getMaxDeferredBytes()) {
      return false;
    }
    int rowId = RowVersion.getRowId(previous);
    if (rowId / Long.SIZE >= words.length) {
      words = Arrays.copyOf(words, rowId / Long.SIZE + words.length / 2 + 1);
    }
    words[rowId / Long.SIZE] |= 1L << rowId;
    rowCount++;
    valueBytes += valueLength;
    return true;
  }

  /** Forgets the row of the newest {@code version}, and returns whether it was deferred. */
  boolean removeVersion(long version) {
    int rowId = RowVersion.getRowId(version);
    if (rowId / Long.SIZE >= words.length || (words[rowId / Long.SIZE] & 1L << rowId) == 0) {
      return false;
    }
    words[rowId / Long.SIZE] &= ~(1L << rowId);
    rowCount--;
    valueBytes -= RowVersion.getValueLength(version);
    return true;
  }

  /** Continues the sweep for a bounded time, and returns the number of {@code rowIds} found. */
  int findNextRowIds(long[] rowIds, int maxCount) {
    int count = 0;
    for (int scanned = 0; scanned < Math.min(words.length, MAX_SCANNED_WORDS); scanned++) {
      for (long word = words[nextWordIndex]; word != 0; word &= word - 1) {
        if (count == maxCount) {
          return count;
        }
        rowIds[count++] = (long) nextWordIndex * Long.SIZE + Long.numberOfTrailingZeros(word);
      }
      nextWordIndex = nextWordIndex + 1 == words.length ? 0 : nextWordIndex + 1;
    }
    return count;
  }

  /** Returns the bytes that the sweep should code, or a negative number. */
  private long countExcessBytes() {
    long tickBytes = Math.max(updatedBytes, previousUpdatedBytes);
    return policy.isUpdateRateHigh(tickBytes)
        ? -1
        : valueBytes - policy.getRetainedUncodedBytes(tickBytes);
  }
}
