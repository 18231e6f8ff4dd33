package io.revmirror.engine.tree;

import io.revmirror.engine.row.RowIdTable;

/** A queued insertion or removal, and what a {@link LockstepSearch} found for it. Reusable. */
final class TreeEdit {
  /** The route holds one entry for each of up to {@link TreeNode#MAX_HEIGHT} levels. */
  private static final int ROUTE_ENTRY_BITS = Integer.numberOfTrailingZeros(Branch.MAX_CHILD_COUNT);

  final Position position = Position.of(new byte[64]);
  final RunSearch runSearch;
  int tree;
  int indexKeyLength;
  int rowId;
  boolean isInsertion;
  int changeIndex;

  /** The node that the search has reached, and its height. */
  long node;

  int height;

  /** Those of {@link #node}, if it is a branch. */
  long separators;

  /** The result of {@link TreeSearch#findRun} in the leaf. */
  int run;

  private long route;

  TreeEdit(RowIdTable rowIds) {
    runSearch = new RunSearch(position, rowIds);
  }

  void beginAt(long root) {
    node = root;
    height = TreeNode.getHeight(root);
    separators = height > 0 ? Branch.getSeparators(root) : 0;
    route = 0;
  }

  void descendTo(int entry) {
    separators = height > 1 ? Branch.getChildSeparators(node, entry) : 0;
    node = Branch.getChild(node, entry);
    height--;
    route = (route << ROUTE_ENTRY_BITS) | entry;
  }

  /** Returns the entry that the finished search followed in its branch of {@code branchHeight}. */
  int getRouteEntry(int branchHeight) {
    return (int) (route >>> ((branchHeight - 1) * ROUTE_ENTRY_BITS)) & (Branch.MAX_CHILD_COUNT - 1);
  }

  /** Finds the run in {@code leaf}, and returns whether {@link #runSearch} has begun. */
  boolean beginLeafSearch(long leaf) {
    run =
        indexKeyLength == 0 && Leaf.hasOnlyEmptyKey(leaf) ? 0 : TreeSearch.findRun(leaf, position);
    if (!isInsertion || run < 0) {
      return false;
    }
    runSearch.beginSearch(leaf, run);
    return true;
  }
}
