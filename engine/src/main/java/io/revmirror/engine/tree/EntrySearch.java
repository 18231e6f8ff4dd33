package io.revmirror.engine.tree;

import io.revmirror.engine.memory.NativeMemory;

/**
 * Binary search among the keys of one node. A step compares heads, the seven zero-padded bytes
 * after the node's common prefix, as numbers and without a branch. Only equal heads need the keys.
 */
final class EntrySearch {
  private static final int HEAD_BYTES = 7;
  private static final int HEAD_BITS = HEAD_BYTES * Byte.SIZE;

  private EntrySearch() {}

  /** Returns the last entry whose key is at most {@code position}, or {@code firstEntry - 1}. */
  static int findFloorEntry(long node, int firstEntry, Position position) {
    int lastEntry = TreeNode.getEntryCount(node) - 1;
    int prefixLength = TreeNode.getPrefixLength(node);
    int prefixOrder = prefixLength == 0 ? 0 : comparePrefix(node, lastEntry, prefixLength, position);
    if (prefixOrder != 0) {
      return prefixOrder < 0 ? lastEntry : firstEntry - 1;
    }
    long positionHead = getHead(position, prefixLength);
    int floor = firstEntry - 1;
    for (int count = lastEntry - floor + 1; count > 1; count -= count >>> 1) {
      int middle = floor + (count >>> 1);
      long difference = positionHead - getHead(node, middle, prefixLength);
      if (difference == 0) {
        difference = -compareKey(node, middle, position);
      }
      floor += (count >>> 1) & ~(int) (difference >> (Long.SIZE - 1));
    }
    return floor;
  }

  static int compareKey(long node, int entry, Position position) {
    return TreeNode.compareKey(node, entry, position.buffer(), position.offset(), position.length());
  }

  /** Compares the first {@code length} bytes of an entry's key and of {@code position}. */
  static int comparePrefix(long node, int entry, int length, Position position) {
    return NativeMemory.compareBytes(
        node + TreeNode.getKeyOffset(node, entry),
        length,
        position.buffer(),
        position.offset(),
        Math.min(length, position.length()));
  }

  private static long getHead(long node, int entry, int prefixLength) {
    int offset = TreeNode.getKeyOffset(node, entry) + prefixLength;
    int length = Math.min(HEAD_BYTES, TreeNode.getKeyOffset(node, entry + 1) - offset);
    long mask = -1L << (HEAD_BITS - length * Byte.SIZE);
    return (NativeMemory.getBigEndianLong(node + offset) >>> Byte.SIZE) & mask;
  }

  private static long getHead(Position position, int prefixLength) {
    int length = Math.min(HEAD_BYTES, position.length() - prefixLength);
    long head = 0;
    for (int index = 0; index < length; index++) {
      head = (head << Byte.SIZE) | (position.buffer()[position.offset() + prefixLength + index] & 0xFF);
    }
    return head << (HEAD_BITS - length * Byte.SIZE);
  }
}
