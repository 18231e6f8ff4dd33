package io.revmirror.server.quota;

import static java.util.Objects.requireNonNullElse;

import io.revmirror.protocol.cluster.QuotaDetails;
import io.revmirror.protocol.cluster.QuotaStatus;
import io.revmirror.raft.model.Membership;
import io.revmirror.server.validation.WriteRestriction;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Decides from the reports of the voters which writes the leader refuses. */
final class QuotaRules {
  /** A bulk job overshoots a quota by the commits in flight, which must not use up the headroom. */
  private static final long MIN_HEADROOM_BYTES = 8 << 20;

  /** At this multiple of {@link Quotas#availableDiskBytes}, a node uses 80% of its space. */
  private static final int ALMOST_FULL_QUOTA_RATIO = 2;

  private QuotaRules() {}

  /**
   * Returns the strictest restriction that a quota requires.
   *
   * @param memoryUsedBytes the leader's use, which every voter reaches once it has caught up
   * @param reports the last report of each voter, also of one that is down
   * @param memoryQuotas the last known quota of each voter, also of one without a report
   * @param detailsByNode the last details of each node that knows a limit
   */
  static WriteRestriction selectRestriction(
      long memoryUsedBytes,
      SortedMap<Integer, QuotaStatus> reports,
      SortedMap<Integer, Long> memoryQuotas,
      Map<Integer, QuotaDetails> detailsByNode,
      Membership membership,
      IntPredicate isConnected) {
    long headroomBytes = Long.MAX_VALUE;
    for (long quotaBytes : memoryQuotas.values()) {
      headroomBytes = Math.min(headroomBytes, addHeadroom(quotaBytes) - memoryUsedBytes);
    }
    boolean hasMemoryHeadroom = headroomBytes > 0;
    List<Integer> lowSpaceIds = new ArrayList<>();
    for (Map.Entry<Integer, QuotaStatus> report : reports.entrySet()) {
      if (report.getValue().diskSpaceLow()) {
        lowSpaceIds.add(report.getKey());
      }
    }
    boolean isSpaceLow = !isTolerable(lowSpaceIds, membership, isConnected);
    String diskCause = null;
    boolean isCheckpointOverdue = false;
    long freeDiskBytes = Long.MAX_VALUE;
    for (Map.Entry<Integer, QuotaStatus> report : reports.reversed().entrySet()) {
      // A node that is down cannot report that deletes have made room.
      if (isConnected.test(report.getKey())) {
        QuotaStatus status = report.getValue();
        QuotaDetails details = detailsByNode.get(report.getKey());
        long limitBytes = status.diskQuotaBytes();
        if (status.diskUsedBytes() >= limitBytes) {
          diskCause = describeQuota("disk", report.getKey(), status.diskUsedBytes(), limitBytes);
        }
        if (isSpaceLow && status.diskSpaceLow()) {
          limitBytes = Math.min(limitBytes, getAvailableBytes(details));
        }
        headroomBytes = Math.min(headroomBytes, addHeadroom(limitBytes) - status.diskUsedBytes());
        if (details != null && status.diskUsedBytes() >= limitBytes) {
          isCheckpointOverdue |= details.isCheckpointOverdue();
          freeDiskBytes = Math.min(freeDiskBytes, findLogSpaceIfAlmostFull(status, details));
        }
      }
    }
    if (diskCause == null && isSpaceLow) {
      diskCause =
          "the file systems of nodes " + lowSpaceIds + " are almost full; free space on them";
    }
    if (diskCause != null) {
      // Every commit grows the log, so only those that shrink the next checkpoint are allowed.
      return new WriteRestriction(
          diskCause,
          -1,
          QuotaStatus.ANY_ROW_BYTES,
          headroomBytes,
          isCheckpointOverdue,
          hasMemoryHeadroom,
          freeDiskBytes);
    }
    String cause = "";
    int maxRowBytes = QuotaStatus.ANY_ROW_BYTES;
    for (Map.Entry<Integer, QuotaStatus> report : reports.entrySet()) {
      if (report.getValue().maxRowBytes() < maxRowBytes && isConnected.test(report.getKey())) {
        maxRowBytes = report.getValue().maxRowBytes();
        cause =
            "the free memory of node %d is fragmented, and holds no row above %d bytes; delete more rows, or restart that node"
                .formatted(report.getKey(), maxRowBytes);
      }
    }
    for (Map.Entry<Integer, Long> quota : memoryQuotas.entrySet()) {
      if (memoryUsedBytes >= quota.getValue()) {
        return new WriteRestriction(
            describeQuota("memory", quota.getKey(), memoryUsedBytes, quota.getValue()),
            0,
            maxRowBytes,
            headroomBytes);
      }
    }
    return new WriteRestriction(cause, Long.MAX_VALUE, maxRowBytes, Long.MAX_VALUE);
  }

