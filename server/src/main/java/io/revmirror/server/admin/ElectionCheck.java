package io.revmirror.server.admin;

import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.raft.PossibleVoterRule;
import io.revmirror.raft.RaftStatus.FollowerStatus;
import io.revmirror.raft.model.Member;
import io.revmirror.raft.model.Membership;
import io.revmirror.server.consensus.RaftDriver;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides on the leader whether the cluster could elect a leader without one node. An instance is
 * valid for one task of the core loop.
 *
 * <p>A voter refuses every candidate whose log is behind its own. The leader's log is behind none,
 * so while it remains a voter, its own links decide. Otherwise any follower may end up with the
 * longest log, so a voter that cannot win does not count as a grant for another either.
 */
final class ElectionCheck {
  private final RaftDriver driver;
  private final int leaderId;
  private final int excludedId;
  private final long voterCount;
  private final List<Integer> healthyVoterIds;
  private final List<FollowerStatus> learners;
  private final List<Integer> unknownIds;

  /**
   * Creates the check for the cluster without {@code excludedId}.
   *
   * @param isRemoved whether {@code excludedId} also stops counting toward the size of a majority
   * @param laggingIds the nodes whose votes do not count although they may answer the leader
   */
  ElectionCheck(RaftDriver driver, int excludedId, boolean isRemoved, List<Integer> laggingIds) {
    this.driver = driver;
    this.excludedId = excludedId;
    leaderId = driver.getContext().getNodeId();
    Membership membership = driver.getRaft().getMembership();
    List<FollowerStatus> followers = driver.getRaft().getStatus().followers();
    voterCount =
        membership.members().stream()
            .filter(member -> member.voter() && !(isRemoved && member.id() == excludedId))
            .count();
    healthyVoterIds =
        listHealthyVoterIds(driver).stream()
            .filter(id -> id != excludedId && !laggingIds.contains(id))
            .toList();
    learners =
        followers.stream()
            .filter(
                follower ->
                    !membership.isVoter(follower.id()) && !membership.isReplica(follower.id()))
            .toList();
    // A sole voter may be configured for a growth before the new nodes start.
    unknownIds = isRemoved && voterCount == 1 ? List.of() : listUnknownIds(membership);
  }

  /** Returns the voters among the leader and its active, verified followers. */
  static List<Integer> listHealthyVoterIds(RaftDriver driver) {
    return driver.getRaft().getMembership().members().stream()
        .filter(member -> member.voter() && driver.getRaft().isHealthy(member.id()))
        .map(Member::id)
        .toList();
  }

  /** Returns why the remaining voters might elect no leader, or null if they would elect one. */
  @Nullable Failure findObjection() {
    if (canElectLeader()) {
      return null;
    }
    List<String> causes = new ArrayList<>(describeMissingLinks());
    List<Integer> learnerIds = listUnreachableLearnerIds(this::isRunning);
    List<Integer> stoppedIds = listUnreachableUnknownIds(this::isRunning);
    if (!learnerIds.isEmpty() || !stoppedIds.isEmpty()) {
      causes.add(
          "stopped nodes may be voters; start or remove the learners %s and the nodes %s, which only `members` lists"
              .formatted(learnerIds, stoppedIds));
    }
    if (healthyVoterIds.size() < voterCount) {
      causes.add("only the voters " + healthyVoterIds + " would be reachable and caught up");
    }
    return new Failure(
        ErrorCode.NOT_READY,
        "without node %d, the voters might elect no leader: %s"
            .formatted(excludedId, String.join("; ", causes)));
  }

  /** Describes the missing links from the possible candidates to running nodes. */
  List<String> describeMissingLinks() {
    List<Integer> candidateIds =
        healthyVoterIds.contains(leaderId) ? List.of(leaderId) : healthyVoterIds;
    List<Integer> runningIds = new ArrayList<>(healthyVoterIds);
    learners.forEach(learner -> runningIds.add(learner.id()));
    runningIds.addAll(unknownIds);
    runningIds.removeAll(listUnreachableLearnerIds(this::isRunning));
    runningIds.removeAll(listUnreachableUnknownIds(this::isRunning));
    List<String> descriptions = new ArrayList<>();
    for (int voterId : candidateIds) {
      List<Integer> peerIds = runningIds.stream().filter(id -> !canReach(voterId, id)).toList();
      if (!peerIds.isEmpty()) {
        descriptions.add("node " + voterId + " reports no working link to nodes " + peerIds);
      }
    }
    return descriptions;
  }

  private boolean canElectLeader() {
    if (healthyVoterIds.contains(leaderId)) {
      return canWinElection(leaderId, healthyVoterIds);
    }
    return hasWinnerForEveryLogOrder(healthyVoterIds);
  }

  private boolean hasWinnerForEveryLogOrder(List<Integer> voterIds) {
    List<Integer> winnerIds = voterIds.stream().filter(id -> canWinElection(id, voterIds)).toList();
    return !winnerIds.isEmpty()
        && (winnerIds.size() == voterIds.size() || hasWinnerForEveryLogOrder(winnerIds));
  }

  private boolean canWinElection(int candidateId, List<Integer> grantingIds) {
    return PossibleVoterRule.hasEnoughGrants(
        grantingIds.stream().filter(id -> canReach(candidateId, id)).count(),
        voterCount,
        listUnreachableLearnerIds(id -> canReach(candidateId, id)).size(),
        listUnreachableUnknownIds(id -> canReach(candidateId, id)).size());
  }

  private List<Integer> listUnreachableLearnerIds(IntPredicate isReachable) {
    return learners.stream()
        .filter(
            learner ->
                learner.id() == excludedId || !learner.active() || !isReachable.test(learner.id()))
        .map(FollowerStatus::id)
        .toList();
  }

  private List<Integer> listUnreachableUnknownIds(IntPredicate isReachable) {
    return unknownIds.stream().filter(id -> !isReachable.test(id)).toList();
  }

  private boolean canReach(int candidateId, int peerId) {
    return candidateId == peerId
        || (driver.hasPeerLink(candidateId, peerId)
            && (candidateId != leaderId || isRunning(peerId)));
  }

  private boolean isRunning(int id) {
    return id == leaderId || driver.isPeerConnected(id);
  }

  /**
   * Returns the non-members that a candidate would ask for a pre-vote: it extends its electorate by
   * the configuration of each node that responds.
   */
  private List<Integer> listUnknownIds(Membership membership) {
    List<Integer> electorateIds = new ArrayList<>();
    membership.members().stream()
        .filter(member -> !member.isReplica())
        .forEach(member -> electorateIds.add(member.id()));
    for (int index = 0; index < electorateIds.size(); index++) {
      int respondentId = electorateIds.get(index);
      List<Integer> configuredIds = driver.findConfiguredIds(respondentId);
      if (configuredIds == null || respondentId == excludedId || !isRunning(respondentId)) {
        continue;
      }
      for (int id : configuredIds) {
        if (!electorateIds.contains(id)
            && !membership.isReplica(id)
            && id != membership.leavingId()
            && !membership.removedIds().contains(id)) {
          electorateIds.add(id);
        }
      }
    }
    return electorateIds.stream().filter(id -> membership.findMember(id) == null).toList();
  }
}
