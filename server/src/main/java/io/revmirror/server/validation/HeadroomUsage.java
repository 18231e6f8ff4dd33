package io.revmirror.server.validation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.HashMap;
import java.util.Map;

/**
 * The headroom that new rows have taken under this leader, by key prefix up to the first slash.
 *
 * <p>An application's inserts can have the shape of a revocation. A prefix may take only as much as
 * still remains, which is half at first, so that its inserts leave headroom for other prefixes.
 */
final class HeadroomUsage {
  /** Further prefixes are not limited, which bounds the map. */
  private static final int MAX_PREFIX_COUNT = 1024;

  /** They free nothing, and each adds at most 8 KiB to a log that may have no room to shrink. */
  private static final int MAX_ABSENT_DELETE_COUNT = 1024;

  /** What all commits together may add to the log while one checkpoint is overdue. */
  private static final int MAX_OVERDUE_LOG_BYTES = 1 << 20;

  /** The limit for one of them, so that the commits of a bulk job leave room for revocations. */
  private static final int MAX_OVERDUE_COMMIT_BYTES = 64 << 10;

  private final Map<String, Long> bytesByPrefix = new HashMap<>();
  private int absentDeleteCount;
  private long overdueLogBytes;

  /** Counts a commit while a checkpoint is overdue, and returns true unless it exceeds a limit. */
  boolean tryAddLogBytes(long logBytes) {
    if (logBytes > Math.min(MAX_OVERDUE_COMMIT_BYTES, MAX_OVERDUE_LOG_BYTES - overdueLogBytes)) {
      return false;
    }
    overdueLogBytes += logBytes;
    return true;
  }

  void clearLogBytes() {
    overdueLogBytes = 0;
  }

  /** Counts deletes that find no row and no headroom, and returns true unless they are too many. */
  boolean tryAddAbsentDeletes(int count) {
    if (count > MAX_ABSENT_DELETE_COUNT - absentDeleteCount) {
      return false;
    }
    absentDeleteCount += count;
    return true;
  }

  /** Counts a new row and returns true, unless the prefix of {@code key} has taken its share. */
  boolean tryAddRow(byte[] key, long growthBytes, long headroomBytes) {
    String text = new String(key, ISO_8859_1);
    String prefix = text.substring(0, text.indexOf('/') + 1);
    long usedBytes = bytesByPrefix.getOrDefault(prefix, 0L);
    if (usedBytes >= headroomBytes) {
      return false;
    }
    if (usedBytes > 0 || bytesByPrefix.size() < MAX_PREFIX_COUNT) {
      bytesByPrefix.put(prefix, usedBytes + growthBytes);
    }
    return true;
  }

  void clear() {
    bytesByPrefix.clear();
    absentDeleteCount = 0;
  }
}
