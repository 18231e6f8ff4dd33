package io.revmirror.server.validation;

import io.revmirror.engine.batch.ChangeBatchBuilder;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.protocol.commit.Write;
import org.jspecify.annotations.Nullable;

/**
 * The net effect of one commit on one key.
 *
 * @param row the new row, or null for a delete
 * @param growthBytes the change in the length of the key and value, where it has been computed
 * @param absentRange that of a {@link Write.DeleteAbsentKeys}, which is a delete of the empty key
 */
public record RowChange(
    byte[] key, @Nullable StoredRow row, int growthBytes, @Nullable KeyRange absentRange)
    implements KeyedWrite {
  RowChange(byte[] key, @Nullable StoredRow row, int growthBytes) {
    this(key, row, growthBytes, null);
  }

  RowChange(byte[] key, @Nullable StoredRow row) {
    this(key, row, 0);
  }

  /** Returns the change from this row to {@code newRow}. */
  RowChange replaceRow(@Nullable StoredRow newRow) {
    return new RowChange(key, newRow, getDataBytes(newRow) - getDataBytes(row));
  }

  /** Returns whether this is a delete of a key that had a row. */
  boolean deletesRow() {
    return row == null && growthBytes < 0;
  }

  void writeTo(ChangeBatchBuilder builder) {
    if (row != null) {
      builder.putRow(row.key(), row.value(), row.createRevision(), row.version());
    } else if (deletesRow()) {
      builder.deleteRow(key);
    } else if (absentRange != null) {
      builder.deleteAbsentRange(absentRange);
    } else {
      builder.deleteAbsentKey(key);
    }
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
