package io.revmirror.server.validation;

import io.revmirror.engine.RowVisitor;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.server.index.IndexEntryChange;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Visits the pending rows of one backfill step, and collects the entries that it adds. */
final class BackfillScan {
  /** The row and entry bytes after which a step of scale 1 ends. */
  private static final int STEP_BYTES = 64 << 10;

  private final List<IndexEntryChange> entryChanges = new ArrayList<>();
  private final int maxRowCount;
  private final int maxBytes;
  private long rowBytes;
  private long entryBytes;
  private int rowCount;
  private byte @Nullable [] nextCursor;

  BackfillScan(double scale) {
    maxRowCount = (int) Math.ceil(scale * BackfillStep.MAX_ROW_COUNT);
    maxBytes = (int) Math.ceil(scale * STEP_BYTES);
  }

  /**
   * Visits rows from the cursor of {@code index} until the step is full or {@code visitor} declines
   * one by returning false. Returns the key of the first row not processed, or null at the end.
   */
  byte @Nullable [] scanRows(PendingState pending, IndexDefinition index, RowVisitor visitor) {
    byte[] prefix = index.spec().keyPrefix();
    KeyRange remaining =
        new KeyRange(
            index.backfillCursor().length == 0 ? prefix : index.backfillCursor(),
            Keys.getPrefixEnd(prefix));
    pending.getRows().scanRows(remaining, false, maxRowCount + 1L, row -> visitRow(row, visitor));
    return nextCursor;
  }

  void addEntry(IndexEntryChange change) {
    entryChanges.add(change);
    entryBytes +=
        CommitBudget.CHANGE_OVERHEAD_BYTES + change.indexKey().length + change.key().length;
  }

  List<IndexEntryChange> getEntryChanges() {
    return entryChanges;
  }

  long getEntryBytes() {
    return entryBytes;
  }

  private boolean visitRow(StoredRow row, RowVisitor visitor) {
    boolean isFull = rowCount++ == maxRowCount || rowBytes + entryBytes >= maxBytes;
    if (isFull || !visitor.visitRow(row)) {
      nextCursor = row.key();
      return false;
    }
    rowBytes += row.key().length + row.value().length;
    return true;
  }
}
