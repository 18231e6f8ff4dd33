package io.revmirror.engine.tree;

import io.revmirror.engine.memory.BlockAllocator;
import java.util.Arrays;

/** Assembles a {@link Branch} and its {@link Separators} from children in order. Reusable. */
final class BranchBuilder {
  /** Bounds the children of two merged branches. */
  private static final int CAPACITY = 2 * Branch.MAX_CHILD_COUNT;

  private final BlockAllocator allocator;
  private final long[] children = new long[CAPACITY];
  private final long[] childSeparators = new long[CAPACITY];
  private final int[] memberCounts = new int[CAPACITY];

  /** Element {@code i} is the end of the lower bound of child {@code i}. The first has none. */
  private final int[] keyEnds = new int[CAPACITY];

  private byte[] keys = new byte[1024];
  private int childCount;

  BranchBuilder(BlockAllocator allocator) {
    this.allocator = allocator;
  }

  /** The {@code lowerBound} of the first child is ignored. */
  BranchBuilder appendChild(byte[] lowerBound, long child) {
    if (childCount > 0) {
      int offset = reserveLowerBound(lowerBound.length);
      System.arraycopy(lowerBound, 0, keys, offset, lowerBound.length);
    }
    childSeparators[childCount] = TreeNode.isLeaf(child) ? 0 : Branch.getSeparators(child);
    memberCounts[childCount] = TreeNode.getMemberCount(child);
    children[childCount++] = child;
    return this;
  }

  /** Appends children of {@code branch}. Its first has no lower bound, and so must come first. */
  BranchBuilder appendEntries(long branch, int fromEntry, int toEntry) {
    long separators = Branch.getSeparators(branch);
    boolean hasLeaves = TreeNode.getHeight(branch) == 1;
    for (int entry = fromEntry; entry < toEntry; entry++) {
      if (childCount > 0) {
        int offset = reserveLowerBound(Separators.getLength(separators, entry - 1));
        Separators.copySeparatorTo(separators, entry - 1, keys, offset);
      }
      childSeparators[childCount] = hasLeaves ? 0 : Branch.getChildSeparators(branch, entry);
      memberCounts[childCount] = Branch.getChildMemberCount(branch, entry);
      children[childCount++] = Branch.getChild(branch, entry);
    }
    return this;
  }

  BranchBuilder appendEntriesFrom(long branch, int fromEntry) {
    return appendEntries(branch, fromEntry, TreeNode.getEntryCount(branch));
  }

  /** Allocates the branch and resets this builder. */
  long buildBranch(int height, long firstEpoch) {
    long branch = allocator.allocateCacheLines(Branch.computeSizeBytes(height, childCount));
    TreeNode.setHeader(branch, firstEpoch, height, childCount);
    int memberCount = 0;
    for (int entry = 0; entry < childCount; entry++) {
      Branch.setEntry(branch, entry, children[entry], memberCounts[entry]);
      memberCount = Math.addExact(memberCount, memberCounts[entry]);
      if (height > 1) {
        Branch.setChildSeparators(branch, entry, childSeparators[entry]);
      }
    }
    Branch.setMemberCount(branch, memberCount);
    Branch.setSeparators(
        branch, Separators.createBlock(allocator, firstEpoch, keys, keyEnds, childCount - 1));
    childCount = 0;
    return branch;
  }

  /** Returns the offset in {@link #keys} for the lower bound of the next child. */
  private int reserveLowerBound(int length) {
    int offset = keyEnds[childCount - 1];
    keyEnds[childCount] = offset + length;
    if (offset + length > keys.length) {
      keys = Arrays.copyOf(keys, 2 * (offset + length));
    }
    return offset;
  }
}
