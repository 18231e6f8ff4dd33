package io.revmirror.server.admin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.Success;
import io.revmirror.protocol.admin.RevocationRequest;
import io.revmirror.protocol.admin.SafeToStopRequest;
import io.revmirror.protocol.cluster.Member;
import io.revmirror.protocol.cluster.RevokedIdentities;
import io.revmirror.raft.RaftNode;
import io.revmirror.raft.RefusedException;
import io.revmirror.raft.model.LogPosition;
import io.revmirror.raft.model.Membership;
import io.revmirror.server.consensus.FailureReplies;
import io.revmirror.server.consensus.RaftDriver;
import io.revmirror.server.validation.CommitException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Changes who belongs to the cluster and who leads it. Confined to the core loop of the leader.
 *
 * <p>Each call takes the next step toward its target, and succeeds only once the target is
 * committed. The leader keeps no state between calls, so a failover in between loses nothing.
 */
final class MembershipOperations {
  private static final int MAX_REVOKED_COUNT = 1024;
  private static final int MAX_NAME_LENGTH = 256;

  /**
   * Outlasts every list that lacks a new revocation, plus 2.5% for clocks that run at different
   * rates.
   */
  private static final long REVOCATION_DELAY_NANOS = RevokedIdentities.VALIDITY_NANOS * 41 / 40;

  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

  /** Covers a redial and the second of samples after which a node reports the new link. */
  private static final long LINK_REPORT_TIMEOUT_NANOS = MILLISECONDS.toNanos(1500);

  private final RaftDriver driver;
  private final RaftNode raft;
  private final int nodeId;

  MembershipOperations(RaftDriver driver) {
    this.driver = driver;
    raft = driver.getRaft();
    nodeId = driver.getContext().getNodeId();
  }

  /**
   * Succeeds only after a membership entry of its own, even for an existing member, for the reasons
   * given at {@link #updateRevocation}.
   */
  void addMember(Member member, Consumer<Message> receiver) {
    Message reply = advanceAddition(member);
    if (reply instanceof Success) {
      long index = raft.setRevokedNames(raft.getMembership().revokedNames());
      replyWhenApplied(
          "the addition of node " + member.id(),
          membership -> membership.findMember(member.id()) != null,
          new LogPosition(index, raft.getTerm()),
          receiver);
    } else {
      receiver.accept(reply);
    }
  }

