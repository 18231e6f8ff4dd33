package io.revmirror.raft;

import io.revmirror.raft.log.RaftLog;
import io.revmirror.raft.message.AppendRequest;
import io.revmirror.raft.message.AppendResponse;
import io.revmirror.raft.message.RaftMessage;
import io.revmirror.raft.message.ReadIndexRequest;
import io.revmirror.raft.message.ReadIndexResponse;
import io.revmirror.raft.message.Resignation;
import io.revmirror.raft.message.SyncNotice;
import io.revmirror.raft.message.TimeoutNow;
import io.revmirror.raft.message.VoteKind;
import io.revmirror.raft.model.LogEntry;
import io.revmirror.raft.model.Member;
import io.revmirror.raft.model.Membership;
import org.jspecify.annotations.Nullable;

/**
 * A node that copies the leader's log: a voter, a learner, a replica or a recovering node.
 *
 * <p>It acknowledges only entries that it has matched against this leader's log and synced.
 * Heartbeats are answered without waiting for the disk. It never assumes that its committed entries
 * match: after a rollback or a snapshot download, it may be following a deposed leader.
 */
final class Follower implements Role {
  private final RaftContext context;
  private final RaftLog log;
  private final SyncNotices notices;
  private int leaderId = Member.NONE;

  /** The last leader or outdated candidate, whose campaign this node does not wait for. */
  private int unrankedId = Member.NONE;

  private long contactNanos;
  private long leaderDeadlineNanos;
  private long lateMessageDeadlineNanos;
  private long receivedIndex;
  private long leaderCommitIndex;
  private long acknowledgedIndex;
  private long round;
  private AppendRequest.@Nullable Admission admission;
  private AppendResponse.@Nullable Rejection rejection;
  private boolean responseDue;

  Follower(RaftContext context) {
    this.context = context;
    this.log = context.log();
    notices = new SyncNotices(context);
    restartTimeout();
  }

  void restartTimeout() {
    leaderDeadlineNanos = context.timeouts().getLeaderDeadline();
  }

  /** Stops waiting for a leader. The pre-vote makes this harmless if one is still active. */
  void expireTimeout() {
    leaderId = Member.NONE;
    leaderDeadlineNanos = context.getNowNanos();
    lateMessageDeadlineNanos = context.timeouts().getLateMessageDeadline();
  }

  /** Stops waiting for a candidate that has deposed the leader, but whose log may not win. */
  void onOutdatedCandidate(int candidateId) {
    if (leaderId == Member.NONE && !context.state().hasVoted()) {
      unrankedId = candidateId;
      leaderDeadlineNanos = Math.min(leaderDeadlineNanos, context.getNowNanos());
    }
  }

  /** Returns whether the leader has committed entries that it has not yet sent to this node. */
  boolean isCatchingUp() {
    return receivedIndex < leaderCommitIndex;
  }

  @Override
  public int getLeaderId() {
    return leaderId;
  }

  @Override
  public boolean hasActiveLeader() {
    return leaderId != Member.NONE
        && context.getNowNanos() < leaderDeadlineNanos
        && context.timeouts().isRecent(contactNanos);
  }

  @Override
  public Role onMessage(int senderId, RaftMessage message) {
    switch (message) {
      case AppendRequest request -> onAppendRequest(senderId, request);
      case ReadIndexResponse response -> context.reads().onResponse(response);
      case SyncNotice notice -> notices.addNotice(senderId, notice);
      case Resignation _ -> expireTimeout();
      case TimeoutNow _ when isVerifiedInTerm() -> {
        // A transfer that was meant for another host of this node id finds an outdated log.
        return new Candidate(context, VoteKind.MAJORITY, new Ballot());
      }
      default -> {}
    }
    return this;
  }

  /** Returns whether this node is verified and its log is a prefix of the leader's. */
  private boolean isVerifiedInTerm() {
    return context.state().isVerified()
        && receivedIndex > 0
        && log.getLastPosition().term() == context.getTerm();
  }

