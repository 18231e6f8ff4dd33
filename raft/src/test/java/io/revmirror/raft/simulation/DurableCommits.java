package io.revmirror.raft.simulation;

import io.revmirror.raft.RaftOutput;
import io.revmirror.raft.RaftStatus;
import io.revmirror.raft.model.LogPosition;

/** When a node commits, a majority has synced the entry, counting nodes that lost data since. */
final class DurableCommits implements Invariant {
  private final Cluster cluster;
  private long commitIndex;

  DurableCommits(Cluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void checkOutput(SimulatedNode node, RaftOutput output) {
    RaftStatus status = node.getRaft().getStatus();
    if (status.commitIndex() > commitIndex) {
      commitIndex = status.commitIndex();
      LogPosition position = new LogPosition(commitIndex, status.term());
      boolean durable =
          status
              .membership()
              .hasMajority(
                  id ->
                      cluster.getNode(id).hasLostData()
                          || cluster.getNode(id).storage.disk.contains(position));
      Invariant.require(durable, "committed without a synced majority", position);
    }
  }
}
