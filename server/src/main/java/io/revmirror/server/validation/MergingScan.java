package io.revmirror.server.validation;

import io.revmirror.engine.RowReader;
import io.revmirror.engine.RowVisitor;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.StoredRow;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Interleaves writes with the base rows, which arrive in the same order. */
final class MergingScan {
  private final Iterator<? extends KeyedWrite> writes;
  private final Comparator<? super byte[]> order;
  private final boolean reverse;
  private final RowVisitor visitor;
  private @Nullable KeyedWrite nextWrite;
  private long remainingRowCount;

  /** Prepares a scan of at most {@code limit} rows. {@code writes} must be in scan order. */
  MergingScan(
      Iterator<? extends KeyedWrite> writes, boolean reverse, long limit, RowVisitor visitor) {
    this.writes = writes;
    this.reverse = reverse;
    this.order = reverse ? Keys.ORDER.reversed() : Keys.ORDER;
    this.visitor = visitor;
    this.remainingRowCount = limit;
    this.nextWrite = this.writes.hasNext() ? this.writes.next() : null;
  }

  /** Counts the rows of {@code range} after {@code writes}, which must all be within it. */
  static long countRows(RowReader base, KeyRange range, Iterator<? extends KeyedWrite> writes) {
    long rowCount = base.countRows(range);
    while (writes.hasNext()) {
      KeyedWrite write = writes.next();
      rowCount += (write.row() != null ? 1 : 0) - (base.getRow(write.key()) != null ? 1 : 0);
    }
    return rowCount;
  }

  void scanRows(RowReader base, KeyRange range, int maxWriteCount) {
    // Each write hides at most one base row.
    long baseLimit = Math.min(remainingRowCount, Long.MAX_VALUE - maxWriteCount) + maxWriteCount;
    base.scanRows(range, reverse, baseLimit, this::visitBaseRow);
    visitRemainingWrites();
  }

  private boolean visitBaseRow(StoredRow row) {
    boolean isReplaced = false;
    while (remainingRowCount > 0
        && nextWrite != null
        && order.compare(nextWrite.key(), row.key()) <= 0) {
      isReplaced = Arrays.equals(nextWrite.key(), row.key());
      visitWrite(nextWrite);
    }
    emitRow(isReplaced ? null : row);
    return remainingRowCount > 0;
  }

  private void visitRemainingWrites() {
    while (remainingRowCount > 0 && nextWrite != null) {
      visitWrite(nextWrite);
    }
  }

  private void visitWrite(KeyedWrite write) {
    emitRow(write.row());
    nextWrite = writes.hasNext() ? writes.next() : null;
  }

  private void emitRow(@Nullable StoredRow row) {
    if (row != null && remainingRowCount > 0) {
      remainingRowCount = visitor.visitRow(row) ? remainingRowCount - 1 : 0;
    }
  }
}
