package io.revmirror.raft;

import io.revmirror.raft.log.RaftLog;
import io.revmirror.raft.message.SyncNotice;
import io.revmirror.raft.model.Member;
import io.revmirror.raft.model.Membership;
import java.util.HashMap;
import java.util.Map;

/**
 * The {@link SyncNotice}s of one term. From them a follower learns of a commit when the leader
 * does, instead of half a round trip later.
 *
 * <p>Safety: a follower applies the leader's own commit rule to the same facts. Its log is a prefix
 * of the leader's once it has an entry of this term, so its membership is one that the leader had
 * after appending that entry.
 */
final class SyncNotices {
  private final RaftContext context;
  private final Map<Integer, SyncNotice> noticesById = new HashMap<>();
  private long announcedIndex;

  SyncNotices(RaftContext context) {
    this.context = context;
  }

  /** Announces {@code durableIndex} to the followers of {@code leaderId}, if this node counts. */
  void announceSync(int leaderId, long durableIndex) {
    PersistentState state = context.state();
    Membership membership = context.getMembership();
    int nodeId = context.getNodeId();
    if (durableIndex <= announcedIndex || !state.isVerified() || !membership.isVoter(nodeId)) {
      return;
    }
    announcedIndex = durableIndex;
    SyncNotice notice = new SyncNotice(state.getTerm(), state.getIncarnation(), durableIndex);
    addNotice(nodeId, notice);
    for (Member member : membership.members()) {
      if (member.id() != leaderId && member.id() != nodeId) {
        context.outbox().send(member.id(), notice);
      }
    }
  }

  void addNotice(int senderId, SyncNotice notice) {
    noticesById.put(senderId, notice);
  }

  /** Commits what a majority has announced, up to {@code receivedIndex}. */
  void advanceCommitIndex(long receivedIndex) {
    RaftLog log = context.log();
    long index =
        Math.min(receivedIndex, context.getMembership().getMajorityValue(this::getQuorumIndex));
    if (index > log.getCommitIndex() && log.getPosition(index).term() == context.getTerm()) {
      log.commitThrough(index);
    }
  }

  private long getQuorumIndex(int id) {
    SyncNotice notice = noticesById.get(id);
    return notice != null && context.getMembership().hasIncarnation(id, notice.incarnation())
        ? notice.durableIndex()
        : 0;
  }
}