  private Message advanceAddition(Member member) {
    Membership committed = getCommittedMembership();
    Failure conflict = findConflict(member);
    if (conflict != null) {
      return conflict;
    }
    int id = member.id();
    if (raft.getMembership().findMember(id) == null) {
      String address = member.endpoint().toString();
      var _ = member.isReplica() ? raft.addReplica(id, address) : raft.addLearner(id, address);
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

  Message removeMember(int id, List<Integer> laggingIds) {
    if (getCommittedMembership().removedIds().contains(id)) {
      return new Success();
    }
    Membership latest = raft.getMembership();
    if (id == 0 || (latest.leavingId() != id && !latest.removedIds().contains(id))) {
      Failure objection = findRemovalObjection(id, laggingIds);
      if (objection != null) {
        return objection;
      }
      raft.removeMember(id);
    }
    return new Failure(ErrorCode.NOT_READY, "the removal of node " + id + " has not committed yet");
  }

  /** Only a healthy voter's removal can prevent an election. Raft refuses that of the last one. */
  private @Nullable Failure findRemovalObjection(int id, List<Integer> laggingIds) {
    List<Integer> healthyIds = ElectionCheck.listHealthyVoterIds(driver);
    return healthyIds.contains(id) && healthyIds.size() > 1
        ? new ElectionCheck(driver, id, /* isRemoved= */ true, laggingIds).findObjection()
        : null;
  }

  /**
   * Appends a membership entry even if the list stays the same, and answers once it is applied. The
   * entry proves that this node still leads, and makes {@link RequestFence} refuse earlier
   * requests.
   */
  void updateRevocation(RevocationRequest request, Consumer<Message> receiver) {
    String name = request.identityName();
    if (name.isEmpty() || name.length() > MAX_NAME_LENGTH) {
      throw new CommitException(
          ErrorCode.INVALID_REQUEST,
          "an identity name has 1 to " + MAX_NAME_LENGTH + " characters, not " + name.length());
    }
    driver.getLeadership().requirePipeline();
    if (request.revoked() && raft.getMembership().isMemberIdentity(name)) {
      throw new CommitException(
          ErrorCode.PRECONDITION_FAILED,
          "identity '" + name + "' belongs to a member; remove the member first");
    }
    Set<String> names = new TreeSet<>(raft.getMembership().revokedNames());
    if (request.revoked()) {
      names.add(name);
    } else {
      names.remove(name);
    }
    if (names.size() > MAX_REVOKED_COUNT) {
      throw new CommitException(
          ErrorCode.LIMIT_EXCEEDED,
          MAX_REVOKED_COUNT
              + " identities are revoked; reinstate those whose certificates have expired");
    }
    long index = raft.setRevokedNames(List.copyOf(names));
    replyWhenApplied(
        "the change of identity '" + name + "'",
        membership -> membership.revokedNames().contains(name) == request.revoked(),
        new LogPosition(index, raft.getTerm()),
        reply -> {
          long delayNanos =
              request.revoked() && reply instanceof Success ? REVOCATION_DELAY_NANOS : 0;
          driver.getContext().coreLoop().schedule(delayNanos, () -> receiver.accept(reply));
        });
  }

  private void replyWhenApplied(
      String operation,
      Predicate<Membership> isInEffect,
      LogPosition entry,
      Consumer<Message> receiver) {
    if (!raft.isLeader()
        || raft.getTerm() != entry.term()
        || !isInEffect.test(raft.getMembership())) {
      receiver.accept(
          new Failure(
              ErrorCode.NOT_READY, "a failover or another request interrupted " + operation));
    } else if (driver.getReplica().getAppliedIndex() >= entry.index()) {
      receiver.accept(new Success());
    } else {
      driver
          .getContext()
          .coreLoop()
          .schedule(
              POLL_INTERVAL_NANOS, () -> replyWhenApplied(operation, isInEffect, entry, receiver));
    }
  }

  Message transferLeadership(int targetId) {
    if (!getCommittedMembership().isVoter(targetId)) {
      return new Failure(ErrorCode.PRECONDITION_FAILED, "node " + targetId + " is not a voter");
    }
    if (targetId == nodeId) {
      return new Success();
    }
    if (raft.isHealthy(targetId) && !canReachMajority(targetId)) {
      return new Failure(
          ErrorCode.NOT_READY,
          "node " + targetId + " reports no working links to a majority of verified voters");
    }
    if (raft.isAcceptingProposals()) {
      raft.transferLeadership(targetId);
    }
    return new Failure(ErrorCode.NOT_READY, "node " + targetId + " has not been elected yet");
  }

  /** A transfer skips the pre-vote, so a target that cannot win would still depose this leader. */
  private boolean canReachMajority(int targetId) {
    return raft.getMembership()
        .hasMajority(
            id ->
                id == targetId
                    || id == nodeId
                    || (raft.isHealthy(id) && driver.hasPeerLink(targetId, id)));
  }

  /** Delays a refusal for a missing link, because a node reports a new link with a delay. */
  void checkSafeToStop(SafeToStopRequest request, Consumer<Message> receiver) {
    pollSafeToStop(request, driver.getContext().getNanoTime(), receiver);
  }

  private void pollSafeToStop(
      SafeToStopRequest request, long startNanos, Consumer<Message> receiver) {
    try {
      requireMajorityWithout(request.nodeId());
    } catch (RefusedException | CommitException e) {
      receiver.accept(FailureReplies.fromException(e));
      return;
    }
    if (raft.getMembership().isReplica(request.nodeId())) {
      receiver.accept(new Success());
      return;
    }
    ElectionCheck check =
        new ElectionCheck(driver, request.nodeId(), /* isRemoved= */ false, request.laggingIds());
    Failure objection = check.findObjection();
    if (objection == null) {
      receiver.accept(new Success());
    } else if (check.describeMissingLinks().isEmpty()
        || driver.getContext().getNanoTime() - startNanos >= LINK_REPORT_TIMEOUT_NANOS) {
      receiver.accept(objection);
    } else {
      driver
          .getContext()
          .coreLoop()
          .schedule(POLL_INTERVAL_NANOS, () -> pollSafeToStop(request, startNanos, receiver));
    }
  }

  private void requireMajorityWithout(int id) {
    Membership committed = getCommittedMembership();
    if (committed.findMember(id) == null && !committed.removedIds().contains(id)) {
      throw new CommitException(ErrorCode.PRECONDITION_FAILED, "node " + id + " is not a member");
    }
    if (!raft.isSafeToStop(id)) {
      throw new CommitException(
          ErrorCode.NOT_READY,
          "without node "
              + id
              + ", no majority of the voters is reachable, verified and caught up");
    }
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
      if (existing.id() == member.id() && existing.isReplica() != member.isReplica()) {
        return new Failure(
            ErrorCode.PRECONDITION_FAILED,
            existing.isReplica()
                ? "node %d is a replica and can never vote; add the machine under a new id"
                    .formatted(existing.id())
                : "node %d is a member and cannot become a replica; add the machine under a new id"
                    .formatted(existing.id()));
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
