package io.revmirror.etcd.kv;

import io.revmirror.engine.RowReader;
import io.revmirror.engine.model.KeyRange;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Remembers how many rows remain after recent pages. Every page reports that number, and counting
 * at an old revision scans the range, so paging would otherwise take quadratic time. Thread-safe.
 */
final class PageCounts {
  private static final int MAX_ENTRY_COUNT = 1024;

  private record VersionedRange(long revision, KeyRange range) {
    VersionedRange {
      range = range.truncateBounds();
    }
  }

  private final LinkedHashMap<VersionedRange, Long> rowCounts = new LinkedHashMap<>();

  long countRows(RowReader rows, KeyRange range) {
    Long rowCount = findCount(new VersionedRange(rows.getRevision(), range));
    return rowCount != null ? rowCount : rows.countRows(range);
  }

  synchronized void recordCount(long revision, KeyRange range, long rowCount) {
    rowCounts.put(new VersionedRange(revision, range), rowCount);
    if (rowCounts.size() > MAX_ENTRY_COUNT) {
      rowCounts.pollFirstEntry();
    }
  }

  private synchronized @Nullable Long findCount(VersionedRange range) {
    return rowCounts.get(range);
  }
}
