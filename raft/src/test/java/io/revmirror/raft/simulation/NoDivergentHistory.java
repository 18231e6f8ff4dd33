package io.revmirror.raft.simulation;

import io.revmirror.raft.RaftOutput;

/** No node concludes that its log belongs to another history. */
final class NoDivergentHistory implements Invariant {
  @Override
  public void checkOutput(SimulatedNode node, RaftOutput output) {
    Invariant.require(
        !node.getRaft().hasDivergentHistory(),
        "a node reports a divergent history (nodeId)",
        node.getId());
  }
}
