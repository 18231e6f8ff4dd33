package io.revmirror.raft;

import io.revmirror.raft.model.Member;
import io.revmirror.raft.model.Membership;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Validates and appends membership changes on the leader.
 *
 * <p>Each changes at most one voter, so consecutive majorities overlap. A change waits until the
 * previous one and an entry of the leader's own term have committed; otherwise two leaders could
 * each take one step from the same membership and end with disjoint majorities.
 */
final class MembershipChanger {
  /** The leader sends every entry to each replica, and every voter sends each a sync notice. */
  private static final int MAX_REPLICA_COUNT = 16;

  private final RaftContext context;
  private final Leader leader;

  MembershipChanger(RaftContext context, Leader leader) {
    this.context = context;
    this.leader = leader;
  }

  long addLearner(int id, String address) {
    requireUnusedId(id);
    Membership membership = context.getMembership();
    List<Integer> learnerIds =
        membership.members().stream().filter(Member::isLearner).map(Member::id).toList();
    if (!learnerIds.isEmpty()) {
      // The PossibleVoterRule disregards only one, so a second would cost a tolerated failure.
      throw new RefusedException(
          RefusedException.Reason.INVALID_ARGUMENT,
          "a cluster may have one learner; promote or remove the learners %s before adding node %d"
              .formatted(learnerIds, id));
    }
    return proposeMembership(membership.withMember(new Member(id, address, false)));
  }

  long addReplica(int id, String address) {
    requireUnusedId(id);
    Membership membership = context.getMembership();
    if (membership.members().stream().filter(Member::isReplica).count() >= MAX_REPLICA_COUNT) {
      throw new RefusedException(
          RefusedException.Reason.INVALID_ARGUMENT,
          "a cluster may have %d replicas; remove one before adding node %d"
              .formatted(MAX_REPLICA_COUNT, id));
    }
    return proposeMembership(
        membership.withMember(new Member(id, address, Member.Kind.PENDING_REPLICA)));
  }

  long promoteLearner(int id) {
    Member member = requireMember(id);
    if (!member.isLearner()) {
      throw new RefusedException(
          RefusedException.Reason.INVALID_ARGUMENT,
          "node "
              + id
              + (member.voter() ? " is already a voter" : " is a replica and cannot vote"));
    }
    if (!leader.getFollowers().isHealthy(id)) {
      throw new RefusedException(
          RefusedException.Reason.NOT_READY,
          "learner " + id + " is unreachable or has not caught up");
    }
    return proposeMembership(
        context.getMembership().withMember(member.withKind(Member.Kind.VOTER)));
  }

  long removeMember(int id) {
    return proposeMembership(context.getMembership().withoutMember(requireMember(id).id()));
  }

  long setRevokedNames(List<String> names) {
    return proposeMembership(context.getMembership().withRevokedNames(names));
  }

  void upgradeCluster(IntPredicate runsCurrentVersion) {
    Membership membership = context.getMembership();
    if (leader.canChangeMembership()
        && membership.leavingId() == Member.NONE
        && membership.members().stream()
            .mapToInt(Member::id)
            .allMatch(runsCurrentVersion.or(id -> id == context.getNodeId()))) {
      leader.appendMembership(membership.withUpgraded(true));
    }
  }

  private void requireUnusedId(int id) {
    Membership membership = context.getMembership();
    if (id <= 0 || membership.findMember(id) != null || membership.removedIds().contains(id)) {
      throw new RefusedException(
          RefusedException.Reason.INVALID_ARGUMENT,
          "id " + id + " must be positive and not that of a current or removed member");
    }
  }

  private Member requireMember(int id) {
    Member member = context.getMembership().findMember(id);
    if (member == null) {
      throw new RefusedException(
          RefusedException.Reason.INVALID_ARGUMENT, "node " + id + " is not a member");
    }
    return member;
  }

  private long proposeMembership(Membership membership) {
    if (!membership.hasVoters()) {
      throw new RefusedException(
          RefusedException.Reason.INVALID_ARGUMENT, "the last voter cannot be removed");
    }
    if (!leader.canChangeMembership()) {
      throw new RefusedException(
          RefusedException.Reason.NOT_READY,
          "the previous membership change or the leader's first entry has not committed");
    }
    if (leader.isQuorumStalled()) {
      throw new RefusedException(
          RefusedException.Reason.NOT_READY, "no majority of the voters can store new entries");
    }
    if (!membership.hasMajority(leader.getFollowers()::isHealthy)) {
      throw new RefusedException(
          RefusedException.Reason.NOT_READY,
          "the change would leave no majority of reachable, verified voters");
    }
    return leader.appendMembership(membership);
  }
}
