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
import java.util.stream.Stream;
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
    learners = followers.stream().filter(follower -> !membership.isVoter(follower.id())).toList();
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
    List<Integer> learnerIds = listUnreachableLearnerIds(leaderId);
    List<Integer> stoppedIds = listUnreachableUnknownIds(leaderId);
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

  /** Describes the missing links between running nodes, unless the leader's own links decide. */
  List<String> describeMissingLinks() {
    if (healthyVoterIds.contains(leaderId)) {
      return List.of();
    }
    List<Integer> runningIds = new ArrayList<>(healthyVoterIds);
    learners.forEach(learner -> runningIds.add(learner.id()));
    runningIds.addAll(unknownIds);
    runningIds.removeAll(listUnreachableLearnerIds(leaderId));
    runningIds.removeAll(listUnreachableUnknownIds(leaderId));
    List<String> descriptions = new ArrayList<>();
    for (int voterId : healthyVoterIds) {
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
        listUnreachableLearnerIds(candidateId).size(),
        listUnreachableUnknownIds(candidateId).size());
  }

  private List<Integer> listUnreachableLearnerIds(int candidateId) {
    return learners.stream()
        .filter(
            learner ->
                learner.id() == excludedId
                    || !learner.active()
                    || !canReach(candidateId, learner.id()))
        .map(FollowerStatus::id)
        .toList();
  }

  private List<Integer> listUnreachableUnknownIds(int candidateId) {
    return unknownIds.stream().filter(id -> !canReach(candidateId, id)).toList();
  }

  private boolean canReach(int candidateId, int peerId) {
    return candidateId == peerId
        || (candidateId == leaderId
            ? driver.isPeerConnected(peerId)
            : driver.hasPeerLink(candidateId, peerId));
  }

  /** Returns the nodes that only the configuration of a remaining, running member lists. */
  private List<Integer> listUnknownIds(Membership membership) {
    return membership.members().stream()
        .map(Member::id)
        .filter(id -> id != excludedId && canReach(leaderId, id))
        .flatMap(id -> Stream.ofNullable(driver.findConfiguredIds(id)).flatMap(List::stream))
        .filter(id -> membership.findMember(id) == null)
        .filter(id -> id != membership.leavingId() && !membership.removedIds().contains(id))
        .distinct()
        .toList();
  }
}
