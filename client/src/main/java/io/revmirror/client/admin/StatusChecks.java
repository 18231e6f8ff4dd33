package io.revmirror.client.admin;

import static java.util.Objects.requireNonNull;

import io.revmirror.client.internal.Failures;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.admin.FollowerProgress;
import io.revmirror.protocol.admin.NodeStatus;
import io.revmirror.protocol.cluster.Member;
import java.util.Comparator;
import java.util.List;

/**
 * Conditions on the status of a cluster. Each method throws a named failure if its own is unmet.
 */
final class StatusChecks {
  private StatusChecks() {}

  /** Returns {@code status} if there is a leader and every member is ready. */
  static ClusterStatus requireReady(ClusterStatus status) {
    requireLeader(status);
    if (!status.nodes().stream().allMatch(NodeReport::isReady)) {
      throw Failures.fromCode(ErrorCode.NOT_READY, status.describeUnreadyNodes());
    }
    return status;
  }

  static NodeReport requireLeader(ClusterStatus status) {
    return status
        .findLeader()
        .orElseThrow(
            () ->
                Failures.fromCode(
                    ErrorCode.NO_QUORUM,
                    "the cluster has no leader; " + status.describeUnreadyNodes()));
  }

  /** Returns {@code revision} if every node that follows a leader has compacted up to it. */
  static long requireCompacted(ClusterStatus status, long revision) {
    for (NodeReport node : status.nodes()) {
      NodeStatus nodeStatus = node.status();
      if (nodeStatus != null
          && nodeStatus.topology().leaderId() != 0
          && nodeStatus.replica().oldestRevision() < revision) {
        throw Failures.fromCode(
            ErrorCode.NOT_READY,
            "node " + node.id() + " has not yet compacted its history up to revision " + revision);
      }
    }
    requireLeader(status);
    return revision;
  }

  /** Returns the id of the most current voter that can replace {@code leader}. */
  static int selectSuccessor(NodeReport leader) {
    NodeStatus status = requireNonNull(leader.status());
    List<Integer> voterIds =
        status.topology().members().stream().filter(Member::voter).map(Member::id).toList();
    return status.followers().stream()
        .filter(
            follower ->
                follower.active() && follower.verified() && voterIds.contains(follower.nodeId()))
        .min(Comparator.comparingLong(FollowerProgress::lagEntries))
        .orElseThrow(
            () ->
                Failures.fromCode(
                    voterIds.size() == 1 ? ErrorCode.PRECONDITION_FAILED : ErrorCode.NOT_READY,
                    "no other voter is reachable and verified"))
        .nodeId();
  }
}
