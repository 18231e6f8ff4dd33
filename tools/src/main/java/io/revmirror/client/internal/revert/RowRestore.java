package io.revmirror.client.internal.revert;

import io.revmirror.client.Transaction;
import io.revmirror.client.history.model.PendingRow;
import io.revmirror.client.internal.transaction.RangeDeletions;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The guarded write that restores one row. A null value stands for an absent row. */
final class RowRestore {
  /** Stands for the per-row work of the store, so that commits of tiny rows stay short too. */
  private static final int MIN_ROW_BYTES = 256;

  final RevertedRow row;
  final long expectedRevision;
  final byte @Nullable [] expectedValue;
  final byte @Nullable [] targetValue;

  RowRestore(RevertedRow row) {
    this.row = row;
    expectedRevision = row.revision;
    expectedValue = row.currentValue;
    targetValue = row.targetValue;
  }

  /** The leader parses both values to derive the index changes. */
  int estimateBytes() {
    int valueBytes =
        Math.max(
            expectedValue == null ? 0 : expectedValue.length,
            targetValue == null ? 0 : targetValue.length);
    return Math.max(MIN_ROW_BYTES, row.key.length + valueBytes);
  }

  PendingRow describeRow(List<EntryFinder> finders) {
    return new PendingRow(
        row.key.clone(),
        expectedRevision,
        Optional.ofNullable(expectedValue).map(byte[]::clone),
        Optional.ofNullable(targetValue).map(byte[]::clone),
        finders.stream().flatMap(finder -> finder.findJoinedEntries(this)).toList());
  }

  void addTo(Transaction transaction) {
    if (expectedValue == null) {
      transaction.requireAbsent(row.key);
      ((RangeDeletions) transaction).validateRangeDeletions();
    } else {
      transaction.requireModRevision(row.key, row.modRevision);
    }
    if (targetValue == null) {
      transaction.delete(row.key);
    } else {
      transaction.put(row.key, targetValue);
    }
  }
}
