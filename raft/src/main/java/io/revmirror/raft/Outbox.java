package io.revmirror.raft;

import io.revmirror.raft.message.OutboundMessage;
import io.revmirror.raft.message.RaftMessage;
import io.revmirror.raft.message.VoteResponse;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Messages for the driver, and votes that wait for the write that records them. */
final class Outbox {
  private record HeldVote(long sequence, OutboundMessage message) {}

  private List<OutboundMessage> messages = new ArrayList<>();
  private @Nullable HeldVote heldVote;
  private long requiredSnapshotIndex;

  void send(int recipientId, RaftMessage message) {
    messages.add(new OutboundMessage(recipientId, message));
  }

  /** Sends {@code vote} once write {@code sequence} is persisted. It supersedes any held vote. */
  void sendAfterWrite(long sequence, int recipientId, VoteResponse vote) {
    heldVote = new HeldVote(sequence, new OutboundMessage(recipientId, vote));
  }

  List<OutboundMessage> drainMessages(long persistedSequence) {
    if (heldVote != null && heldVote.sequence() <= persistedSequence) {
      messages.add(heldVote.message());
      heldVote = null;
    }
    List<OutboundMessage> drained = messages;
    messages = new ArrayList<>();
    return drained;
  }

  void requireSnapshot(long index) {
    requiredSnapshotIndex = index;
  }

  long drainRequiredSnapshotIndex() {
    long index = requiredSnapshotIndex;
    requiredSnapshotIndex = 0;
    return index;
  }
}
