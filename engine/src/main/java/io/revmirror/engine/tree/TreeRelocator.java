package io.revmirror.engine.tree;

import io.revmirror.engine.memory.BlockAllocator;
import io.revmirror.engine.memory.NativeMemory;
import org.jspecify.annotations.Nullable;

/**
 * Copies the nodes of the trees out of the evacuating regions, in order of position. A tree may be
 * edited between steps: a node that an edit leaves alone keeps its range of positions, and a new
 * node is not allocated in such a region.
 */
public final class TreeRelocator {
  private final BlockAllocator allocator;
  private final NodeStore nodes;
  private final TreeRoots roots;
  private int tree;
  private byte @Nullable [] nextPosition;

  public TreeRelocator(BlockAllocator allocator, NodeStore nodes, TreeRoots roots) {
    this.allocator = allocator;
    this.nodes = nodes;
    this.roots = roots;
  }

  /** Handles the leaves of one branch and the path to it, and returns whether nodes remain. */
  public boolean relocateNextNodes() {
    Position position = Position.of(nextPosition == null ? new byte[0] : nextPosition);
    nextPosition = null;
    if (roots.getRoot(tree) != NativeMemory.NULL) {
      roots.setRoot(tree, relocatePath(roots.getRoot(tree), position));
    }
    if (nextPosition == null) {
      tree++;
    }
    return tree < roots.getTreeLimit();
  }

  private long relocatePath(long node, Position position) {
    long result = relocateNode(node);
    int height = TreeNode.getHeight(result);
    if (height == 1) {
      for (int entry = 0; entry < TreeNode.getEntryCount(result); entry++) {
        result = nodes.replaceChild(result, entry, relocateNode(Branch.getChild(result, entry)));
      }
    } else if (height > 1) {
      int entry = Branch.findChildEntry(result, position);
      if (entry + 1 < TreeNode.getEntryCount(result)) {
        nextPosition = Separators.copySeparator(Branch.getSeparators(result), entry);
      }
      result =
          nodes.replaceChild(result, entry, relocatePath(Branch.getChild(result, entry), position));
    }
    return result;
  }

  private long relocateNode(long node) {
    long result = allocator.isEvacuating(node) ? nodes.replaceByCopy(node) : node;
    return !TreeNode.isLeaf(result) && allocator.isEvacuating(Branch.getSeparators(result))
        ? nodes.relocateSeparators(result)
        : result;
  }
}
