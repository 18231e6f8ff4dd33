package io.revmirror.raft;

import io.revmirror.raft.message.VoteKind;
import io.revmirror.raft.model.Member;
import io.revmirror.raft.model.Membership;
import io.revmirror.raft.model.VouchedLog;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/**
 * Decides whether a ballot suffices to elect a leader without a verified majority.
 *
 * <p>Every committed entry and every elected term is on a majority of disks, so it is still on one
 * if only a minority are old or damaged. Nobody can tell which, so every member must vote. Learners
 * and the nodes in any respondent's configuration must too: the candidate's membership may come
 * from an old disk, and they may have become voters since.
 */
final class ColdStartRule {
  private final int nodeId;
  private List<Integer> unreachableIds = List.of();
  private List<Integer> absentIds = List.of();
  private boolean vouched;
  private long vouchTimeMillis;
  private VouchedLog vouchedLog = VouchedLog.NONE;

  ColdStartRule(int nodeId) {
    this.nodeId = nodeId;
  }

  /** Returns the nodes whose votes a cold start needs, this one included. */
  NavigableSet<Integer> getRequiredIds(Ballot ballot, Membership membership) {
    NavigableSet<Integer> ids = new TreeSet<>(ballot.getConfiguredIds());
    membership.removedIds().forEach(ids::remove);
    membership.members().forEach(member -> ids.add(member.id()));
    if (membership.leavingId() != Member.NONE) {
      ids.add(membership.leavingId());
    }
    ids.add(nodeId);
    return ids;
  }

  boolean isSatisfiedBy(Ballot ballot, Membership membership) {
    for (int id : getRequiredIds(ballot, membership)) {
      boolean excused = absentIds.contains(id) && !ballot.hasResponse(id);
      if (!excused && !ballot.hasGrant(id)) {
        return false;
      }
    }
    boolean majorityDamaged =
        membership.hasMajority(id -> ballot.hasGrantWithLostData(id, membership));
    return membership.hasMajority(ballot::hasGrant) && (vouched || !majorityDamaged);
  }

  void vouch(
      List<Integer> newAbsentIds,
      long currentTimeMillis,
      VouchedLog newVouchedLog,
      Membership membership) {
    if (newAbsentIds.contains(nodeId)
        || (membership.hasVoters() && !membership.hasMajority(id -> !newAbsentIds.contains(id)))) {
      throw new RefusedException(
          RefusedException.Reason.INVALID_ARGUMENT,
          "absentIds "
              + newAbsentIds
              + " must leave node "
              + nodeId
              + " and a majority of voters; start lost voters with empty data directories");
    }
    absentIds = List.copyOf(newAbsentIds);
    vouched = true;
    vouchTimeMillis = currentTimeMillis;
    vouchedLog = newVouchedLog;
  }

  /** Returns the first entry of the leader that {@code votes} elected. */
  Membership createFirstMembership(Ballot votes, Membership membership) {
    Map<Integer, Long> incarnationsById = votes.getIncarnationsById();
    Membership admitting = membership.withIncarnations(incarnationsById);
    if (!vouched) {
      return admitting;
    }
    boolean hasIntactMajority =
        membership.hasMajority(
            id -> votes.hasGrant(id) && !votes.hasGrantWithLostData(id, membership));
    return admitting.withVouchedLog(
        hasIntactMajority ? vouchedLog : vouchedLog.withoutIntactMajority());
  }

  /**
   * A vouched election skips the terms that lost disks may have held and clients have seen. So does
   * an election in a term that was learned from another vouch, whose nodes may have used the next.
   */
  long drawNextTerm(long term, long lastLogTerm, VoteKind kind, RandomGenerator random) {
    return (vouched && kind == VoteKind.COLD_START) || VouchTerms.isOfHigherVouch(term, lastLogTerm)
        ? VouchTerms.drawTerm(term, vouchTimeMillis, random)
        : term + 1;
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
    return !absentIds.containsAll(unreachableIds);
  }

  void clearUnreachableIds() {
    unreachableIds = List.of();
  }

  void reset() {
    clearUnreachableIds();
    withdrawVouch();
  }

  void withdrawVouch() {
    absentIds = List.of();
    vouched = false;
  }
}
