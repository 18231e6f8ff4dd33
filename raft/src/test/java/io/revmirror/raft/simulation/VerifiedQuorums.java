package io.revmirror.raft.simulation;

import io.revmirror.raft.RaftNode;
import io.revmirror.raft.RaftOutput;
import io.revmirror.raft.RaftStatus;
import io.revmirror.raft.message.AppendResponse;
import io.revmirror.raft.message.OutboundMessage;
import java.util.HashMap;
import java.util.Map;

/** A leader commits only what a majority has acknowledged to it while verified. */
final class VerifiedQuorums implements Invariant {
  private record Sender(int nodeId, long term) {}

  private final Map<Sender, Long> acknowledgedIndexes = new HashMap<>();
  private long commitIndex;

  @Override
  public void checkOutput(SimulatedNode node, RaftOutput output) {
    RaftNode raft = node.getRaft();
    for (OutboundMessage outbound : output.messages()) {
      if (raft.isVerified() && outbound.message() instanceof AppendResponse response) {
        acknowledgedIndexes.merge(
            new Sender(node.getId(), response.term()), response.durableIndex(), Math::max);
      }
    }
    RaftStatus status = raft.isLeader() ? raft.getStatus() : null;
    if (status != null && status.commitIndex() > commitIndex) {
      commitIndex = status.commitIndex();
      acknowledgedIndexes.put(new Sender(node.getId(), status.term()), raft.getDurableIndex());
      long quorumIndex =
          status
              .membership()
              .getMajorityValue(
                  id -> acknowledgedIndexes.getOrDefault(new Sender(id, status.term()), 0L));
      Invariant.require(
          quorumIndex >= commitIndex, "committed without a verified majority", status);
    }
  }
}
