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

  long makeWritable(long node) {
    return isUnpublished(node) ? node : replaceByCopy(node);
  }

  /** Returns an unpublished copy of {@code node}, which is discarded. */
  long replaceByCopy(long node) {
    int sizeBytes = TreeNode.getSizeBytes(node);
    long copy = TreeNode.allocateNode(allocator, sizeBytes);
    NativeMemory.copyBytes(node, copy, sizeBytes);
    TreeNode.setFirstEpoch(copy, reclaimer.getUnpublishedEpoch());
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

  boolean isUnpublished(long node) {
    return TreeNode.getFirstEpoch(node) == reclaimer.getUnpublishedEpoch();
  }
}
