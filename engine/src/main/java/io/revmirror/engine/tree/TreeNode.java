package io.revmirror.engine.tree;

import static io.revmirror.engine.memory.NativeMemory.CACHE_LINE_BYTES;
import static io.revmirror.engine.memory.NativeMemory.getInt;
import static io.revmirror.engine.memory.NativeMemory.getLong;
import static io.revmirror.engine.memory.NativeMemory.putInt;
import static io.revmirror.engine.memory.NativeMemory.putLong;

import io.revmirror.engine.memory.BlockAllocator;
import io.revmirror.engine.memory.NativeMemory;
import java.util.function.LongConsumer;

/**
 * The layout of a tree node, which is immutable once published.
 *
 * <pre>
 * node  = firstEpoch:64 height:32 entryCount:32 entry[entryCount + 1] keyBytes payload
 * entry = firstRank:32 keyOffset:32
 * </pre>
 *
 * <p>A tree is a sorted sequence of members, each an index key and a row id; the tree of rows by
 * key uses the empty index key. A member's rank is its index in that sequence. An entry covers the
 * ranks from its own {@code firstRank} to the next entry's, relative to the node.
 *
 * <ul>
 *   <li>In a leaf (height 0), an entry is a run of members with one index key, and the payload is
 *       one row id for each member. Row keys are not stored.
 *   <li>In a branch, an entry's key is the inclusive lower bound on the positions in a child, and
 *       the payload is one child address for each entry.
 * </ul>
 */
public final class TreeNode {
  static final int MAX_LEAF_BYTES = 512;
  static final int MAX_CHILD_COUNT = 32;

  /** A leaf with long index keys exceeds {@link #MAX_LEAF_BYTES} until it has this many members. */
  static final int MIN_MEMBERS_TO_SPLIT = 16;

  private static final int MIN_FILL_DIVISOR = 4;
  private static final int HEIGHT_OFFSET = 8;
  private static final int ENTRY_COUNT_OFFSET = 12;
  private static final int ENTRIES_OFFSET = 16;
  private static final int ENTRY_BYTES = 8;

  private TreeNode() {}

  /** Returns the number of members in the subtree of {@code node}. */
  public static int getMemberCount(long node) {
    return getFirstRank(node, getEntryCount(node));
  }

  public static void forEachChild(long node, LongConsumer action) {
    int childCount = isLeaf(node) ? 0 : getEntryCount(node);
    for (int entry = 0; entry < childCount; entry++) {
      action.accept(getChild(node, entry));
    }
  }

  /** Rounds the block up to whole cache lines, so that a recently freed one is likely to fit. */
  static long allocateNode(BlockAllocator allocator, int sizeBytes) {
    int lineCount = Math.ceilDiv(BlockAllocator.HEADER_BYTES + sizeBytes, CACHE_LINE_BYTES);
    return allocator.allocateBlock(lineCount * CACHE_LINE_BYTES - BlockAllocator.HEADER_BYTES);
  }

  static long getFirstEpoch(long node) {
    return getLong(node);
  }

  static void setFirstEpoch(long node, long epoch) {
    putLong(node, epoch);
  }

  static int getHeight(long node) {
    return getInt(node + HEIGHT_OFFSET);
  }

  static boolean isLeaf(long node) {
    return getHeight(node) == 0;
  }

  static int getEntryCount(long node) {
    return getInt(node + ENTRY_COUNT_OFFSET);
  }

  static void setHeader(long node, long firstEpoch, int height, int entryCount) {
    setFirstEpoch(node, firstEpoch);
    putInt(node + HEIGHT_OFFSET, height);
    putInt(node + ENTRY_COUNT_OFFSET, entryCount);
  }

  static int getFirstRank(long node, int entry) {
    return getInt(node + getEntryOffset(entry));
  }

  static int getKeyOffset(long node, int entry) {
    return getInt(node + getEntryOffset(entry) + Integer.BYTES);
  }