  private void onAppendRequest(int senderId, AppendRequest request) {
    context.onLeaderFound();
    leaderId = senderId;
    unrankedId = senderId;
    leaderCommitIndex = request.commitIndex();
    if (context.getNowNanos() >= lateMessageDeadlineNanos) {
      contactNanos = context.getNowNanos();
      restartTimeout();
    }
    responseDue |= request.round() > round;
    if (request.round() >= round) {
      round = request.round();
      admission = request.admission(); // A later round withdraws an admission by omitting it.
    }
    if (log.isBacklogged()) {
      return;
    }
    if (log.contains(request.previous())) {
      acceptEntries(request);
      context.checkIncarnation();
    } else {
      rejectEntries(request);
    }
  }

  private void acceptEntries(AppendRequest request) {
    for (LogEntry entry : request.entries()) {
      if (!log.contains(entry.getPosition())) {
        if (entry.index() <= log.getCommitIndex()) {
          return;
        }
        log.append(entry);
      }
    }
    long oldCommitIndex = log.getCommitIndex();
    receivedIndex = Math.max(receivedIndex, request.previous().index() + request.entries().size());
    log.commitThrough(Math.min(request.commitIndex(), receivedIndex));
    rejection = null;
    // A probe is answered now, entries after their sync, and a commit notification not at all.
    responseDue |= request.entries().isEmpty() && log.getCommitIndex() == oldCommitIndex;
  }

  private void rejectEntries(AppendRequest request) {
    long previousIndex = request.previous().index();
    rejection =
        new AppendResponse.Rejection(previousIndex, log.findPossibleMatch(request.previous()));
    responseDue = true;
    if (previousIndex == request.baseIndex() && previousIndex > log.getCommitIndex()) {
      context.outbox().requireSnapshot(previousIndex);
    }
  }

  @Override
  public Role flush() {
    if (context.isReplica()) {
      // Others learn of the loss by campaigning. Clients must not wait at a node that is cut off.
      leaderId = context.getNowNanos() > leaderDeadlineNanos ? Member.NONE : leaderId;
    } else if (isCampaignDue()) {
      return new Candidate(context, VoteKind.PRE_VOTE, new Ballot()).flush();
    }
    if (leaderId != Member.NONE) {
      sendAcknowledgement();
      notices.announceSync(leaderId, acknowledgedIndex);
      notices.advanceCommitIndex(receivedIndex);
      forwardReads();
    }
    return this;
  }

  private void sendAcknowledgement() {
    PersistentState state = context.state();
    long durableIndex = Math.min(receivedIndex, log.getDurableIndex());
    if (!state.isVerified() && isAdmitted(durableIndex)) {
      state.tryVote(leaderId); // Stands in for any forgotten vote in this term.
      state.markVerified();
      responseDue = true;
    }
    if (responseDue || durableIndex > acknowledgedIndex) {
      AppendResponse response =
          new AppendResponse(
              state.getTerm(),
              state.recordIncarnation(),
              state.isVerified(),
              round,
              receivedIndex,
              durableIndex,
              log.getStoredIndex(),
              rejection);
      context.outbox().send(leaderId, response);
      acknowledgedIndex = durableIndex;
      rejection = null;
      responseDue = false;
    }
  }

  private boolean isAdmitted(long durableIndex) {
    return admission != null
        && admission.incarnation() == context.state().getIncarnation()
        && durableIndex >= admission.index();
  }

  /**
   * A read index refers to the leader's log. A node of another history has applied other entries up
   * to that index, unless its log has matched the leader's and has an entry of its term.
   */
  private void forwardReads() {
    ReadIndexRequest request =
        isVerifiedInTerm() ? context.reads().pollRequest(context.getTerm()) : null;
    if (request != null) {
      context.outbox().send(leaderId, request);
    }
  }

  /**
   * A node with an unfinished write does not campaign: it could depose others but never win. Nodes
   * without a vote do, because a cold start can only elect the most current log.
   */
  private boolean isCampaignDue() {
    long overdueNanos = context.getNowNanos() - leaderDeadlineNanos;
    if (overdueNanos < 0
        || !context.state().isFullyPersisted()
        || !context.isEligible(log.getLastPosition())) {
      return false;
    }
    Membership membership = context.getMembership();
    int rank = context.campaignOrder().getRank(membership, context.getNodeId(), unrankedId);
    if (log.getDeliveredIndex() < log.getCommitIndex()) {
      // As leader, this node would accept nothing until it had applied its backlog.
      rank += membership.members().size();
    }
    return membership.hasVoters() && overdueNanos >= context.timeouts().getCampaignDelayNanos(rank);
  }
}
