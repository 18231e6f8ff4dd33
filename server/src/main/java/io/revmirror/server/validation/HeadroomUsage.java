package io.revmirror.server.validation;

/**
 * What commits have added above a quota under this leader.
 *
 * <p>An application's commits can have the shape of a revocation. A key prefix may take only as
 * much of a limit as still remains, which is half at first, so that it leaves room for others.
 */
final class HeadroomUsage {
  /** They free nothing, and each adds at most 8 KiB to a log that may have no room to shrink. */
  private static final int MAX_ABSENT_DELETE_COUNT = 1024;

  /** What all commits together may add to the log while one checkpoint is overdue. */
  private static final int MAX_OVERDUE_LOG_BYTES = 2 << 20;

  /** What revocations may add to the log beyond that, and beyond the headroom. */
  private static final int RESERVE_BYTES = 2 << 20;

  /** The most that one commit may take of either, which excludes those of a bulk job. */
  private static final int MAX_COMMIT_BYTES = 64 << 10;

  private final PrefixUsage newRowUsage = new PrefixUsage();
  private final PrefixUsage overdueLogUsage = new PrefixUsage();
  private final PrefixUsage reserveUsage = new PrefixUsage();
  private int absentDeleteCount;

  /** Counts a commit while a checkpoint is overdue, and returns true unless it exceeds a limit. */
  boolean tryAddLogBytes(byte[] key, long logBytes) {
    return logBytes <= MAX_COMMIT_BYTES
        && overdueLogUsage.tryAddBytes(key, logBytes, MAX_OVERDUE_LOG_BYTES);
  }

  void clearLogBytes() {
    overdueLogUsage.clear();
  }

  /** Counts a commit against the reserve, and returns true unless it exceeds a limit. */
  boolean tryUseReserve(byte[] key, long logBytes) {
    return logBytes <= MAX_COMMIT_BYTES && reserveUsage.tryAddBytes(key, logBytes, RESERVE_BYTES);
  }

  /** Counts deletes that find no row and no headroom, and returns true unless they are too many. */
  boolean tryAddAbsentDeletes(int count) {
    if (count > MAX_ABSENT_DELETE_COUNT - absentDeleteCount) {
      return false;
    }
    absentDeleteCount += count;
    return true;
  }

  /** Renews the limits that apply without headroom. */
  void clearReserve() {
    reserveUsage.clear();
    absentDeleteCount = 0;
  }

  /** Counts a new row and returns true, unless the prefix of {@code key} has taken its share. */
  boolean tryAddRow(byte[] key, long growthBytes, long headroomBytes) {
    if (newRowUsage.getBytes(key) >= headroomBytes) {
      return false;
    }
    newRowUsage.addBytes(key, growthBytes);
    return true;
  }

  void clear() {
    newRowUsage.clear();
    clearReserve();
  }
}
