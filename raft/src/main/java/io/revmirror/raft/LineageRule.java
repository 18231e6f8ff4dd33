package io.revmirror.raft;

import io.revmirror.raft.model.Membership;
import java.util.HashSet;
import java.util.Set;

/**
 * Decides whether peers' reports that this disk is superseded are to be believed.
 *
 * <p>A disk from a copy of the cluster reports that about every intact node. So a verified node
 * believes it only once the reporting peers are at least as many as the other voters. Until then,
 * the logs that name another incarnation of it disregard its votes anyway. A recovering node
 * believes one report, because nothing else tells a rebooted former host from a current one.
 */
final class LineageRule {
  private final Set<Integer> reportingIds = new HashSet<>();

  /** Records whether the latest report of {@code peerId} supersedes this disk. */
  void setReport(int peerId, boolean supersedes) {
    if (supersedes) {
      reportingIds.add(peerId);
    } else {
      reportingIds.remove(peerId);
    }
  }

  boolean hasEnoughReports(boolean isVerified, Membership membership) {
    return reportingIds.size()
        >= (isVerified ? membership.countVoters(id -> !reportingIds.contains(id)) : 1);
  }
}
