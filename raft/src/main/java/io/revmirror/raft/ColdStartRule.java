package io.revmirror.raft;

import io.revmirror.raft.model.Member;
import io.revmirror.raft.model.Membership;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Decides whether a ballot suffices to elect a leader without a verified majority.
 *
 * <p>Every committed entry and every elected term is on a majority of disks, so it is still on one
 * if only a minority are old or damaged. Nobody can tell which, so every member must vote. Learners
 * and the nodes in any respondent's configuration must too: the candidate's membership may come
 * from an old disk, and they may have become voters since. Replicas cannot have, and no commit or
 * election has counted them.
 */
final class ColdStartRule {
  private final int nodeId;
  private List<Integer> unreachableIds = List.of();

  ColdStartRule(int nodeId) {
    this.nodeId = nodeId;
  }

  /** Returns the nodes whose votes a cold start needs, this one included. */
  NavigableSet<Integer> getRequiredIds(Ballot ballot, Membership membership) {
    NavigableSet<Integer> ids = new TreeSet<>(ballot.getConfiguredIds());
    membership.removedIds().forEach(ids::remove);
    for (Member member : membership.members()) {
      switch (member.kind()) {
        case LEARNER, VOTER -> ids.add(member.id());
        case REPLICA -> ids.remove(member.id());
        case PENDING_REPLICA -> {}
      }
    }
    if (membership.leavingId() != Member.NONE) {
      ids.add(membership.leavingId());
    }
    ids.add(nodeId);
    return ids;
  }

  boolean isSatisfiedBy(Ballot ballot, Membership membership) {
    return membership.hasVoters()
        && getRequiredIds(ballot, membership).stream().allMatch(ballot::hasGrant)
        && !membership.hasMajority(id -> ballot.hasGrantWithLostData(id, membership));
  }

  void recordFailedPreVote(Ballot ballot, Membership membership) {
    unreachableIds =
        getRequiredIds(ballot, membership).stream().filter(id -> !ballot.hasResponse(id)).toList();
  }

  List<Integer> getUnreachableIds() {
    return unreachableIds;
  }

  /** Returns whether this node's last pre-vote missed a node that a cold start needs. */
  boolean isBlockedByUnreachableNode() {
    return !unreachableIds.isEmpty();
  }

  void clearUnreachableIds() {
    unreachableIds = List.of();
  }
}
