package io.revmirror.raft;

import io.revmirror.raft.log.RaftLog;
import io.revmirror.raft.message.AppendResponse;
import io.revmirror.raft.message.RaftMessage;
import io.revmirror.raft.message.ReadIndexRequest;
import io.revmirror.raft.message.Resignation;
import io.revmirror.raft.model.EntryType;
import io.revmirror.raft.model.LogEntry;
import io.revmirror.raft.model.Member;
import io.revmirror.raft.model.Membership;

/**
 * The leader of one term. It replicates entries while it syncs them, and counts itself toward a
 * commit only for what it has synced. It resigns when a verified majority stops responding, needs
 * entries that its disk does not return, or may be the obstacle to another majority.
 *
 * <p>A majority that responds but makes no {@link SyncProgress} is by itself no reason to resign:
 * it still confirms reads, and could not commit under another leader either. The leader only stops
 * accepting proposals.
 */
final class Leader implements Role {
  private final RaftContext context;
  private final RaftLog log;
  private final Ballot coldStartVotes;
  private final FollowerSet followers;
  private final ReadIndexBatcher readBatcher;
  private final LeadershipTransfer transfer;
  private final SyncNotices notices;
  private final SyncProgress syncProgress;
  private final long termStartIndex;
  private long round;
  private long roundStartNanos;
  private long progressCount;
  private long progressNanos;
  private long quorumProgressNanos;
  private long quorumStallNanos;
  private long unblockedNanos;

  /** Starts the term; {@code coldStartVotes} is empty after a majority election. */
  Leader(RaftContext context, Ballot coldStartVotes) {
    this.context = context;
    this.log = context.log();
    this.coldStartVotes = coldStartVotes;
    followers = new FollowerSet(context);
    notices = new SyncNotices(context);
    syncProgress = new SyncProgress(context);
    readBatcher = new ReadIndexBatcher(context);
    transfer = new LeadershipTransfer(context, followers);
    termStartIndex =
        context.state().isVerified()
            ? appendEntry(EntryType.NO_OP, new byte[0])
            : appendMembership(
                log.getMembership().withIncarnations(coldStartVotes.getIncarnationsById()));
    context.state().markVerified();
    context.onLeaderFound();
    followers.updateMembers();
    progressNanos = context.getNowNanos();
    quorumProgressNanos = progressNanos;
    unblockedNanos = progressNanos;
    startRound();
  }

  @Override
  public int getLeaderId() {
    return context.getNodeId();
  }

  @Override
  public boolean hasActiveLeader() {
    return true;
  }

  FollowerSet getFollowers() {
    return followers;
  }

  LeadershipTransfer getTransfer() {
    return transfer;
  }

  long getTermStartIndex() {
    return termStartIndex;
  }

  long getMinMatchIndex() {
    return followers.getMinMatchIndex();
  }

  long getRound() {
    return round;
  }

  /** Returns the last round that a verified majority has answered. */
  long getConfirmedRound() {
    return followers.getMajorityValue(round, FollowerProgress::getQuorumRound);
  }

  /** Returns for how long no majority had made {@link SyncProgress}, at the last flush. */
  long getQuorumStallNanos() {
    return quorumStallNanos;
  }

  boolean isQuorumStalled() {
    return context.timeouts().isDiskStalled(quorumStallNanos);
  }

  private boolean hasCommittedInTerm() {
    return log.getCommitIndex() >= termStartIndex;
  }

  /** See {@link MembershipChanger}. */
  boolean canChangeMembership() {
    return hasCommittedInTerm() && log.isMembershipCommitted();
  }

  boolean hasColdStartVote(int id, long incarnation) {
    return coldStartVotes.hasGrantFromIncarnation(id, incarnation);
  }

  long appendEntry(EntryType type, byte[] payload) {
    long index = log.getLastIndex() + 1;
    log.append(new LogEntry(index, context.getTerm(), type, payload));
    return index;
  }

  long appendMembership(Membership membership) {
    long index = appendEntry(EntryType.MEMBERSHIP, membership.encode());
    followers.updateMembers();
    return index;
  }

  @Override
  public Role onMessage(int senderId, RaftMessage message) {
    FollowerProgress progress = followers.findProgress(senderId);
    if (progress != null) {
      switch (message) {
        case AppendResponse response -> progress.onResponse(response, this);
        case ReadIndexRequest request -> readBatcher.addRequest(senderId, request);
        default -> {}
      }
    }
    return this;
  }

