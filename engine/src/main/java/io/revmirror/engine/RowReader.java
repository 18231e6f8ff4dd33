package io.revmirror.engine;

import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.StoredRow;
import org.jspecify.annotations.Nullable;

/** The rows of one revision. Results are heap copies. */
public interface RowReader {
  long getRevision();

  /** Returns the row, which shares the array {@code key}, or null if it is absent. */
  @Nullable StoredRow getRow(byte[] key);

  /**
   * Visits at most {@code limit} rows of {@code range} in key order. An exact {@code limit} lets
   * the scan overlap the cache misses of those rows and of no others.
   */
  void scanRows(KeyRange range, boolean reverse, long limit, RowVisitor visitor);

  default void scanRows(KeyRange range, boolean reverse, RowVisitor visitor) {
    scanRows(range, reverse, Long.MAX_VALUE, visitor);
  }

  long countRows(KeyRange range);
}
