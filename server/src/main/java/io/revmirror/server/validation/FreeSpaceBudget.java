package io.revmirror.server.validation;

import java.util.ArrayList;
import java.util.List;

/**
 * Keeps the log within the free space of an almost full disk, since a failed append stops a node.
 *
 * <p>A commit must fit, and must leave a reserve that grows with its own size and with what its key
 * prefix has logged. A bulk job therefore stops before smaller commits do, and any one prefix
 * before the others, so that a permission can still be revoked.
 *
 * <p>A commit is admitted on an estimate, which assumes a log entry of its own. The size of its
 * batch then replaces the estimate, because no report would ever cancel the excess.
 */
final class FreeSpaceBudget {
  /** No commit takes this, which is for sessions, refusals, elections and the file system. */
  static final long MIN_FREE_BYTES = 256 << 10;

  private static final long MAX_RESERVE_BYTES = 4 << 20;
  private static final int RESERVE_BYTES_PER_COMMIT_BYTE = 7;
  private static final int PREFIX_BYTES_PER_RESERVE_BYTE = 8;

  /** The headers of a log entry that is synced alone. */
  private static final int LOG_ENTRY_OVERHEAD_BYTES = 32;

  private record Estimate(byte[] key, long logBytes) {}

  /** Of the commits that were admitted since the last proposal. */
  private final List<Estimate> openEstimates = new ArrayList<>();

  private final PrefixUsage prefixUsage = new PrefixUsage();
  private long reportedFreeBytes = Long.MAX_VALUE;

  /** What proposed batches have logged that {@code reportedFreeBytes} does not show yet. */
  private long unreportedBytes;

  /** The sum of {@code openEstimates}. */
  private long estimatedBytes;

  /** Takes {@link WriteRestriction#freeDiskBytes}, which may be outdated. */
  void recordReport(long freeBytes) {
    if (freeBytes == Long.MAX_VALUE) {
      prefixUsage.clear();
      unreportedBytes = 0;
      clearEstimates();
    } else if (freeBytes < reportedFreeBytes) {
      unreportedBytes = Math.max(0, unreportedBytes - (reportedFreeBytes - freeBytes));
    }
    reportedFreeBytes = freeBytes;
  }

  /** Returns whether a commit at {@code key} may log {@code logBytes}. */
  boolean canLog(byte[] key, long logBytes) {
    long reserveBytes =
        RESERVE_BYTES_PER_COMMIT_BYTE * logBytes
            + prefixUsage.getBytes(key) / PREFIX_BYTES_PER_RESERVE_BYTE;
    return reportedFreeBytes - unreportedBytes - estimatedBytes - logBytes
        >= MIN_FREE_BYTES + Math.min(reserveBytes, MAX_RESERVE_BYTES);
  }

  void recordCommit(byte[] key, long logBytes) {
    prefixUsage.addBytes(key, logBytes);
    openEstimates.add(new Estimate(key, logBytes));
    estimatedBytes += logBytes;
  }

  /** Divides the size of the proposed batch among the prefixes of its commits. */
  void recordProposal(int batchBytes) {
    if (reportedFreeBytes == Long.MAX_VALUE) {
      return;
    }
    long entryBytes = (long) LOG_ENTRY_OVERHEAD_BYTES + batchBytes;
    for (Estimate estimate : openEstimates) {
      long shareBytes = estimate.logBytes() * entryBytes / estimatedBytes;
      prefixUsage.addBytes(estimate.key(), Math.min(0, shareBytes - estimate.logBytes()));
    }
    unreportedBytes += entryBytes;
    clearEstimates();
  }

  private void clearEstimates() {
    openEstimates.clear();
    estimatedBytes = 0;
  }
}
