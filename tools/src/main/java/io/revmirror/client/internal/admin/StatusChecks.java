package io.revmirror.client.internal.admin;

import static java.util.Objects.requireNonNull;

import io.revmirror.client.admin.ClusterStatus;
import io.revmirror.client.admin.NodeReport;
import io.revmirror.client.internal.Failures;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.admin.LogStatus;
import io.revmirror.protocol.admin.NodeRole;
import io.revmirror.protocol.admin.NodeStatus;
import io.revmirror.protocol.admin.VerifyReply;
import io.revmirror.protocol.cluster.Member;
import io.revmirror.protocol.cluster.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Conditions on the status of a cluster. Each method throws a named failure if its own is unmet.
 */
final class StatusChecks {
  private StatusChecks() {}

  /**
   * Returns {@code status} if there is a leader and every member has caught up with {@code target}.
   */
  static ClusterStatus requireReady(ClusterStatus status, NodeStatus target) {
    requireLeader(status);
    requireCaughtUp(status.nodes(), status.nodes().size(), target, "");
    return status;
  }

  /** Returns the revoked names, which must include those revoked before {@code revision}. */
  static List<String> getRevokedNames(ClusterStatus status, long revision) {
    NodeStatus leader = getLeaderStatus(status);
    if (leader.replica().revision() < revision) {
      throw Failures.fromCode(
          ErrorCode.SNAPSHOT_UNAVAILABLE,
          "the snapshot of revision %d is newer than the revoked identities of revision %d"
              .formatted(revision, leader.replica().revision()));
    }
    return leader.revokedNames();
  }

  /** Passes if {@code nodeId} is not a member, which the leader reports. */
  static void requireNodeCaughtUp(ClusterStatus status, int nodeId, NodeStatus target) {
    List<NodeReport> nodes = status.nodes().stream().filter(node -> node.id() == nodeId).toList();
    requireCaughtUp(nodes, nodes.size(), target, "node " + nodeId + " has not caught up: ");
  }

  static void requireReadyIfRunning(ClusterStatus status, int nodeId) {
    for (NodeReport node : status.nodes()) {
      if (node.id() == nodeId && node.role() != NodeRole.UNREACHABLE && !node.isReady()) {
        throw Failures.fromCode(
            ErrorCode.NOT_READY, "node " + nodeId + " has not caught up: " + node);
      }
    }
  }

  /**
   * Requires a majority of caught-up voters other than {@code nodeId}.
   *
   * @param isRemoved whether {@code nodeId} also stops counting toward the size of a majority
   */
  static void requireMajorityWithout(
      ClusterStatus status, int nodeId, boolean isRemoved, NodeStatus target) {
    List<Integer> voterIds = getVoterIds(status);
    List<NodeReport> others =
        status.nodes().stream()
            .filter(node -> node.id() != nodeId && voterIds.contains(node.id()))
            .toList();
    if (others.isEmpty()) {
      return; // The leader refuses to remove or stop the only voter.
    }
    int voterCount = isRemoved ? others.size() : voterIds.size();
    requireCaughtUp(
        others,
        voterCount / 2 + 1,
        target,
        "without node "
            + nodeId
            + ", no majority of the voters is reachable, verified and caught up: ");
  }

  /** Also passes after the addition. The leader then reports an old id that never existed. */
  static void requireReplaceable(NodeReport leader, int oldNodeId, int newNodeId) {
    Topology topology = getStatus(leader).topology();
    if (topology.isReplica(oldNodeId)) {
      throw Failures.fromCode(
          ErrorCode.PRECONDITION_FAILED,
          "node %d is a replica; add node %d with `member add --replica`, then remove node %d"
              .formatted(oldNodeId, newNodeId, oldNodeId));
    }
    boolean isAdded = topology.findMember(newNodeId) != null;
    if (oldNodeId == newNodeId || (topology.findMember(oldNodeId) == null && !isAdded)) {
      throw Failures.fromCode(
          ErrorCode.PRECONDITION_FAILED,
          "the replaced node "
              + oldNodeId
              + " must be a member other than the new node "
              + newNodeId);
    }
  }

  static boolean isVoter(NodeReport leader, int nodeId) {
    Member member = getStatus(leader).topology().findMember(nodeId);
    return member != null && member.voter();
  }

  static List<Integer> getVoterIds(ClusterStatus status) {
    return getLeaderStatus(status).topology().members().stream()
        .filter(Member::voter)
        .map(Member::id)
        .toList();
  }

