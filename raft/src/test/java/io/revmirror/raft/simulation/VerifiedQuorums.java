package io.revmirror.raft.simulation;

import io.revmirror.raft.RaftNode;
import io.revmirror.raft.RaftOutput;
import io.revmirror.raft.RaftStatus;
import io.revmirror.raft.message.AppendResponse;
import io.revmirror.raft.message.OutboundMessage;
import java.util.HashMap;
import java.util.Map;

/** A node commits only what a majority has acknowledged while verified. */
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
    if (raft.isLeader()) {
      acknowledgedIndexes.put(new Sender(node.getId(), raft.getTerm()), raft.getDurableIndex());
    }
    RaftStatus status = raft.getStatus();
    if (status.commitIndex() > commitIndex) {
      commitIndex = status.commitIndex();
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
