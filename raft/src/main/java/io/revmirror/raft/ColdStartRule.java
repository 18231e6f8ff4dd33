package io.revmirror.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.revmirror.raft.message.VoteKind;
import io.revmirror.raft.model.Member;
import io.revmirror.raft.model.Membership;
import java.time.Instant;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Decides whether a ballot suffices to elect a leader without a verified majority.
 *
 * <p>Every committed entry and every elected term is on a majority of disks, so it is still on one
 * if only a minority are old or damaged. Nobody can tell which, so every member must vote. Learners
 * and the nodes in any respondent's configuration must too: the candidate's membership may come
 * from an old disk, and they may have become voters since.
 */
final class ColdStartRule {
  /** Clients recognize a vouch by this step; see {@code Topology.TERMS_PER_VOUCH}. */
  private static final long TERMS_PER_VOUCH = 1_000_000_000;

  /** Counting minutes from here keeps terms exact as doubles, in metrics and JSON, for 17 years. */
  private static final long EPOCH_START_MILLIS =
      Instant.parse("2026-01-01T00:00:00Z").toEpochMilli();

  /** Keeps a wrong clock from overflowing the term. */
  private static final int MAX_CLOCK_EPOCH = 1_000_000_000;

  private final int nodeId;
  private List<Integer> unreachableIds = List.of();
  private List<Integer> absentIds = List.of();
  private boolean vouched;
  private long minVouchEpoch;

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

  void vouch(List<Integer> newAbsentIds, long currentTimeMillis, Membership membership) {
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
    minVouchEpoch =
        Math.clamp(
            MILLISECONDS.toMinutes(currentTimeMillis - EPOCH_START_MILLIS), 0, MAX_CLOCK_EPOCH);
  }

  /**
   * A vouched election skips the terms that lost disks may have held and clients have seen. The
   * clock orders it after an earlier vouch that no remaining disk has recorded.
   */
  long getNextTerm(long term, VoteKind kind) {
    return vouched && kind == VoteKind.COLD_START
        ? Math.max(term / TERMS_PER_VOUCH + 1, minVouchEpoch) * TERMS_PER_VOUCH
        : term + 1;
  }

  void recordFailedPreVote(Ballot ballot, Membership membership) {
    unreachableIds =
        getRequiredIds(ballot, membership).stream().filter(id -> !ballot.hasResponse(id)).toList();
  }

  List<Integer> getUnreachableIds() {
    return unreachableIds;
  }

  void reset() {
    unreachableIds = List.of();
    absentIds = List.of();
    vouched = false;
  }
}
