package io.revmirror.engine.store;

import io.revmirror.engine.RowReader;
import io.revmirror.engine.RowVisitor;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.engine.tree.TreeCursor;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a revision within a view's row history. Each of them is, at the view's own revision,
 * in either the tree of present rows or the tree of deleted rows, so a scan merges the two.
 */
record HistoricalRows(AbstractView view, EngineState state, long revision) implements RowReader {
  @Override
  public long getRevision() {
    return revision;
  }

  @Override
  public @Nullable StoredRow getRow(byte[] key) {
    return view.getRowAt(state, key, revision);
  }

  @Override
  public void scanRows(KeyRange range, boolean reverse, long limit, RowVisitor visitor) {
    RowScanner presentRows = openScanner(state.rowRoot(), range, reverse);
    RowScanner deletedRows = openScanner(state.deletedRowRoot(), range, reverse);
    StoredRow present = presentRows.nextRow();
    StoredRow deleted = deletedRows.nextRow();
    for (long count = 0; count < limit; count++) {
      boolean isPresentNext =
          deleted == null
              || (present != null
                  && (Keys.ORDER.compare(present.key(), deleted.key()) > 0) == reverse);
      StoredRow row = isPresentNext ? present : deleted;
      if (row == null || !visitor.visitRow(row)) {
        return;
      }
      if (isPresentNext) {
        present = presentRows.nextRow();
      } else {
        deleted = deletedRows.nextRow();
      }
    }
  }

  /** Below the view's own revision, this takes time linear in the size of {@code range}. */
  @Override
  public long countRows(KeyRange range) {
    if (revision == state.revision()) {
      return view.openCursor(state, state.rowRoot(), range, false).getRemainingCount();
    }
    return countVisibleRows(state.rowRoot(), range)
        + countVisibleRows(state.deletedRowRoot(), range);
  }

  private long countVisibleRows(long root, KeyRange range) {
    RowScanner scanner = openScanner(root, range, false);
    long rowCount = 0;
    while (scanner.skipRow()) {
      rowCount++;
    }
    return rowCount;
  }

  private RowScanner openScanner(long root, KeyRange range, boolean reverse) {
    TreeCursor cursor = view.openCursor(state, root, range, reverse);
    return new RowScanner(view, state, cursor, revision, Long.MAX_VALUE);
  }
}
