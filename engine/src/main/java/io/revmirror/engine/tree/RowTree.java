package io.revmirror.engine.tree;

import java.util.ArrayList;
import java.util.List;

/**
 * The writer's handle on a tree of rows by key. Insertions with ascending keys are buffered, so
 * that a load in key order copies a leaf once for many rows.
 */
public final class RowTree {
  /** Small enough that a full leaf with this many more rows still splits into two. */
  private static final int MAX_BUFFERED_ROWS = 64;

  private static final int MIN_ROWS_PER_EDIT = 4;

  private final TreeEditor editor;
  private final List<EditPath> bufferedPaths = new ArrayList<>();
  private final int[] bufferedRowIds = new int[MAX_BUFFERED_ROWS];
  private final Tree tree;

  /** Whether the last insertions were adjacent, and so made in one edit. */
  private boolean isLoadingInOrder;

  public RowTree(TreeEditor editor, long root) {
    this.editor = editor;
    this.tree = new Tree(root);
  }

  /** Inserts an absent row. The buffer of {@code path} must not change until {@link #getRoot}. */
  public void insertRow(EditPath path, int rowId) {
    if (bufferedPaths.size() == MAX_BUFFERED_ROWS
        || (!bufferedPaths.isEmpty() && !path.position.isAbove(bufferedPaths.getLast().position))) {
      flushInsertions();
    }
    bufferedRowIds[bufferedPaths.size()] = rowId;
    bufferedPaths.add(path);
  }

  /** Removes a row if it is present. */
  public void removeRow(EditPath path, int rowId) {
    acceptEdit(editor.removeMember(getRoot(), path, rowId));
  }

  /** Omits the insertions of a load in key order, whose leaf is cached already. */
  public void addPathTo(TreePrefetcher prefetcher, EditPath path, boolean insertsRow) {
    if (!insertsRow || !isLoadingInOrder) {
      prefetcher.addPath(tree.root, path, insertsRow);
    }
  }

  /** Returns the root, after making the buffered insertions. */
  public long getRoot() {
    flushInsertions();
    return tree.root;
  }

  public Tree getTree() {
    return tree;
  }

  private void flushInsertions() {
    int rowCount = bufferedPaths.size();
    if (rowCount == 0) {
      return;
    }
    isLoadingInOrder =
        rowCount >= MIN_ROWS_PER_EDIT
            && acceptEdit(
                editor.tryInsertAdjacentRows(
                    tree.root,
                    bufferedPaths.getFirst(),
                    bufferedPaths.getLast(),
                    bufferedRowIds,
                    rowCount));
    for (int index = 0; index < rowCount && !isLoadingInOrder; index++) {
      acceptEdit(
          editor.insertMember(tree.root, bufferedPaths.get(index), 0, bufferedRowIds[index]));
    }
    bufferedPaths.clear();
  }

  private boolean acceptEdit(long newRoot) {
    boolean isChanged = newRoot != TreeEditor.UNCHANGED;
    tree.root = isChanged ? newRoot : tree.root;
    return isChanged;
  }
}
