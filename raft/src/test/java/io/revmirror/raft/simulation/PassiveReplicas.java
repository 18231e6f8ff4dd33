package io.revmirror.raft.simulation;

import io.revmirror.raft.RaftNode;
import io.revmirror.raft.RaftOutput;
import io.revmirror.raft.model.Member;
import java.util.HashSet;
import java.util.Set;

/** An id that any log has had as a replica never leads, and is a voter in no log. */
final class PassiveReplicas implements Invariant {
  private final Set<Integer> replicaIds = new HashSet<>();

  @Override
  public void checkOutput(SimulatedNode node, RaftOutput output) {
    RaftNode raft = node.getRaft();
    for (Member member : raft.getMembership().members()) {
      if (member.kind() == Member.Kind.REPLICA
          || (member.isReplica() && member.id() == node.getId())) {
        replicaIds.add(member.id());
      }
      Invariant.require(
          !member.voter() || !replicaIds.contains(member.id()), "a replica votes", member);
    }
    Invariant.require(
        !raft.isLeader() || !replicaIds.contains(node.getId()), "a replica leads", node.getId());
  }
}
