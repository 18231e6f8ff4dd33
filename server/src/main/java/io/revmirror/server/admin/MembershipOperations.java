package io.revmirror.server.admin;

import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.Success;
import io.revmirror.protocol.admin.RevocationRequest;
import io.revmirror.protocol.cluster.Member;
import io.revmirror.raft.RaftNode;
import io.revmirror.raft.model.Membership;
import io.revmirror.server.consensus.RaftDriver;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Changes who belongs to the cluster and who leads it. Confined to the core loop of the leader.
 *
 * <p>Each call takes the next step toward its target and answers {@code NOT_READY} until the target
 * is committed. The leader keeps no state between calls, so a failover in between loses nothing.
 */
final class MembershipOperations {
  private static final int MAX_REVOKED_COUNT = 1024;
  private static final int MAX_NAME_LENGTH = 256;

  private final RaftDriver driver;
  private final RaftNode raft;
  private final int nodeId;

  MembershipOperations(RaftDriver driver) {
    this.driver = driver;
    raft = driver.getRaft();
    nodeId = driver.getContext().getNodeId();
  }

  Message addMember(Member member) {
    Membership committed = getCommittedMembership();
    Failure conflict = findConflict(member);
    if (conflict != null) {
      return conflict;
    }
    int id = member.id();
    if (raft.getMembership().findMember(id) == null) {
      raft.addLearner(id, member.endpoint().toString());
    } else if (committed.equals(raft.getMembership())) {
      if (committed.isVoter(id) == member.voter()) {
        return new Success();
      }
      Failure objection = GrowthRule.findObjection(driver);
      if (objection != null) {
        return objection;
      }
      raft.promoteLearner(id);
    }
    return new Failure(
        ErrorCode.NOT_READY, "the addition of node " + id + " has not committed yet");
  }

  Message removeMember(int id) {
    if (getCommittedMembership().removedIds().contains(id)) {
      return new Success();
    }
    Membership latest = raft.getMembership();
    if (id == 0 || (latest.leavingId() != id && !latest.removedIds().contains(id))) {
      raft.removeMember(id);
    }
    return new Failure(ErrorCode.NOT_READY, "the removal of node " + id + " has not committed yet");
  }

  Message updateRevocation(RevocationRequest request) {
    String name = request.identityName();
    if (name.isEmpty() || name.length() > MAX_NAME_LENGTH) {
      return new Failure(
          ErrorCode.INVALID_REQUEST,
          "an identity name has 1 to " + MAX_NAME_LENGTH + " characters, not " + name.length());
    }
    boolean isCommitted =
        getCommittedMembership().revokedNames().contains(name) == request.revoked();
    Set<String> names = new TreeSet<>(raft.getMembership().revokedNames());
    if (request.revoked() ? names.add(name) : names.remove(name)) {
      if (names.size() > MAX_REVOKED_COUNT) {
        return new Failure(
            ErrorCode.LIMIT_EXCEEDED,
            MAX_REVOKED_COUNT
                + " identities are revoked; reinstate those whose certificates have expired");
      }
      raft.setRevokedNames(List.copyOf(names));
    } else if (isCommitted) {
      return new Success();
    }
    return new Failure(
        ErrorCode.NOT_READY, "the change of identity '" + name + "' has not committed yet");
  }

  Message transferLeadership(int targetId) {
    if (!getCommittedMembership().isVoter(targetId)) {
      return new Failure(ErrorCode.PRECONDITION_FAILED, "node " + targetId + " is not a voter");
    }
    if (targetId == nodeId) {
      return new Success();
    }
    if (raft.isAcceptingProposals()) {
      raft.transferLeadership(targetId);
    }
    return new Failure(ErrorCode.NOT_READY, "node " + targetId + " has not been elected yet");
  }

  Message checkSafeToStop(int id) {
    Membership committed = getCommittedMembership();
    if (committed.findMember(id) == null && !committed.removedIds().contains(id)) {
      return new Failure(ErrorCode.PRECONDITION_FAILED, "node " + id + " is not a member");
    }
    return raft.isSafeToStop(id)
        ? new Success()
        : new Failure(
            ErrorCode.NOT_READY,
            "without node "
                + id
                + ", no majority of the voters is reachable, verified and caught up");
  }

  /** Throws unless this node leads, because only the leader knows what is committed. */
  private Membership getCommittedMembership() {
    driver.getLeadership().requirePipeline();
    return raft.getSnapshotMetadata(driver.getReplica().getAppliedIndex()).membership();
  }

  private @Nullable Failure findConflict(Member member) {
    if (!isDialable(member.endpoint())) {
      return new Failure(
          ErrorCode.INVALID_REQUEST, "'" + member.endpoint() + "' is not a valid member endpoint");
    }
    for (Member existing : driver.getHandle().getTopology().members()) {
      if ((existing.id() == member.id()) != existing.endpoint().equals(member.endpoint())) {
        return new Failure(
            ErrorCode.PRECONDITION_FAILED,
            "node " + existing.id() + " is already a member at " + existing.endpoint());
      }
      if (existing.id() == member.id() && existing.voter() && !member.voter()) {
        return new Failure(
            ErrorCode.PRECONDITION_FAILED,
            "node " + existing.id() + " is a voter and cannot become a learner");
      }
    }
    return null;
  }

  /**
   * Every node parses the address from the log, so one that does not parse must never get there.
   */
  private static boolean isDialable(Endpoint endpoint) {
    try {
      return endpoint.port() != 0 && Endpoint.parse(endpoint.toString()).equals(endpoint);
    } catch (IllegalArgumentException _) {
      return false;
    }
  }
}
