package io.revmirror.engine.tree;

import io.revmirror.engine.row.RowIdTable;

/** Splits the overfull nodes and merges the underfull ones on the path to a position. */
final class TreeBalancer {
  private final NodeStore nodes;
  private final RowIdTable rowIds;
  private final NodeBuilder builder;

  private record Split(long left, byte[] separator, long right) {}

  TreeBalancer(NodeStore nodes, RowIdTable rowIds) {
    this.nodes = nodes;
    this.rowIds = rowIds;
    this.builder = nodes.createBuilder();
  }

  /**
   * Returns the new root. Afterward the leaf of {@code position} is empty only if it is the root.
   */
  long rebalanceAt(long root, Position position) {
    long newRoot = root;
    do {
      newRoot = adjustHeight(rebalanceChildren(newRoot, position));
    } while (!TreeNode.isLeaf(newRoot)
        && TreeNode.getMemberCount(TreeSearch.findLeaf(newRoot, position)) == 0);
    return newRoot;
  }

  /** Returns the replacement of {@code node}, which may itself be overfull or underfull. */
  private long rebalanceChildren(long node, Position position) {
    if (TreeNode.isLeaf(node)) {
      return node;
    }
    int entry = TreeSearch.findChildEntry(node, position);
    long child = rebalanceChildren(TreeNode.getChild(node, entry), position);
    if (TreeNode.isOverfull(child)) {
      return replaceChildren(node, entry, entry + 1, child);
    }
    return TreeNode.isUnderfull(child)
        ? mergeWithSibling(node, entry, child)
        : nodes.replaceChild(node, entry, child, 0);
  }

  private long adjustHeight(long root) {
    int height = TreeNode.getHeight(root);
    if (TreeNode.isOverfull(root)) {
      Split split = splitNode(root);
      builder.appendChild(new byte[0], split.left).appendChild(split.separator, split.right);
      return buildNode(height + 1);
    }
    if (height > 0 && TreeNode.getEntryCount(root) == 1) {
      long onlyChild = TreeNode.getChild(root, 0);
      nodes.discardNode(root);
      return onlyChild;
    }
    return root;
  }

  private long mergeWithSibling(long branch, int entry, long child) {
    long left = entry == 0 ? child : TreeNode.getChild(branch, entry - 1);
    long right = entry == 0 ? TreeNode.getChild(branch, 1) : child;
    builder.appendItemsFrom(left, 0).appendItemsFrom(right, 0);
    nodes.discardNode(right);
    int leftEntry = Math.max(0, entry - 1);
    return replaceChildren(branch, leftEntry, leftEntry + 2, buildReplacement(left));
  }

  /** Replaces a range of children by {@code child}, or by its halves if it is overfull. */
  private long replaceChildren(long branch, int fromEntry, int toEntry, long child) {
    byte[] lowerBound = TreeNode.copyKey(branch, fromEntry);
    if (TreeNode.isOverfull(child)) {
      Split split = splitNode(child);
      builder.appendItems(branch, 0, fromEntry).appendChild(lowerBound, split.left);
      builder.appendChild(split.separator, split.right);
    } else {
      builder.appendItems(branch, 0, fromEntry).appendChild(lowerBound, child);
    }
    builder.appendItemsFrom(branch, toEntry);
    return buildReplacement(branch);
  }

  private Split splitNode(long node) {
    int height = TreeNode.getHeight(node);
    int middle = NodeBuilder.getItemCount(node) / 2;
    builder.appendItems(node, 0, middle);
    long left = buildNode(height);
    builder.appendItemsFrom(node, middle);
    long right = buildReplacement(node);
    byte[] separator =
        height == 0 ? TreeSearch.computeSeparator(left, right, rowIds) : TreeNode.copyKey(right, 0);
    return new Split(left, separator, right);
  }

  private long buildReplacement(long oldNode) {
    int height = TreeNode.getHeight(oldNode);
    nodes.discardNode(oldNode);
    return buildNode(height);
  }

  private long buildNode(int height) {
    return builder.buildNode(height, nodes.getUnpublishedEpoch());
  }
}
