package io.revmirror.engine.tree;

import static io.revmirror.engine.memory.NativeMemory.CACHE_LINE_BYTES;
import static io.revmirror.engine.memory.NativeMemory.getInt;
import static io.revmirror.engine.memory.NativeMemory.getLong;
import static io.revmirror.engine.memory.NativeMemory.putInt;
import static io.revmirror.engine.memory.NativeMemory.putLong;
import static io.revmirror.engine.tree.TreeNode.MIN_FILL_DIVISOR;
import static io.revmirror.engine.tree.TreeNode.getEntryCount;

import io.revmirror.engine.memory.NativeMemory;

/**
 * The layout of a {@link TreeNode} of height 0.
 *
 * <pre>
 * leaf  = header entry[entryCount + 1] keyBytes member:32[memberCount]
 * entry = firstRank:32 keyOffset:32
 * </pre>
 *
 * <p>An entry is a run of members with one index key, and covers the ranks from its own {@code
 * firstRank} to the next entry's. A member is a row id, which {@link CriticalBits} may follow. Row
 * keys are not stored.
 */
final class Leaf {
  static final int MAX_BYTES = 512;
  static final int ENTRY_BYTES = 8;

  /** A leaf with long index keys exceeds {@link #MAX_BYTES} until it has this many members. */
  static final int MIN_MEMBERS_TO_SPLIT = 16;

  private Leaf() {}

  static int getMemberCount(long leaf) {
    return getFirstRank(leaf, getEntryCount(leaf));
  }

  static int getFirstRank(long leaf, int run) {
    return (int) getLong(leaf + getEntryOffset(run));
  }

  static int getKeyOffset(long leaf, int run) {
    return (int) (getLong(leaf + getEntryOffset(run)) >>> Integer.SIZE);
  }

  static void setEntry(long leaf, int run, int firstRank, int keyOffset) {
    putLong(leaf + getEntryOffset(run), encodeEntry(firstRank, keyOffset));
  }

  /** Copies entries to the same offsets from {@code target}, adding a delta to each field. */
  static void copyEntries(
      long leaf, int fromRun, int toRun, long target, int rankDelta, int keyOffsetDelta) {
    long delta = encodeEntry(rankDelta, keyOffsetDelta);
    long endOffset = getEntryOffset(toRun);
    // The test for inequality keeps the JIT from unrolling this short loop.
    for (long offset = getEntryOffset(fromRun); offset != endOffset; offset += ENTRY_BYTES) {
      putLong(target + offset, getLong(leaf + offset) + delta);
    }
  }

  private static long encodeEntry(int firstRank, int keyOffset) {
    return ((long) keyOffset << Integer.SIZE) + firstRank;
  }

  static int getEntryOffset(int run) {
    return TreeNode.HEADER_BYTES + run * ENTRY_BYTES;
  }

  static int getKeyLength(long leaf, int run) {
    return getKeyOffset(leaf, run + 1) - getKeyOffset(leaf, run);
  }

  static byte[] copyKey(long leaf, int run) {
    return NativeMemory.copyToNewArray(leaf + getKeyOffset(leaf, run), getKeyLength(leaf, run));
  }

  static int compareKey(long leaf, int run, byte[] buffer, int offset, int length) {
    int keyOffset = getKeyOffset(leaf, run);
    int keyLength = getKeyOffset(leaf, run + 1) - keyOffset;
    return NativeMemory.compareBytes(leaf + keyOffset, keyLength, buffer, offset, length);
  }

  static long getPayloadAddress(long leaf) {
    return leaf + getKeyOffset(leaf, getEntryCount(leaf));
  }

  static int getMemberOffset(long leaf, int rank) {
    return getKeyOffset(leaf, getEntryCount(leaf)) + rank * Integer.BYTES;
  }

  static int getRowId(long leaf, int rank) {
    return getMember(leaf, rank) >>> getRowIdShift(leaf);
  }

  /** Returns the number of bits in each member that follow the row id. */
  static int getRowIdShift(long leaf) {
    return CriticalBits.BIT_COUNT & ~(TreeNode.getWindowOffset(leaf) >> (Integer.SIZE - 1));
  }

  static int getMember(long leaf, int rank) {
    return getInt(leaf + getMemberOffset(leaf, rank));
  }

  static void setMember(long leaf, int rank, int member) {
    putInt(leaf + getMemberOffset(leaf, rank), member);
  }

  /** Returns whether {@code leaf} has one run with the empty key, as in a tree of rows. */
  static boolean hasOnlyEmptyKey(long leaf) {
    return getEntryCount(leaf) == 1 && getKeyLength(leaf, 0) == 0;
  }

  /** Returns the run that covers {@code rank}. */
  static int findRunByRank(long leaf, int rank) {
    int run = 0;
    for (int count = getEntryCount(leaf); count > 1; count -= count >>> 1) {
      int middle = run + (count >>> 1);
      run = getFirstRank(leaf, middle) <= rank ? middle : run;
    }
    return run;
  }

  static int getSizeBytes(long leaf) {
    return getMemberOffset(leaf, getMemberCount(leaf));
  }

  static boolean isOverfull(long leaf) {
    return getSizeBytes(leaf) > MAX_BYTES && getMemberCount(leaf) >= MIN_MEMBERS_TO_SPLIT;
  }

  static boolean isUnderfull(long leaf) {
    return getSizeBytes(leaf) < MAX_BYTES / MIN_FILL_DIVISOR
        || getMemberCount(leaf) < MIN_MEMBERS_TO_SPLIT / MIN_FILL_DIVISOR;
  }

  /** Starts loading a typical leaf's cache lines together, so a search waits for one miss. */
  static void prefetchLeaf(long leaf) {
    NativeMemory.prefetchFourLines(leaf);
    NativeMemory.prefetchFourLines(leaf + 4 * CACHE_LINE_BYTES);
    NativeMemory.prefetchLine(leaf + MAX_BYTES - Integer.BYTES);
  }
}
