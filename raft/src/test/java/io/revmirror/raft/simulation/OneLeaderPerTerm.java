package io.revmirror.raft.simulation;

import io.revmirror.raft.RaftNode;
import io.revmirror.raft.RaftOutput;
import java.util.HashMap;
import java.util.Map;

/** At most one process ever leads a term, even if a node forgets that it led. */
final class OneLeaderPerTerm implements Invariant {
  private final Map<Long, RaftNode> leadersByTerm = new HashMap<>();

  @Override
  public void checkOutput(SimulatedNode node, RaftOutput output) {
    RaftNode raft = node.getRaft();
    if (raft.isLeader()) {
      RaftNode firstLeader = leadersByTerm.computeIfAbsent(raft.getTerm(), term -> raft);
      Invariant.require(
          raft.equals(firstLeader), "second leader (node, term)", node.getId(), raft.getTerm());
    }
  }
}
