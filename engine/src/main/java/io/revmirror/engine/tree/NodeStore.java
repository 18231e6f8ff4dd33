package io.revmirror.engine.tree;

import io.revmirror.engine.memory.BlockAllocator;
import io.revmirror.engine.memory.NativeMemory;
import io.revmirror.engine.reclaim.GarbageKind;
import io.revmirror.engine.reclaim.Reclaimer;

/**
 * Copy-on-write for tree nodes. A published node is never modified, so a root is an immutable
 * snapshot of its tree. A node of the unpublished epoch is edited in place and freed at once.
 */
public final class NodeStore {
  private final BlockAllocator allocator;
  private final Reclaimer reclaimer;

  public NodeStore(BlockAllocator allocator, Reclaimer reclaimer) {
    this.allocator = allocator;
    this.reclaimer = reclaimer;
  }

  public long createEmptyTree() {
    int sizeBytes = Leaf.getEntryOffset(1);
    long leaf = allocateLeaf(sizeBytes, 0);
    Leaf.setEntry(leaf, 0, 0, sizeBytes);
    return leaf;
  }

  /** Frees a {@link GarbageKind#SUBTREE}'s root, and retires its children in the same way. */
  public void disposeSubtree(long node) {
    if (!TreeNode.isLeaf(node)) {
      for (int entry = 0; entry < TreeNode.getEntryCount(node); entry++) {
        reclaimer.retireBlock(GarbageKind.SUBTREE, Branch.getChild(node, entry));
      }
      allocator.freeBlock(Branch.getSeparators(node));
    }
    allocator.freeBlock(node);
  }

  LeafBuilder createLeafBuilder() {
    return new LeafBuilder(allocator);
  }

  BranchBuilder createBranchBuilder() {
    return new BranchBuilder(allocator);
  }

  long getUnpublishedEpoch() {
    return reclaimer.getUnpublishedEpoch();
  }

  /** Returns an unpublished leaf of which only the header is initialized. */
  long allocateLeaf(int sizeBytes, int runCount) {
    long leaf = allocator.allocateCacheLines(sizeBytes);
    TreeNode.setHeader(leaf, getUnpublishedEpoch(), 0, runCount);
    return leaf;
  }

  /**
   * Returns {@code branch}, or its replacement, with a child of {@code memberDelta} more members
   * and the same separators.
   */
  long updateChild(long branch, int entry, long child, int memberDelta) {
    // A published branch is only retired, and so stays readable.
    long target = makeWritable(branch);
    Branch.updateChild(branch, target, entry, child, memberDelta);
    return target;
  }

  /** Returns {@code branch}, or its replacement if needed, with a child of the same members. */
  long replaceChild(long branch, int entry, long child) {
    // A freed block's address can return, so either address may be the only one that changed.
    boolean hasSameSeparators =
        TreeNode.isLeaf(child)
            || Branch.getChildSeparators(branch, entry) == Branch.getSeparators(child);
    if (hasSameSeparators && Branch.getChild(branch, entry) == child) {
      return branch;
    }
    long target = updateChild(branch, entry, child, 0);
    if (!hasSameSeparators) {
      Branch.setChildSeparators(target, entry, Branch.getSeparators(child));
    }
    return target;
  }

  /** Returns {@code branch}, or its replacement, with a new copy of its separators. */
  long relocateSeparators(long branch) {
    long separators = Branch.getSeparators(branch);
    long copy = allocator.copyBlock(separators);
    TreeNode.setFirstEpoch(copy, getUnpublishedEpoch());
    discardBlock(separators);
    long target = makeWritable(branch);
    Branch.setSeparators(target, copy);
    return target;
  }

  boolean canResizeInPlace(long node, int sizeBytes) {
    return isUnpublished(node)
        && BlockAllocator.getBlockBytes(node) / NativeMemory.CACHE_LINE_BYTES
            == BlockAllocator.countCacheLines(sizeBytes);
  }

  /** Returns an unpublished node of {@code sizeBytes} that has the first bytes of {@code node}. */
  long copyStart(long node, int copiedBytes, int sizeBytes) {
    long copy = allocator.allocateCacheLines(sizeBytes);
    NativeMemory.copyBytes(node, copy, copiedBytes);
    TreeNode.setFirstEpoch(copy, getUnpublishedEpoch());
    return copy;
  }

  /** Returns an unpublished copy of {@code node}, which is discarded. */
  long replaceByCopy(long node) {
    int sizeBytes = TreeNode.getSizeBytes(node);
    long copy = copyStart(node, sizeBytes, sizeBytes);
    discardBlock(node);
    return copy;
  }

  /** Discards {@code branch} together with its separators. */
  void discardBranch(long branch) {
    discardBlock(Branch.getSeparators(branch));
    discardBlock(branch);
  }

  void discardBlock(long node) {
    if (isUnpublished(node)) {
      allocator.freeBlock(node);
    } else {
      reclaimer.retireBlock(GarbageKind.TREE_NODE, node);
    }
  }

  private long makeWritable(long branch) {
    return isUnpublished(branch) ? branch : replaceByCopy(branch);
  }

  private boolean isUnpublished(long node) {
    return TreeNode.getFirstEpoch(node) == reclaimer.getUnpublishedEpoch();
  }
}
