package io.revmirror.server.state;

import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import java.util.Arrays;

/**
 * The row keys and index entries that one commit changes, with their {@link PositionHashes}. They
 * lie in two arrays, so the thread that records them fetches few cache lines from the thread that
 * has collected them. It must not be modified once it is shared.
 */
public final class ChangedPositions {
  // The fields of a position in the table.
  private static final int SPACE_FIELD = 0;
  private static final int HASH_FIELD = 1;
  private static final int END_FIELD = 2;
  private static final int FIELD_COUNT = 3;

  private int[] table;
  private byte[] bytes;
  private int count;

  /** Creates a list with an initial capacity of {@code positionCount} and {@code byteCount}. */
  public ChangedPositions(int positionCount, int byteCount) {
    table = new int[FIELD_COUNT * positionCount];
    bytes = new byte[byteCount];
  }

  public void addKey(byte[] key) {
    addPosition(Keys.ROW_SPACE, PositionHashes.hashKey(key), key, key.length);
  }

  public void addEntry(IndexDefinition index, byte[] indexKey, byte[] key) {
    int hash = PositionHashes.hashEntry(index, indexKey, 0);
    int start = addPosition(index.id(), hash, indexKey, indexKey.length + key.length);
    System.arraycopy(key, 0, bytes, start + indexKey.length, key.length);
  }

  public void addDeletedRange(KeyRange range) {
    byte[] position = DeletedRanges.encodeRange(range);
    addPosition(DeletedRanges.SPACE, DeletedRanges.SPACE, position, position.length);
  }

  public int getCount() {
    return count;
  }

  /** Returns {@link Keys#ROW_SPACE}, an index id, or a negative number for a deleted range. */
  public int getSpace(int index) {
    return table[FIELD_COUNT * index + SPACE_FIELD];
  }

  public int getHash(int index) {
    return table[FIELD_COUNT * index + HASH_FIELD];
  }

  public byte[] copyPosition(int index) {
    return Arrays.copyOfRange(bytes, getStart(index), getEnd(index));
  }

  public boolean hasPositionIn(int space, KeyRange range) {
    for (int index = 0; index < count; index++) {
      if (getSpace(index) == space && range.contains(copyPosition(index))) {
        return true;
      }
    }
    return false;
  }

  /** Returns the index of the row with {@code key}, or -1. */
  public int findKeyIndex(byte[] key) {
    for (int index = 0; index < count; index++) {
      if (getSpace(index) == Keys.ROW_SPACE
          && Arrays.equals(bytes, getStart(index), getEnd(index), key, 0, key.length)) {
        return index;
      }
    }
    return -1;
  }

  /** Loads both ends of each array into the cache, and returns a meaningless sum. */
  public int prefetchArrays() {
    return bytes.length == 0 || table.length == 0
        ? 0
        : table[table.length - 1] + bytes[bytes.length - 1];
  }

  byte[] getBuffer() {
    return bytes;
  }

  int getStart(int index) {
    return index == 0 ? 0 : getEnd(index - 1);
  }

  int getEnd(int index) {
    return table[FIELD_COUNT * index + END_FIELD];
  }

  /** Adds a position of {@code length} bytes that begins with {@code prefix}. Returns its start. */
  private int addPosition(int space, int hash, byte[] prefix, int length) {
    int start = getStart(count);
    int offset = FIELD_COUNT * count++;
    if (offset == table.length) {
      table = Arrays.copyOf(table, 2 * (offset + FIELD_COUNT));
    }
    if (start + length > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * (start + length));
    }
    table[offset + SPACE_FIELD] = space;
    table[offset + HASH_FIELD] = hash;
    table[offset + END_FIELD] = start + length;
    System.arraycopy(prefix, 0, bytes, start, prefix.length);
    return start;
  }
}
