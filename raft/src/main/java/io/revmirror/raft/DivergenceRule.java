package io.revmirror.raft;

import io.revmirror.raft.log.RaftLog;
import io.revmirror.raft.message.AppendRequest;
import io.revmirror.raft.model.EntryType;
import io.revmirror.raft.model.LogEntry;
import io.revmirror.raft.model.LogPosition;
import io.revmirror.raft.model.Member;
import io.revmirror.raft.model.Membership;

/**
 * Recognizes a leader of another history, and decides when this node is the divergent one.
 *
 * <p>Two copies of a cluster can commit different entries in different terms, or even at equal
 * positions, which Raft takes for equal logs. One of them has then had a cold start of its own, so
 * their memberships name different incarnations from there on.
 */
final class DivergenceRule {
  private final RaftLog log;
  private final Timeouts timeouts;
  private LogPosition commitHint = LogPosition.ZERO;
  private int refusedId = Member.NONE;
  private long refusedTerm;
  private long firstRefusalNanos;

  DivergenceRule(RaftLog log, Timeouts timeouts) {
    this.log = log;
    this.timeouts = timeouts;
  }

  void setCommitHint(LogPosition position) {
    commitHint = position;
  }

  /** Returns whether {@code request}, of any term, proves that its sender has another history. */
  boolean hasOtherHistory(int senderId, AppendRequest request) {
    AppendRequest.Fingerprint fingerprint = request.fingerprint();
    if (fingerprint != null
        && log.getLastPosition().term() == request.term()
        && !log.getMembership().hasIncarnation(senderId, fingerprint.leaderIncarnation())) {
      return true; // Another leader wrote this log's entries of that term.
    }
    if (!log.contains(request.previous())) {
      return contradictsCommits(request, request.previous());
    }
    long sharedIndex = request.previous().index();
    long leaderSum = fingerprint == null ? RaftLog.UNKNOWN_SUM : fingerprint.incarnationSum();
    for (LogEntry entry : request.entries()) {
      if (!log.contains(entry.getPosition())) {
        if (contradictsCommits(request, entry.getPosition())) {
          return true;
        }
        break;
      }
      sharedIndex = entry.index();
      if (entry.type() == EntryType.MEMBERSHIP) {
        leaderSum = Membership.decode(entry.payload()).sumIncarnations();
      }
    }
    long ownSum = log.sumIncarnationsAt(sharedIndex);
    return ownSum != leaderSum && ownSum != RaftLog.UNKNOWN_SUM && leaderSum != RaftLog.UNKNOWN_SUM;
  }

  /** A deposed leader may contradict committed entries, but not with one that it has committed. */
  private boolean contradictsCommits(AppendRequest request, LogPosition leaderPosition) {
    return leaderPosition.index() <= request.commitIndex()
        && log.contradictsEntriesThrough(getKnownCommitIndex(), leaderPosition);
  }

  private long getKnownCommitIndex() {
    return commitHint.index() > log.getCommitIndex() && log.contains(commitHint)
        ? commitHint.index()
        : log.getCommitIndex();
  }

  /**
   * Records the refusal of a leader. Returns whether this node is the divergent one: that leader
   * has lasted longer than it could without a majority, and this node has had no other meanwhile.
   */
  boolean recordRefusal(int senderId, long term, boolean hasOtherLeader) {
    if (hasOtherLeader || senderId != refusedId || term != refusedTerm) {
      refusedId = senderId;
      refusedTerm = term;
      firstRefusalNanos = timeouts.getNowNanos();
    }
    return timeouts.hasMaxQuorumTimeoutElapsed(firstRefusalNanos);
  }
}
