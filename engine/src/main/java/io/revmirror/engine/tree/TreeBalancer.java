package io.revmirror.engine.tree;

import io.revmirror.engine.row.RowIdTable;

/** Splits the overfull nodes and merges the underfull ones on the path to a position. */
final class TreeBalancer {
  private static final byte[] NO_LOWER_BOUND = new byte[0];

  private final NodeStore nodes;
  private final RowIdTable rowIds;
  private final LeafBuilder leafBuilder;
  private final BranchBuilder branchBuilder;
  private final CriticalBits criticalBits;

  private record Split(long left, byte[] separator, long right) {}

  TreeBalancer(NodeStore nodes, RowIdTable rowIds) {
    this.nodes = nodes;
    this.rowIds = rowIds;
    this.leafBuilder = nodes.createLeafBuilder();
    this.branchBuilder = nodes.createBranchBuilder();
    this.criticalBits = new CriticalBits(rowIds);
  }

  /**
   * Returns the new root. Afterward the leaf of {@code position} is empty only if it is the root.
   */
  long rebalanceAt(long root, Position position) {
    long newRoot = root;
    do {
      newRoot = adjustHeight(rebalanceChildren(newRoot, position));
    } while (!TreeNode.isLeaf(newRoot)
        && Leaf.getMemberCount(TreeSearch.findLeaf(newRoot, position)) == 0);
    return newRoot;
  }

  /** Returns the replacement of {@code node}, which may itself be overfull or underfull. */
  private long rebalanceChildren(long node, Position position) {
    if (TreeNode.isLeaf(node)) {
      return node;
    }
    int entry = Branch.findChildEntry(node, position);
    long child = rebalanceChildren(Branch.getChild(node, entry), position);
    if (TreeNode.isOverfull(child)) {
      return replaceChildren(node, entry, entry + 1, child);
    }
    return TreeNode.isUnderfull(child)
        ? mergeWithSibling(node, entry, child)
        : nodes.replaceChild(node, entry, child);
  }

  private long adjustHeight(long root) {
    int height = TreeNode.getHeight(root);
    if (TreeNode.isOverfull(root)) {
      Split split = splitNode(root);
      return branchBuilder
          .appendChild(NO_LOWER_BOUND, split.left)
          .appendChild(split.separator, split.right)
          .buildBranch(height + 1, nodes.getUnpublishedEpoch());
    }
    if (height > 0 && TreeNode.getEntryCount(root) == 1) {
      long onlyChild = Branch.getChild(root, 0);
      nodes.discardBranch(root);
      return onlyChild;
    }
    return root;
  }

  private long mergeWithSibling(long branch, int entry, long child) {
    int leftEntry = Math.max(0, entry - 1);
    long left = entry == 0 ? child : Branch.getChild(branch, leftEntry);
    long right = entry == 0 ? Branch.getChild(branch, 1) : child;
    long merged;
    if (TreeNode.isLeaf(child)) {
      leafBuilder.appendLeaf(left).appendLeaf(right);
      nodes.discardBlock(right);
      nodes.discardBlock(left);
      merged = leafBuilder.buildLeaf(nodes.getUnpublishedEpoch());
    } else {
      branchBuilder
          .appendEntriesFrom(left, 0)
          .appendChild(copyLowerBound(branch, leftEntry + 1), Branch.getChild(right, 0))
          .appendEntriesFrom(right, 1);
      nodes.discardBranch(right);
      merged = replaceBranch(left);
    }
    return replaceChildren(branch, leftEntry, leftEntry + 2, merged);
  }

  /** Replaces a range of children by {@code child}, or by its halves if it is overfull. */
  private long replaceChildren(long branch, int fromEntry, int toEntry, long child) {
    byte[] lowerBound = copyLowerBound(branch, fromEntry);
    if (TreeNode.isOverfull(child)) {
      Split split = splitNode(child);
      branchBuilder.appendEntries(branch, 0, fromEntry).appendChild(lowerBound, split.left);
      branchBuilder.appendChild(split.separator, split.right);
    } else {
      branchBuilder.appendEntries(branch, 0, fromEntry).appendChild(lowerBound, child);
    }
    branchBuilder.appendEntriesFrom(branch, toEntry);
    return replaceBranch(branch);
  }

  private Split splitNode(long node) {
    return TreeNode.isLeaf(node) ? splitLeaf(node) : splitBranch(node);
  }

  private Split splitLeaf(long leaf) {
    int memberCount = Leaf.getMemberCount(leaf);
    long left = leafBuilder.copyMembers(leaf, 0, memberCount / 2, nodes.getUnpublishedEpoch());
    long right =
        leafBuilder.copyMembers(leaf, memberCount / 2, memberCount, nodes.getUnpublishedEpoch());
    nodes.discardBlock(leaf);
    criticalBits.annotateLeaf(left);
    criticalBits.annotateLeaf(right);
    return new Split(left, TreeSearch.computeSeparator(left, right, rowIds), right);
  }

  private Split splitBranch(long branch) {
    int middle = TreeNode.getEntryCount(branch) / 2;
    byte[] separator = copyLowerBound(branch, middle);
    long left =
        branchBuilder
            .appendEntries(branch, 0, middle)
            .buildBranch(TreeNode.getHeight(branch), nodes.getUnpublishedEpoch());
    branchBuilder.appendEntriesFrom(branch, middle);
    return new Split(left, separator, replaceBranch(branch));
  }

  /** Discards {@code oldBranch}, and returns the content of the builder. */
  private long replaceBranch(long oldBranch) {
    int height = TreeNode.getHeight(oldBranch);
    nodes.discardBranch(oldBranch);
    return branchBuilder.buildBranch(height, nodes.getUnpublishedEpoch());
  }

  private static byte[] copyLowerBound(long branch, int entry) {
    return entry == 0
        ? NO_LOWER_BOUND
        : Separators.copySeparator(Branch.getSeparators(branch), entry - 1);
  }
}
