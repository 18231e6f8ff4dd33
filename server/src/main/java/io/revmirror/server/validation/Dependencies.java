package io.revmirror.server.validation;

import io.revmirror.engine.RowReader;
import io.revmirror.engine.RowVisitor;
import io.revmirror.engine.batch.LeaseChange;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.protocol.commit.ReadRange;
import io.revmirror.server.index.IndexEntryChange;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The rows, leases and index ranges that one {@link Evaluation} has read. A write reads its row
 * first.
 */
final class Dependencies {
  private final Set<HashedKey> keys = new HashSet<>();
  private final Set<Long> leaseIds = new HashSet<>();
  private final List<ReadRange> unsortedRanges = new ArrayList<>();
  private SortedReads ranges = SortedReads.of(List.of(), List.of());

  void addRange(int space, KeyRange range) {
    unsortedRanges.add(new ReadRange(space, range));
  }

  void addLease(long leaseId) {
    leaseIds.add(leaseId);
  }

  /** Must follow the last read and precede {@link #isChangedBy}. */
  void sortRanges() {
    ranges = SortedReads.of(unsortedRanges, List.of());
  }

  /** Every evaluation also depends on the catalog. */
  boolean isChangedBy(ChangeSet commit) {
    for (RowChange change : commit.rowChanges()) {
      if (keys.contains(new HashedKey(change.key()))
          || ranges.containsPosition(Keys.ROW_SPACE, change.key())) {
        return true;
      }
    }
    for (IndexEntryChange change : commit.entryChanges()) {
      if (ranges.containsPosition(change.index().id(), change.buildPosition())) {
        return true;
      }
    }
    for (LeaseChange change : commit.leaseChanges()) {
      if (leaseIds.contains(change.getLeaseId())) {
        return true;
      }
    }
    return !commit.catalogChange().isEmpty();
  }

  /** Returns a reader of {@code rows} that adds whatever it reads. */
  RowReader recordReads(RowReader rows) {
    return new RowReader() {
      @Override
      public long getRevision() {
        return rows.getRevision();
      }

      @Override
      public @Nullable StoredRow getRow(byte[] key) {
        keys.add(new HashedKey(key));
        return rows.getRow(key);
      }

      @Override
      public void scanRows(KeyRange range, boolean reverse, long limit, RowVisitor visitor) {
        RecordedScan scan = new RecordedScan(limit, visitor);
        try {
          rows.scanRows(range, reverse, limit, scan);
        } finally {
          addRange(
              Keys.ROW_SPACE,
              scan.stopKey == null ? range : range.getConsumedRange(scan.stopKey, reverse));
        }
      }

      @Override
      public long countRows(KeyRange range) {
        addRange(Keys.ROW_SPACE, range);
        return rows.countRows(range);
      }
    };
  }

  /** Notes the key at which a scan stopped, because it does not depend on the rows beyond. */
  private static final class RecordedScan implements RowVisitor {
    private final RowVisitor visitor;
    private long remainingRowCount;
    private byte @Nullable [] stopKey;

    RecordedScan(long limit, RowVisitor visitor) {
      this.remainingRowCount = limit;
      this.visitor = visitor;
    }

    @Override
    public boolean visitRow(StoredRow row) {
      stopKey = row.key();
      if (visitor.visitRow(row) && --remainingRowCount > 0) {
        stopKey = null;
      }
      return stopKey == null;
    }
  }
}
