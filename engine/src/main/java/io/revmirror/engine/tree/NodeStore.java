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
    int sizeBytes = TreeNode.getEntryOffset(1);
    long leaf = allocateLeaf(sizeBytes, 0);
    TreeNode.setEntry(leaf, 0, 0, sizeBytes);
    return leaf;
  }

  NodeBuilder createBuilder() {
    return new NodeBuilder(allocator);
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
   * Returns {@code branch}, or its replacement, with a child of {@code memberDelta} more members.
   */
  long replaceChild(long branch, int entry, long child, int memberDelta) {
    // A published branch is only retired, and so stays readable.
    long target = isUnpublished(branch) ? branch : replaceByCopy(branch);
    TreeNode.replaceChild(branch, target, entry, child, memberDelta);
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
    discardNode(node);
    return copy;
  }

  void discardNode(long node) {
    if (isUnpublished(node)) {
      allocator.freeBlock(node);
    } else {
      reclaimer.retireBlock(GarbageKind.TREE_NODE, node);
    }
  }

  private boolean isUnpublished(long node) {
    return TreeNode.getFirstEpoch(node) == reclaimer.getUnpublishedEpoch();
  }
}
