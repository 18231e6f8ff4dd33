package io.revmirror.engine.tree;

import static io.revmirror.engine.memory.NativeMemory.CACHE_LINE_BYTES;
import static io.revmirror.engine.memory.NativeMemory.getInt;
import static io.revmirror.engine.memory.NativeMemory.getLong;
import static io.revmirror.engine.memory.NativeMemory.putInt;
import static io.revmirror.engine.memory.NativeMemory.putLong;
import static io.revmirror.engine.tree.TreeNode.getEntryCount;
import static io.revmirror.engine.tree.TreeNode.getHeight;

import io.revmirror.engine.memory.NativeMemory;

/**
 * The layout of a {@link TreeNode} above the leaves.
 *
 * <pre>
 * branch = header separators:64 memberCount:32 entry[entryCount] childSeparators:64[entryCount]
 * entry  = child:64 memberCount:32
 * </pre>
 *
 * <p>Every edit copies the branches on its path, so they hold only what it changes. The copies of a
 * branch share its {@link Separators}. {@code childSeparators} is absent at height 1. It repeats a
 * field of each child, so that the cache misses for a child's two blocks overlap.
 */
final class Branch {
  static final int MAX_CHILD_COUNT = 32;

  private static final int SEPARATORS_OFFSET = TreeNode.HEADER_BYTES;
  private static final int MEMBER_COUNT_OFFSET = SEPARATORS_OFFSET + Long.BYTES;
  private static final int ENTRIES_OFFSET = MEMBER_COUNT_OFFSET + Integer.BYTES;
  private static final int ENTRY_BYTES = Long.BYTES + Integer.BYTES;

  private Branch() {}

  static int computeSizeBytes(int height, int childCount) {
    return ENTRIES_OFFSET + childCount * (height > 1 ? ENTRY_BYTES + Long.BYTES : ENTRY_BYTES);
  }

  static int getSizeBytes(long branch) {
    return computeSizeBytes(getHeight(branch), getEntryCount(branch));
  }

  static long getSeparators(long branch) {
    return getLong(branch + SEPARATORS_OFFSET);
  }

  static void setSeparators(long branch, long separators) {
    putLong(branch + SEPARATORS_OFFSET, separators);
  }

  static int getMemberCount(long branch) {
    return getInt(branch + MEMBER_COUNT_OFFSET);
  }

  static void setMemberCount(long branch, int memberCount) {
    putInt(branch + MEMBER_COUNT_OFFSET, memberCount);
  }

  static long getChild(long branch, int entry) {
    return getLong(getEntryAddress(branch, entry));
  }

  static int getChildMemberCount(long branch, int entry) {
    return getInt(getEntryAddress(branch, entry) + Long.BYTES);
  }

  static void setEntry(long branch, int entry, long child, int childMemberCount) {
    putLong(getEntryAddress(branch, entry), child);
    putInt(getEntryAddress(branch, entry) + Long.BYTES, childMemberCount);
  }

  /** The height of {@code branch} must be above 1. */
  static long getChildSeparators(long branch, int entry) {
    return getLong(getChildSeparatorsAddress(branch, entry));
  }

  static void setChildSeparators(long branch, int entry, long separators) {
    putLong(getChildSeparatorsAddress(branch, entry), separators);
  }

  /**
   * Makes {@code target}, which is {@code branch} or a copy of it, refer to a {@code child} with
   * {@code memberDelta} more members. It reads only {@code branch}, since a copy is not cached yet.
   */
  static void updateChild(long branch, long target, int entry, long child, int memberDelta) {
    setMemberCount(target, Math.addExact(getMemberCount(branch), memberDelta));
    setEntry(target, entry, child, getChildMemberCount(branch, entry) + memberDelta);
  }

  /** Returns the number of members in the children before {@code entry}. */
  static int countMembersBefore(long branch, int entry) {
    int memberCount = 0;
    long endAddress = getEntryAddress(branch, entry);
    // The test for inequality keeps the JIT from unrolling this short loop.
    for (long address = getEntryAddress(branch, 0); address != endAddress; address += ENTRY_BYTES) {
      memberCount += getInt(address + Long.BYTES);
    }
    return memberCount;
  }

  /** Returns the last entry whose lower bound is at most {@code position}. */
  static int findChildEntry(long branch, Position position) {
    return Separators.findChildEntry(getSeparators(branch), position);
  }

  /** Returns the child of {@code entry}, and starts loading what a search reads of it. */
  static long loadChild(long branch, int entry) {
    long child = getChild(branch, entry);
    if (getHeight(branch) > 1) {
      prefetchBranch(child, getChildSeparators(branch, entry));
    } else {
      Leaf.prefetchLeaf(child);
    }
    return child;
  }

  static void prefetchBranch(long branch, long separators) {
    NativeMemory.prefetchFourLines(branch);
    NativeMemory.prefetchFourLines(branch + 3 * CACHE_LINE_BYTES);
    Separators.prefetchSeparators(separators);
  }

  private static long getEntryAddress(long branch, int entry) {
    return branch + ENTRIES_OFFSET + (long) entry * ENTRY_BYTES;
  }

  private static long getChildSeparatorsAddress(long branch, int entry) {
    return getEntryAddress(branch, getEntryCount(branch)) + (long) entry * Long.BYTES;
  }
}
