package io.revmirror.server.quota;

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

  private QuotaRules() {}

  /**
   * Returns the strictest restriction that a quota requires.
   *
   * @param memoryUsedBytes the leader's use, which every voter reaches once it has caught up
   * @param reports the last report of each voter, also of one that is down
   */
  static WriteRestriction selectRestriction(
      long memoryUsedBytes,
      SortedMap<Integer, QuotaStatus> reports,
      Membership membership,
      IntPredicate isConnected) {
    boolean hasHeadroom =
        reports.entrySet().stream()
            .allMatch(
                report ->
                    hasHeadroom(
                        memoryUsedBytes, report.getValue(), isConnected.test(report.getKey())));
    String diskCause = findDiskCause(reports, membership, isConnected);
    if (diskCause != null) {
      boolean hasLowSpace = reports.values().stream().anyMatch(QuotaStatus::diskSpaceLow);
      // Every commit grows the log, so only those that shrink the next checkpoint are allowed.
      return new WriteRestriction(
          diskCause, -1, QuotaStatus.ANY_ROW_BYTES, hasHeadroom && !hasLowSpace);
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
    for (Map.Entry<Integer, QuotaStatus> report : reports.entrySet()) {
      long quotaBytes = report.getValue().memoryQuotaBytes();
      if (memoryUsedBytes >= quotaBytes) {
        return new WriteRestriction(
            describeQuota("memory", report.getKey(), memoryUsedBytes, quotaBytes),
            0,
            maxRowBytes,
            hasHeadroom);
      }
    }
    return new WriteRestriction(cause, Long.MAX_VALUE, maxRowBytes, true);
  }

  private static boolean hasHeadroom(
      long memoryUsedBytes, QuotaStatus status, boolean isConnected) {
    return memoryUsedBytes < addHeadroom(status.memoryQuotaBytes())
        && (!isConnected || status.diskUsedBytes() < addHeadroom(status.diskQuotaBytes()));
  }

  private static long addHeadroom(long quotaBytes) {
    return quotaBytes + Math.clamp(MIN_HEADROOM_BYTES, quotaBytes / 32, quotaBytes / 2);
  }

  /**
   * One file system that other programs fill is the failure of one node, which must not stop the
   * cluster. A second would leave no tolerance for a further failure.
   */
  private static @Nullable String findDiskCause(
      SortedMap<Integer, QuotaStatus> reports, Membership membership, IntPredicate isConnected) {
    List<Integer> lowSpaceIds = new ArrayList<>();
    for (Map.Entry<Integer, QuotaStatus> report : reports.entrySet()) {
      QuotaStatus status = report.getValue();
      // A node that is down cannot report that deletes have made room.
      if (status.diskUsedBytes() >= status.diskQuotaBytes() && isConnected.test(report.getKey())) {
        return describeQuota(
            "disk", report.getKey(), status.diskUsedBytes(), status.diskQuotaBytes());
      }
      if (status.diskSpaceLow()) {
        lowSpaceIds.add(report.getKey());
      }
    }
    boolean isTolerable =
        lowSpaceIds.isEmpty()
            || (lowSpaceIds.size() == 1
                && membership.hasMajority(id -> isConnected.test(id) && !lowSpaceIds.contains(id)));
    return isTolerable
        ? null
        : "the file systems of nodes " + lowSpaceIds + " are almost full; free space on them";
  }

  private static String describeQuota(
      String resource, int nodeId, long usedBytes, long quotaBytes) {
    return "the store uses %d MiB of %s, and the quota of node %d is %d MiB; delete rows or indexes, or raise the quota"
        .formatted(usedBytes >> 20, resource, nodeId, quotaBytes >> 20);
  }
}
