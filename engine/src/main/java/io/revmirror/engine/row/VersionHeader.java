package io.revmirror.engine.row;

import static io.revmirror.engine.memory.NativeMemory.getInt;
import static io.revmirror.engine.memory.NativeMemory.getLong;
import static io.revmirror.engine.memory.NativeMemory.putInt;
import static io.revmirror.engine.memory.NativeMemory.putLong;

import io.revmirror.engine.memory.BlockAllocator;
import io.revmirror.engine.memory.NativeMemory;

/**
 * The first 12 bytes of a row version.
 *
 * <pre>
 * 0  previousVersion / 8:45 | overheadBytes:6 | keyLength:13
 * 8  isCoded:1 | rowId:31
 * </pre>
 *
 * <p>The length of the stored value, which may be coded, is the block's size less both headers,
 * {@code keyLength} and {@code overheadBytes}. That overhead is from 3 to 55: up to 24 bytes of
 * numbers, 8 of a digest term and 23 that the allocator adds. It is recorded as 0 in a tombstone.
 */
final class VersionHeader {
  static final int HEADER_BYTES = 12;

  /** The {@code valueLength} that marks a tombstone. */
  static final int NO_VALUE = -1;

  private static final int ROW_ID_OFFSET = 8;
  private static final int CODED_FLAG = Integer.MIN_VALUE;
  private static final int KEY_LENGTH_BITS = 13;
  private static final int OVERHEAD_BITS = 6;
  private static final int LINK_SHIFT = KEY_LENGTH_BITS + OVERHEAD_BITS;
  private static final int ALIGNMENT_BITS = 3;

  private VersionHeader() {}

  static void putHeader(
      long version,
      int keyLength,
      int valueLength,
      boolean isCoded,
      int rowId,
      long previousVersion) {
    long overheadBytes =
        valueLength == NO_VALUE ? 0 : getBodyBytes(version) - keyLength - valueLength;
    long link = previousVersion >>> ALIGNMENT_BITS;
    putLong(version, (link << LINK_SHIFT) | encodeLengths(keyLength, overheadBytes));
    putInt(version + ROW_ID_OFFSET, encodeRowId(rowId, isCoded));
  }

  /** Returns the first word of a version without a predecessor. */
  static long encodeLengths(int keyLength, long overheadBytes) {
    return (overheadBytes << KEY_LENGTH_BITS) | keyLength;
  }

  static int encodeRowId(int rowId, boolean isCoded) {
    return isCoded ? rowId | CODED_FLAG : rowId;
  }

  static int getKeyLength(long version) {
    return (int) getLong(version) & ((1 << KEY_LENGTH_BITS) - 1);
  }

  static int getStoredValueLength(long version) {
    return getBodyBytes(version) - getOverheadBytes(version) - getKeyLength(version);
  }

  static boolean isTombstone(long version) {
    return getOverheadBytes(version) == 0;
  }

  static int getRowId(long version) {
    return getInt(version + ROW_ID_OFFSET) & ~CODED_FLAG;
  }

  static boolean isCoded(long version) {
    return (getInt(version + ROW_ID_OFFSET) & CODED_FLAG) != 0;
  }

  static long getPreviousVersion(long version) {
    return (NativeMemory.getLongAcquire(version) >>> LINK_SHIFT) << ALIGNMENT_BITS;
  }

  static void setPreviousVersion(long version, long previousVersion) {
    long lengths = getLong(version) & ((1L << LINK_SHIFT) - 1);
    NativeMemory.putLongRelease(
        version, ((previousVersion >>> ALIGNMENT_BITS) << LINK_SHIFT) | lengths);
  }

  private static int getOverheadBytes(long version) {
    return ((int) getLong(version) >>> KEY_LENGTH_BITS) & ((1 << OVERHEAD_BITS) - 1);
  }

  private static int getBodyBytes(long version) {
    return BlockAllocator.getBlockBytes(version) - BlockAllocator.HEADER_BYTES - HEADER_BYTES;
  }
}