  static void setEntry(long node, int entry, int firstRank, int keyOffset) {
    putInt(node + getEntryOffset(entry), firstRank);
    putInt(node + getEntryOffset(entry) + Integer.BYTES, keyOffset);
  }

  static int getEntryOffset(int entry) {
    return ENTRIES_OFFSET + entry * ENTRY_BYTES;
  }

  static int getKeyLength(long node, int entry) {
    return getKeyOffset(node, entry + 1) - getKeyOffset(node, entry);
  }

  static byte[] copyKey(long node, int entry) {
    return NativeMemory.copyToNewArray(node + getKeyOffset(node, entry), getKeyLength(node, entry));
  }

  static int compareKey(long node, int entry, byte[] buffer, int offset, int length) {
    int keyOffset = getKeyOffset(node, entry);
    int keyLength = getKeyOffset(node, entry + 1) - keyOffset;
    return NativeMemory.compareBytes(node + keyOffset, keyLength, buffer, offset, length);
  }

  static long getPayloadAddress(long node) {
    return node + getKeyOffset(node, getEntryCount(node));
  }

  static int getRowId(long leaf, int rank) {
    return getInt(getPayloadAddress(leaf) + (long) rank * Integer.BYTES);
  }

  static long getChild(long branch, int entry) {
    return getLong(getPayloadAddress(branch) + (long) entry * Long.BYTES);
  }

  /** Replaces a child of an unpublished branch by one with {@code memberDelta} more members. */
  static void replaceChild(long branch, int entry, long child, int memberDelta) {
    putLong(getPayloadAddress(branch) + (long) entry * Long.BYTES, child);
    long lastRankAddress = branch + getEntryOffset(getEntryCount(branch));
    for (long address = branch + getEntryOffset(entry + 1);
        address <= lastRankAddress;
        address += ENTRY_BYTES) {
      putInt(address, Math.addExact(getInt(address), memberDelta));
    }
  }

  /** Returns the entry that covers {@code rank}. */
  static int findEntryByRank(long node, int rank) {
    int entry = 0;
    for (int count = getEntryCount(node); count > 1; count -= count >>> 1) {
      int middle = entry + (count >>> 1);
      entry = getFirstRank(node, middle) <= rank ? middle : entry;
    }
    return entry;
  }

  static int getSizeBytes(long node) {
    int entryCount = getEntryCount(node);
    return getKeyOffset(node, entryCount)
        + (isLeaf(node) ? getFirstRank(node, entryCount) * Integer.BYTES : entryCount * Long.BYTES);
  }

  static boolean isOverfull(long node) {
    return isLeaf(node)
        ? getSizeBytes(node) > MAX_LEAF_BYTES && getMemberCount(node) >= MIN_MEMBERS_TO_SPLIT
        : getEntryCount(node) > MAX_CHILD_COUNT;
  }

  static boolean isUnderfull(long node) {
    return isLeaf(node)
        ? getSizeBytes(node) < MAX_LEAF_BYTES / MIN_FILL_DIVISOR
            || getMemberCount(node) < MIN_MEMBERS_TO_SPLIT / MIN_FILL_DIVISOR
        : getEntryCount(node) < MAX_CHILD_COUNT / MIN_FILL_DIVISOR;
  }

  /** Starts loading a typical node's cache lines together, so a search waits for one miss. */
  static void prefetchNode(long node, int height) {
    NativeMemory.prefetchFourLines(node);
    NativeMemory.prefetchFourLines(node + 4 * CACHE_LINE_BYTES);
    if (height > 0) {
      NativeMemory.prefetchFourLines(node + 8 * CACHE_LINE_BYTES);
      NativeMemory.prefetchFourLines(node + 12 * CACHE_LINE_BYTES);
    } else {
      NativeMemory.prefetchLine(node + MAX_LEAF_BYTES - Integer.BYTES);
    }
  }
}
