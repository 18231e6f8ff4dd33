package io.revmirror.raft.simulation;

import io.revmirror.raft.RaftOutput;
import io.revmirror.raft.message.AppendResponse;
import io.revmirror.raft.message.OutboundMessage;
import io.revmirror.raft.message.VoteKind;
import io.revmirror.raft.message.VoteRequest;
import io.revmirror.raft.message.VoteResponse;
import io.revmirror.raft.model.HardState;
import io.revmirror.raft.model.Membership;
import java.util.HashSet;
import java.util.Set;

/**
 * A vote or an acknowledgement leaves a node only after what it reports is synced. A replica's
 * grant, which names no incarnation, is no vote.
 */
final class DurableResponses implements Invariant {
  private final Set<Long> preVoteNonces = new HashSet<>();

  @Override
  public void checkOutput(SimulatedNode node, RaftOutput output) {
    DiskImage disk = node.storage.disk;
    for (OutboundMessage outbound : output.messages()) {
      switch (outbound.message()) {
        case VoteRequest request when request.kind() == VoteKind.PRE_VOTE ->
            preVoteNonces.add(request.nonce());
        case VoteResponse vote
            when vote.granted()
                && vote.incarnation() != Membership.NO_INCARNATION
                && !preVoteNonces.contains(vote.nonce()) -> {
          HardState synced = disk.hardState;
          boolean durable =
              synced.term() > vote.term()
                  || (synced.term() == vote.term() && synced.votedFor() == outbound.recipientId());
          Invariant.require(durable, "vote sent before its sync", vote, synced);
        }
        case AppendResponse response ->
            Invariant.require(
                response.durableIndex() <= disk.getLastIndex(),
                "acknowledgement sent before its sync",
                response);
        default -> {}
      }
    }
  }
}
