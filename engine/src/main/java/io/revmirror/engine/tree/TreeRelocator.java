package io.revmirror.engine.tree;

import io.revmirror.engine.memory.BlockAllocator;
import io.revmirror.engine.memory.NativeMemory;
import org.jspecify.annotations.Nullable;

/**
 * Copies the nodes of one tree out of the evacuating regions, in order of position. The tree may be
 * edited between steps: a node that an edit leaves alone keeps its range of positions, and a new
 * node is not allocated in such a region.
 */
public final class TreeRelocator {
  private final BlockAllocator allocator;
  private final NodeStore nodes;
  private final Tree tree;
  private byte @Nullable [] nextPosition = new byte[0];

  public TreeRelocator(BlockAllocator allocator, NodeStore nodes, Tree tree) {
    this.allocator = allocator;
    this.nodes = nodes;
    this.tree = tree;
  }

  /** Handles the leaves of one branch and the path to it. Returns false if none remained. */
  public boolean relocateNextNodes() {
    byte[] position = nextPosition;
    if (position == null || tree.root == NativeMemory.NULL) {
      return false;
    }
    nextPosition = null;
    tree.root = relocatePath(tree.root, Position.of(position));
    return true;
  }

  private long relocatePath(long node, Position position) {
    long result = relocateNode(node);
    int height = TreeNode.getHeight(result);
    if (height == 1) {
      for (int entry = 0; entry < TreeNode.getEntryCount(result); entry++) {
        result = setChild(result, entry, relocateNode(TreeNode.getChild(result, entry)));
      }
    } else if (height > 1) {
      int entry = TreeSearch.findChildEntry(result, position);
      if (entry + 1 < TreeNode.getEntryCount(result)) {
        nextPosition = TreeNode.copyKey(result, entry + 1);
      }
      result = setChild(result, entry, relocatePath(TreeNode.getChild(result, entry), position));
    }
    return result;
  }

  private long relocateNode(long node) {
    return allocator.isEvacuating(node) ? nodes.replaceByCopy(node) : node;
  }

  private long setChild(long branch, int entry, long child) {
    if (TreeNode.getChild(branch, entry) == child) {
      return branch;
    }
    long writableBranch = nodes.makeWritable(branch);
    TreeNode.replaceChild(writableBranch, entry, child, 0);
    return writableBranch;
  }
}