  /**
   * Returns the status that counts for a node that needs a snapshot. It writes no log, and {@code
   * catchUpBytes} will replace its files. Its {@code report} still counts if both together would
   * almost fill its disk, because more data could then keep the download from fitting.
   */
  static QuotaStatus predictStatusAfterDownload(
      QuotaStatus report, long availableDiskBytes, long catchUpBytes) {
    if (catchUpBytes >= report.diskUsedBytes()
        || report.diskUsedBytes() + catchUpBytes >= ALMOST_FULL_QUOTA_RATIO * availableDiskBytes) {
      return report;
    }
    return new QuotaStatus(
        report.memoryUsedBytes(),
        report.memoryQuotaBytes(),
        report.maxRowBytes(),
        catchUpBytes,
        report.diskQuotaBytes(),
        false);
  }

  /** Returns what remains of a node's space, of which {@code availableDiskBytes} is two fifths. */
  static long computeFreeBytes(long availableDiskBytes, long occupiedBytes) {
    return Math.max(0, availableDiskBytes * 5 / 2 - occupiedBytes);
  }

  static boolean isAlmostFull(QuotaStatus status, long availableDiskBytes) {
    return status.diskUsedBytes() >= ALMOST_FULL_QUOTA_RATIO * availableDiskBytes;
  }

  static long getAvailableBytes(@Nullable QuotaDetails details) {
    return details == null ? 0 : details.availableDiskBytes();
  }

  /** Returns the use at which the headroom above {@code quotaBytes} ends. */
  static long addHeadroom(long quotaBytes) {
    return quotaBytes + Math.clamp(MIN_HEADROOM_BYTES, quotaBytes / 32, quotaBytes / 2);
  }

  /**
   * One file system that other programs fill is the failure of one node, which must not stop the
   * cluster. A second would leave no tolerance for a further failure. Nodes that are down write
   * nothing, so a refusal would not protect them.
   */
  private static boolean isTolerable(
      List<Integer> lowSpaceIds, Membership membership, IntPredicate isConnected) {
    return lowSpaceIds.stream().noneMatch(isConnected::test)
        || (lowSpaceIds.size() == 1
            && membership.hasMajority(id -> isConnected.test(id) && !lowSpaceIds.contains(id)));
  }

  private static long findLogSpaceIfAlmostFull(QuotaStatus status, QuotaDetails details) {
    if (!isAlmostFull(status, details.availableDiskBytes())) {
      return Long.MAX_VALUE;
    }
    return requireNonNullElse(
        details.logSpaceBytes(),
        computeFreeBytes(details.availableDiskBytes(), status.diskUsedBytes()));
  }

  private static String describeQuota(
      String resource, int nodeId, long usedBytes, long quotaBytes) {
    return "the store uses %d MiB of %s, and the quota of node %d is %d MiB; delete rows or indexes, or raise the quota"
        .formatted(usedBytes >> 20, resource, nodeId, quotaBytes >> 20);
  }
}
