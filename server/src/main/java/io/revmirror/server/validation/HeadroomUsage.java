package io.revmirror.server.validation;

/**
 * What commits have added above a quota under this leader.
 *
 * <p>An application's commits can have the shape of a revocation. A key prefix may take only as
 * much of a limit as still remains, which is half at first, so that it leaves room for others.
 */
final class HeadroomUsage {
  /** They free nothing, and each adds at most 8 KiB to a log that may have no room to shrink. */
  private static final int MAX_ABSENT_DELETE_COUNT = 2048;

  /** What all commits together may add to the log while one checkpoint is overdue. */
  private static final int MAX_OVERDUE_LOG_BYTES = 2 << 20;

  /** What revocations may add to the log beyond that, and beyond the headroom. */
  private static final int RESERVE_BYTES = 2 << 20;

  /** The most that one commit may take of either, which excludes those of a bulk job. */
  private static final int MAX_COMMIT_BYTES = 64 << 10;

  private final PrefixUsage newRowUsage = new PrefixUsage();
  private final PrefixUsage growthUsage = new PrefixUsage();
  private final PrefixUsage overdueLogUsage = new PrefixUsage();
  private final PrefixUsage reserveUsage = new PrefixUsage();

  /** It counts deletes instead of bytes. */
  private final PrefixUsage absentDeleteUsage = new PrefixUsage();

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
  boolean tryAddAbsentDeletes(byte[] key, int count) {
    return absentDeleteUsage.tryAddBytes(key, count, MAX_ABSENT_DELETE_COUNT);
  }

  /** Renews the limits that apply without headroom. */
  void clearReserve() {
    reserveUsage.clear();
    absentDeleteUsage.clear();
  }

  /** Counts a new row and returns true, unless the prefix of {@code key} has taken its share. */
  boolean tryAddRow(byte[] key, long growthBytes, long headroomBytes) {
    return tryAddToShare(newRowUsage, key, growthBytes, headroomBytes);
  }

  /** Like {@link #tryAddRow} for existing rows, which a prefix's inserts must not block. */
  boolean tryAddGrowth(byte[] key, long growthBytes, long headroomBytes) {
    return growthBytes <= 0 || tryAddToShare(growthUsage, key, growthBytes, headroomBytes);
  }

  private static boolean tryAddToShare(
      PrefixUsage usage, byte[] key, long growthBytes, long headroomBytes) {
    if (usage.getBytes(key) >= headroomBytes) {
      return false;
    }
    usage.addBytes(key, growthBytes);
    return true;
  }

  /** Returns freed bytes to the share of a prefix, so that rows may grow and shrink in turn. */
  void recordShrinkage(byte[] key, long freedBytes) {
    growthUsage.addBytes(key, -Math.min(freedBytes, growthUsage.getBytes(key)));
  }

  void clear() {
    newRowUsage.clear();
    growthUsage.clear();
    clearReserve();
  }
}
