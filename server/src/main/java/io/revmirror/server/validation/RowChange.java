package io.revmirror.server.validation;

import io.revmirror.engine.model.StoredRow;
import org.jspecify.annotations.Nullable;

/**
 * The net effect of one commit on one key.
 *
 * @param row the new row, or null for a delete
 * @param growthBytes the change in the length of the key and value, where it has been computed
 */
public record RowChange(byte[] key, @Nullable StoredRow row, int growthBytes)
    implements KeyedWrite {
  RowChange(byte[] key, @Nullable StoredRow row) {
    this(key, row, 0);
  }

  /** Returns the change from this row to {@code newRow}. */
  RowChange replaceRow(@Nullable StoredRow newRow) {
    return new RowChange(key, newRow, getDataBytes(newRow) - getDataBytes(row));
  }

  static int getDataBytes(@Nullable StoredRow row) {
    return row == null ? 0 : row.key().length + row.value().length;
  }

  /** Returns this change of a commit at {@code revision} as one at {@code newRevision}. */
  RowChange withRevision(long revision, long newRevision) {
    if (row == null) {
      return this;
    }
    long createRevision = row.createRevision() == revision ? newRevision : row.createRevision();
    return new RowChange(
        key,
        new StoredRow(row.key(), row.value(), createRevision, newRevision, row.version()),
        growthBytes);
  }
}
