package io.revmirror.raft.simulation;

import io.revmirror.raft.RaftOutput;

/** No node concludes that the cluster has lost commits that it has applied. */
final class NoAbandonedHistory implements Invariant {
  @Override
  public void checkOutput(SimulatedNode node, RaftOutput output) {
    Invariant.require(
        !node.getRaft().hasAbandonedHistory(),
        "a node reports an abandoned history (nodeId)",
        node.getId());
  }
}