  static NodeStatus getLeaderStatus(ClusterStatus status) {
    return getStatus(requireLeader(status));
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

  /**
   * Returns {@code revision} if every node that follows a leader has compacted up to it. Replicas
   * compact too, but none is waited for.
   */
  static long requireCompacted(ClusterStatus status, long revision) {
    Topology topology = getLeaderStatus(status).topology();
    for (NodeReport node : status.nodes()) {
      NodeStatus nodeStatus = DefaultNodeReport.getStatus(node);
      if (nodeStatus != null
          && !topology.isReplica(node.id())
          && nodeStatus.topology().leaderId() != 0
          && nodeStatus.replica().oldestRevision() < revision) {
        throw Failures.fromCode(
            ErrorCode.NOT_READY,
            "node " + node.id() + " has not yet compacted its history up to revision " + revision);
      }
    }
    return revision;
  }

  /** Returns the ids of the followers that vote and have caught up, the most current first. */
  static List<Integer> requireSuccessorIds(ClusterStatus status, NodeStatus target) {
    List<Integer> voterIds = getVoterIds(status);
    int leaderId = requireLeader(status).id();
    List<Integer> successorIds =
        status.nodes().stream()
            .filter(node -> node.id() != leaderId && voterIds.contains(node.id()))
            .filter(node -> describeLag(node, target).isEmpty())
            .sorted(Comparator.comparingLong(StatusChecks::getRevision).reversed())
            .map(NodeReport::id)
            .toList();
    if (successorIds.isEmpty()) {
      throw Failures.fromCode(
          voterIds.size() == 1 ? ErrorCode.PRECONDITION_FAILED : ErrorCode.NOT_READY,
          "no other voter is reachable, verified and caught up");
    }
    return successorIds;
  }

  /** Returns the status of {@code node}, which must have answered. */
  static NodeStatus getStatus(NodeReport node) {
    return requireNonNull(DefaultNodeReport.getStatus(node));
  }

  private static long getRevision(NodeReport node) {
    return getStatus(node).replica().revision();
  }

  /** Returns {@code replies}, unless the endpoint of a member has led to another node. */
  static List<VerifyReply> requireReplyOfEachNode(ClusterStatus status, List<VerifyReply> replies) {
    for (NodeReport node : status.nodes()) {
      if (replies.stream().noneMatch(reply -> reply.nodeId() == node.id())) {
        throw Failures.fromCode(
            ErrorCode.UNAVAILABLE, "node " + node.id() + " was not verified: " + node);
      }
    }
    return replies;
  }

  /**
   * Adds a problem to each reply whose digest differs from that of another at the same revision.
   */
  static List<VerifyReply> compareDigests(List<VerifyReply> replies) {
    List<VerifyReply> results = new ArrayList<>();
    for (VerifyReply reply : replies) {
      List<String> problems = new ArrayList<>(reply.problems());
      for (VerifyReply other : replies) {
        if (other.revision() == reply.revision() && other.digest() != reply.digest()) {
          problems.add(
              "the digest at revision "
                  + reply.revision()
                  + " differs from that of node "
                  + other.nodeId());
        }
      }
      results.add(
          new VerifyReply(
              reply.nodeId(), reply.revision(), reply.rowCount(), reply.digest(), problems));
    }
    return results;
  }

  /** Returns the nodes that have not caught up with {@code target}. */
  static List<Integer> listLaggingIds(ClusterStatus status, NodeStatus target) {
    return status.nodes().stream()
        .filter(node -> describeLag(node, target).isPresent())
        .map(NodeReport::id)
        .toList();
  }

  private static void requireCaughtUp(
      List<NodeReport> nodes, int requiredCount, NodeStatus target, String messagePrefix) {
    List<String> causes =
        nodes.stream().flatMap(node -> describeLag(node, target).stream()).toList();
    if (nodes.size() - causes.size() < requiredCount) {
      throw Failures.fromCode(ErrorCode.NOT_READY, messagePrefix + String.join("; ", causes));
    }
  }

  /**
   * A node has caught up if it is ready, which bounds its lag to 2 s, and has applied and synced
   * the log of {@code target}, an earlier status of a leader. Applying may take long after a sync,
   * and a node whose disk has stalled still applies.
   */
  private static Optional<String> describeLag(NodeReport node, NodeStatus target) {
    long revision = target.replica().revision();
    if (!node.isReady()) {
      return Optional.of(node.toString());
    }
    if (getRevision(node) < revision) {
      return Optional.of(
          node.endpoint() + " has applied revision " + getRevision(node) + " of " + revision);
    }
    if (!hasSynced(getStatus(node).log(), target)) {
      return Optional.of(
          node.endpoint()
              + " has synced its log up to index "
              + getStatus(node).log().index()
              + " of "
              + target.replica().appliedIndex());
    }
    return Optional.empty();
  }

  /** An index alone may belong to entries that the leader has replaced. */
  private static boolean hasSynced(LogStatus log, NodeStatus leader) {
    long term = leader.topology().term();
    return log.term() > term
        || (log.term() == term && log.index() >= leader.replica().appliedIndex());
  }
}
