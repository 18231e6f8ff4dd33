package io.revmirror.server.validation;

import io.revmirror.engine.model.StoredRow;
import org.jspecify.annotations.Nullable;

/**
 * The net effect of one commit on one key.
 *
 * @param row the new row, or null for a delete
 */
public record RowChange(byte[] key, @Nullable StoredRow row) implements KeyedWrite {
  /** Returns this change of a commit at {@code revision} as one at {@code newRevision}. */
  RowChange withRevision(long revision, long newRevision) {
    if (row == null) {
      return this;
    }
    long createRevision = row.createRevision() == revision ? newRevision : row.createRevision();
    return new RowChange(
        key, new StoredRow(row.key(), row.value(), createRevision, newRevision, row.version()));
  }
}
