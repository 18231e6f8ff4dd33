package io.revmirror.engine.row;

import static io.revmirror.engine.memory.NativeMemory.CACHE_LINE_BYTES;
import static io.revmirror.engine.memory.NativeMemory.NULL;
import static io.revmirror.engine.memory.NativeMemory.getInt;
import static io.revmirror.engine.memory.NativeMemory.getLong;
import static io.revmirror.engine.memory.NativeMemory.putInt;
import static io.revmirror.engine.memory.NativeMemory.putLong;

import io.revmirror.engine.memory.BlockAllocator;
import io.revmirror.engine.memory.NativeMemory;
import io.revmirror.engine.model.StoredRow;

/**
 * The layout of one immutable version of a row. The versions of a key form a list, newest first.
 *
 * <pre>
 *  0  modRevision:64
 *  8  previousVersion:48 | keyLength:16
 * 16  rowId:32
 * 20  valueLength:24 | ageBytes:4 | writeCountBytes:4      (all ones in a tombstone)
 * 24  key, value, age, writeCount
 * </pre>
 *
 * <p>{@code age} is {@code modRevision - createRevision} and {@code writeCount} is the row's {@code
 * version}; both are big-endian without leading zero bytes. {@code previousVersion} dangles once no
 * reader can ask for a revision below {@code modRevision}, which is when no reader follows it.
 */
public final class RowVersion {
  private static final int LINK_OFFSET = 8;
  private static final int ROW_ID_OFFSET = 16;
  private static final int LENGTHS_OFFSET = 20;
  private static final int KEY_OFFSET = 24;
  private static final int TOMBSTONE_LENGTHS = -1;

  private RowVersion() {}

  public static long createVersion(
      BlockAllocator allocator, RowSlice row, int rowId, long previousVersion) {
    long age = row.modRevision() - row.createRevision();
    int ageBytes = countSignificantBytes(age);
    int writeCountBytes = countSignificantBytes(row.version());
    int valueEnd = KEY_OFFSET + row.getDataBytes();
    long version = allocator.allocateBlock(valueEnd + ageBytes + writeCountBytes);
    // Written back to front: the leading zeros of each number are overwritten by the field before.
    putNumberBefore(version + valueEnd + ageBytes + writeCountBytes, row.version());
    putNumberBefore(version + valueEnd + ageBytes, age);
    long key = version + KEY_OFFSET;
    NativeMemory.copyFromArray(row.buffer(), row.keyOffset(), key, row.keyLength());
    NativeMemory.copyFromArray(
        row.buffer(), row.valueOffset(), key + row.keyLength(), row.valueLength());
    putHeader(version, row.modRevision(), previousVersion, row.keyLength(), rowId);
    putInt(version + LENGTHS_OFFSET, (row.valueLength() << 8) | (ageBytes << 4) | writeCountBytes);
    return version;
  }

  /** Returns a version that marks the row of {@code previousVersion} as deleted. */
  public static long createTombstone(
      BlockAllocator allocator, long previousVersion, long revision) {
    int keyLength = getKeyLength(previousVersion);
    long version = allocator.allocateBlock(KEY_OFFSET + keyLength);
    NativeMemory.copyBytes(previousVersion + KEY_OFFSET, version + KEY_OFFSET, keyLength);
    putHeader(version, revision, previousVersion, keyLength, getRowId(previousVersion));
    putInt(version + LENGTHS_OFFSET, TOMBSTONE_LENGTHS);
    return version;
  }

  /** Returns the version that {@code revision} sees, or NULL if the row is absent there. */
  public static long findVisibleVersion(long newestVersion, long revision) {
    long version = newestVersion;
    while (version != NULL && getModRevision(version) > revision) {
      version = getLong(version + LINK_OFFSET) >>> Short.SIZE;
    }
    return isPresent(version) ? version : NULL;
  }

  /** Returns whether {@code version} is neither NULL nor a tombstone. */
  public static boolean isPresent(long version) {
    return version != NULL && getInt(version + LENGTHS_OFFSET) != TOMBSTONE_LENGTHS;
  }

