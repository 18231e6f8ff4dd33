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
  private final List<Position> bufferedKeys = new ArrayList<>();
  private final int[] bufferedRowIds = new int[MAX_BUFFERED_ROWS];
  private long root;

  public RowTree(TreeEditor editor, long root) {
    this.editor = editor;
    this.root = root;
  }

  /** Inserts an absent row. The buffer of {@code key} must not change until {@link #getRoot}. */
  public void insertRow(Position key, int rowId) {
    if (bufferedKeys.size() == MAX_BUFFERED_ROWS
        || (!bufferedKeys.isEmpty() && !key.isAbove(bufferedKeys.getLast()))) {
      flushInsertions();
    }
    bufferedRowIds[bufferedKeys.size()] = rowId;
    bufferedKeys.add(key);
  }

  /** Removes a row if it is present. */
  public void removeRow(Position key, int rowId) {
    acceptEdit(editor.removeMember(getRoot(), key, rowId));
  }

  /** Returns the root, after making the buffered insertions. */
  public long getRoot() {
    flushInsertions();
    return root;
  }

  private void flushInsertions() {
    int rowCount = bufferedKeys.size();
    boolean isInserted =
        rowCount >= MIN_ROWS_PER_EDIT
            && acceptEdit(
                editor.tryInsertAdjacentRows(
                    root,
                    bufferedKeys.getFirst(),
                    bufferedKeys.getLast(),
                    bufferedRowIds,
                    rowCount));
    for (int index = 0; index < rowCount && !isInserted; index++) {
      acceptEdit(editor.insertMember(root, bufferedKeys.get(index), 0, bufferedRowIds[index]));
    }
    bufferedKeys.clear();
  }

  private boolean acceptEdit(long newRoot) {
    boolean isChanged = newRoot != TreeEditor.UNCHANGED;
    root = isChanged ? newRoot : root;
    return isChanged;
  }
}