  @Override
  public Role flush() {
    long contactNanos =
        followers.getMajorityValue(context.getNowNanos(), FollowerProgress::getQuorumContactNanos);
    if (context.timeouts().isQuorumLost(contactNanos) || isBlockedByLogRead()) {
      return resign();
    }
    updateQuorumStall();
    long oldCommitIndex = log.getCommitIndex();
    advanceCommitIndex();
    if (isBlockingOtherMajority(oldCommitIndex)) {
      return resign();
    }
    recordCommittedChange();
    recordAnnouncements();
    followers.appendDueBarriers(this);
    confirmReads();
    if (context.timeouts().hasHeartbeatIntervalElapsed(roundStartNanos)) {
      startRound();
    }
    followers.sendRequests(round);
    notices.announceSync(context.getNodeId(), log.getDurableIndex());
    transfer.flush();
    return this;
  }

  /**
   * Keeps the progress of earlier memberships, because a new majority may need a voter that has
   * always synced behind the commit index and so has shown none.
   */
  private void updateQuorumStall() {
    syncProgress.recordDurableIndex(log.getDurableIndex());
    long majorityNanos =
        followers.getMajorityValue(
            syncProgress.getProgressNanos(), FollowerProgress::getQuorumProgressNanos);
    quorumProgressNanos = Math.max(quorumProgressNanos, majorityNanos);
    quorumStallNanos = context.getNowNanos() - quorumProgressNanos;
  }

  /** Returns whether neither reads nor commits progress, and the followers can elect a leader. */
  private boolean isBlockedByLogRead() {
    long newProgressCount = log.getCompletedReadCount() + log.getCommitIndex();
    if (newProgressCount != progressCount
        || !log.isReading()
        || log.getCommitIndex() == log.getLastIndex()) {
      progressCount = newProgressCount;
      progressNanos = context.getNowNanos();
    }
    return context.timeouts().isReadHanging(context.getNowNanos() - progressNanos)
        && log.getMembership().hasMajority(followers::canFollowerVote);
  }

  /**
   * Returns whether commits have stopped, although the followers that sync would be a majority with
   * the silent ones. The former refuse every pre-vote as long as they hear this leader.
   *
   * <p>If the silent followers are down, the resignation gains nothing, but also costs no read:
   * they may have synced the uncommitted entries, so every read already waits. A leader whose own
   * disk works waits longer, and stays if it has never committed, so that elections do not repeat.
   */
  private boolean isBlockingOtherMajority(long oldCommitIndex) {
    long commitIndex = log.getCommitIndex();
    long nextCommitIndex = Math.max(commitIndex + 1, termStartIndex);
    if (commitIndex > oldCommitIndex
        || commitIndex == log.getLastIndex()
        || !log.getMembership()
            .hasMajority(id -> followers.hasSyncedOrIsSilent(id, nextCommitIndex))) {
      unblockedNanos = context.getNowNanos();
    }
    long blockedNanos = context.getNowNanos() - unblockedNanos;
    return log.getDurableIndex() < nextCommitIndex
        ? context.timeouts().isStallProlonged(blockedNanos)
        : hasCommittedInTerm() && context.timeouts().isSyncHanging(blockedNanos);
  }

  private Role resign() {
    for (RaftStatus.FollowerStatus follower : followers.getStatuses()) {
      context.outbox().send(follower.id(), new Resignation(context.getTerm()));
    }
    return new Follower(context);
  }

  /** Entries of earlier terms commit only together with one of this term. */
  private void advanceCommitIndex() {
    long index =
        followers.getMajorityValue(log.getDurableIndex(), FollowerProgress::getQuorumMatchIndex);
    if (index >= termStartIndex) {
      log.commitThrough(index);
    }
  }

  /** The commit index is not persisted, so a second entry tells a cold start about the commit. */
  private void recordCommittedChange() {
    if (!log.isMembershipCommitted()) {
      return;
    }
    Membership membership = log.getMembership();
    if (membership.leavingId() != Member.NONE) {
      appendMembership(membership.withRemovalCommitted());
      return;
    }
    for (Member member : membership.members()) {
      if (member.kind() == Member.Kind.PENDING_REPLICA) {
        appendMembership(membership.withMember(member.withKind(Member.Kind.REPLICA)));
        return;
      }
    }
  }

  private void recordAnnouncements() {
    if (context.announcements().isMissingFrom(log.getMembership()) && canChangeMembership()) {
      appendMembership(context.announcements().addTo(log.getMembership()));
    }
  }

  private void confirmReads() {
    ReadIndexRequest localRequest = context.reads().pollRequest(context.getTerm());
    if (localRequest != null) {
      readBatcher.addRequest(context.getNodeId(), localRequest);
    }
    readBatcher.confirmBatch(followers);
    // Until an entry of this term commits, the commit index may lag the previous leader's.
    if (hasCommittedInTerm() && readBatcher.canStartBatch()) {
      startRound();
      readBatcher.startBatch(round);
      readBatcher.confirmBatch(followers); // A sole voter needs no response.
    }
  }

  private void startRound() {
    round++;
    roundStartNanos = context.getNowNanos();
  }
}
