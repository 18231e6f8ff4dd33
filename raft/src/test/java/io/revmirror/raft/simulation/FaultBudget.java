package io.revmirror.raft.simulation;

import io.revmirror.raft.model.EntryType;
import io.revmirror.raft.model.LogEntry;
import io.revmirror.raft.model.LogPosition;
import io.revmirror.raft.model.Membership;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The assumption under which the other invariants hold: the nodes that have lost data and are not
 * verified again are never a majority of a membership that is in effect or may come into effect.
 */
final class FaultBudget implements Invariant {
  private final Cluster cluster;

  /** The committed membership, followed by those proposed after it. */
  private final List<Membership> memberships = new ArrayList<>();

  private boolean requiresMinority;
  private long committedIndex = 1;
  private LogPosition appliedPosition = LogPosition.ZERO;

  FaultBudget(Cluster cluster, Membership initial) {
    this.cluster = cluster;
    memberships.add(initial);
  }

  Membership getCommittedMembership() {
    return memberships.getFirst();
  }

  /** Returns the last entry that any node has applied. */
  LogPosition getAppliedPosition() {
    return appliedPosition;
  }

  void addProposal(Membership membership) {
    memberships.add(membership);
  }

  boolean allowsMembership(Membership membership) {
    return tolerates(membership, SimulatedNode::hasLostData);
  }

  /**
   * Applies the assumption for a cluster whose voters have all moved in one cold start: the lost
   * disks, also of removed nodes, are fewer than half of the voters.
   */
  void requireMinority() {
    requiresMinority = true;
  }

  private boolean tolerates(Membership membership, Predicate<SimulatedNode> isLost) {
    return requiresMinority
        ? 2 * cluster.getNodes().stream().filter(isLost).count() < membership.countVoters(_ -> true)
        : !membership.hasMajority(id -> isLost.test(cluster.getNode(id)));
  }

  boolean allowsDataLoss(SimulatedNode node) {
    return memberships.stream()
        .allMatch(
            membership ->
                tolerates(membership, other -> other.equals(node) || other.hasLostData()));
  }

  @Override
  public void checkApplied(SimulatedNode node, LogEntry entry) {
    if (entry.index() > appliedPosition.index()) {
      appliedPosition = entry.getPosition();
    }
    if (entry.type() == EntryType.MEMBERSHIP && entry.index() > committedIndex) {
      committedIndex = entry.index();
      Membership committed = Membership.decode(entry.payload());
      memberships.subList(0, Math.max(memberships.indexOf(committed), 0)).clear();
      memberships.set(0, committed);
    }
  }
}