  /** Starts loading a typical row's cache lines together, before its length is known. */
  public static void prefetchVersion(long version) {
    NativeMemory.prefetchLine(version);
    NativeMemory.prefetchLine(version + CACHE_LINE_BYTES);
    NativeMemory.prefetchLine(version + 2 * CACHE_LINE_BYTES);
    NativeMemory.prefetchLine(version + 3 * CACHE_LINE_BYTES - Long.BYTES);
  }

  /** Starts loading the length and the first bytes of the key. */
  public static void prefetchKey(long version) {
    NativeMemory.prefetchLine(version + LINK_OFFSET);
    NativeMemory.prefetchLine(version + KEY_OFFSET + 2 * Long.BYTES);
  }

  public static long getModRevision(long version) {
    return getLong(version);
  }

  public static int getRowId(long version) {
    return getInt(version + ROW_ID_OFFSET);
  }

  /** Returns the total length of the key and the value. */
  public static int getDataBytes(long version) {
    return getKeyLength(version) + getValueLength(version);
  }

  public static int compareKey(long version, byte[] buffer, int offset, int length) {
    return NativeMemory.compareBytes(
        version + KEY_OFFSET, getKeyLength(version), buffer, offset, length);
  }

  public static byte[] copyKey(long version) {
    return NativeMemory.copyToNewArray(version + KEY_OFFSET, getKeyLength(version));
  }

  /** Returns a heap copy that shares {@code key}, which must equal the version's key. */
  public static StoredRow copyRow(long version, byte[] key) {
    int lengths = getInt(version + LENGTHS_OFFSET);
    long valueStart = version + KEY_OFFSET + key.length;
    byte[] value = NativeMemory.copyToNewArray(valueStart, lengths >>> 8);
    long valueEnd = valueStart + value.length;
    long modRevision = getModRevision(version);
    long createRevision = modRevision - getAge(valueEnd, lengths);
    return new StoredRow(key, value, createRevision, modRevision, getWriteCount(valueEnd, lengths));
  }

  /** Copies the key and value to {@code buffer}, which must hold {@link #getDataBytes}. */
  static RowSlice copySlice(long version, byte[] buffer) {
    int lengths = getInt(version + LENGTHS_OFFSET);
    int keyLength = getKeyLength(version);
    int valueLength = lengths >>> 8;
    NativeMemory.copyToArray(version + KEY_OFFSET, buffer, 0, keyLength + valueLength);
    long valueEnd = version + KEY_OFFSET + keyLength + valueLength;
    long modRevision = getModRevision(version);
    long createRevision = modRevision - getAge(valueEnd, lengths);
    long writeCount = getWriteCount(valueEnd, lengths);
    return new RowSlice(
        buffer, 0, keyLength, keyLength, valueLength, createRevision, modRevision, writeCount);
  }

  private static void putHeader(
      long version, long modRevision, long previousVersion, int keyLength, int rowId) {
    putLong(version, modRevision);
    putLong(version + LINK_OFFSET, (previousVersion << Short.SIZE) | keyLength);
    putInt(version + ROW_ID_OFFSET, rowId);
  }

  private static int getKeyLength(long version) {
    return (int) getLong(version + LINK_OFFSET) & 0xFFFF;
  }

  private static int getValueLength(long version) {
    return getInt(version + LENGTHS_OFFSET) >>> 8;
  }

  private static long getAge(long valueEnd, int lengths) {
    return getNumber(valueEnd, (lengths >>> 4) & 0xF);
  }

  private static long getWriteCount(long valueEnd, int lengths) {
    return getNumber(valueEnd + ((lengths >>> 4) & 0xF), lengths & 0xF);
  }

  private static long getNumber(long address, int byteCount) {
    return NativeMemory.getBigEndianLong(address) >>> (Long.SIZE - Byte.SIZE * byteCount);
  }

  private static void putNumberBefore(long endAddress, long number) {
    NativeMemory.putBigEndianLong(endAddress - Long.BYTES, number);
  }

  private static int countSignificantBytes(long number) {
    return Long.BYTES - Long.numberOfLeadingZeros(number | 1) / Byte.SIZE;
  }
}
