package io.revmirror.raft;

import io.revmirror.raft.model.Membership;
import java.util.HashSet;
import java.util.Set;

/**
 * Decides whether a verified majority of the voters in the candidate's log may start an election.
 *
 * <p>If a cold start has moved all of those voters to other hosts, none of their logs records that,
 * or any later growth. A learner, or a configured node that the log does not know, is therefore a
 * <i>possible voter</i>. Unless it grants the pre-vote, it counts as a voter that refuses. Former
 * hosts then win only if they and the other lost disks are at least half of the current voters.
 *
 * <p>Two kinds are disregarded: one learner, so that any majority of the voters suffices during a
 * replacement; and, by a sole voter, unknown nodes whose hosts refuse the connection, so that it
 * can be configured for a growth before the new nodes start. Only a leader of 0.5.0 or earlier adds
 * a second learner.
 */
public final class PossibleVoterRule {
  private final Set<Integer> connectionRefusedIds = new HashSet<>();

  void setConnectionRefused(int id, boolean isRefused) {
    if (isRefused) {
      connectionRefusedIds.add(id);
    } else {
      connectionRefusedIds.remove(id);
    }
  }

  boolean isSatisfiedBy(Ballot preVotes, Membership membership, Set<Integer> electorateIds) {
    long voterCount = membership.countVoters(_ -> true);
    int learnerCount = 0;
    int unknownCount = 0;
    for (int id : electorateIds) {
      if (preVotes.hasGrant(id) || membership.isVoter(id) || id == membership.leavingId()) {
        continue;
      }
      if (membership.findMember(id) != null && !membership.isReplica(id)) {
        learnerCount++;
      } else if (voterCount > 1 || preVotes.hasResponse(id) || !connectionRefusedIds.contains(id)) {
        unknownCount++;
      }
    }
    long grantCount = membership.countVoters(id -> preVotes.hasVerifiedGrant(id, membership));
    return hasEnoughGrants(grantCount, voterCount, learnerCount, unknownCount);
  }

  /** {@code learnerCount} and {@code unknownCount} are the possible voters that do not grant. */
  public static boolean hasEnoughGrants(
      long grantCount, long voterCount, long learnerCount, long unknownCount) {
    return 2 * grantCount > voterCount + unknownCount + Math.max(0, learnerCount - 1);
  }
}
