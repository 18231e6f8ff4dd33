package io.revmirror.raft;

import io.revmirror.raft.message.AppendRequest;
import io.revmirror.raft.message.AppendResponse;
import io.revmirror.raft.model.Membership;

/**
 * What the leader knows about one follower's current incarnation, and its side of the rejoin rule.
 *
 * <p>A recovering follower counts toward no quorum. It is admitted once a barrier has committed: an
 * entry that the leader appended after it first saw the incarnation. A majority without the
 * follower therefore accepted this leader after the follower's start. So the log up to the barrier
 * has every entry that the follower's forgotten acknowledgements can help commit, and no candidate
 * that holds one of its forgotten votes can win. An incarnation that voted in this leader's cold
 * start needs no barrier, because that election proves the same.
 *
 * <p>The barrier is a membership that names the incarnation, and only the named one counts. Every
 * later leader has that entry, so a former host of the node id helps neither to elect nor to
 * commit.
 *
 * <p>Even an uncommitted barrier supersedes the other disks of that node id. So it waits until a
 * verified majority has answered a round that began after the leader saw the incarnation. The
 * voters with this leader's uncommitted barriers then stay a minority.
 */
final class FollowerProgress {
  private final RaftContext context;
  private final int id;
  private final Replicator replicator;
  private final SyncProgress quorumProgress;
  private boolean responded;
  private boolean connected;
  private long incarnation;
  private boolean verified;
  private long matchIndex;
  private long storedIndex;
  private long round;
  private long contactNanos;
  private long quorumContactNanos;
  private long admissionIndex = Long.MAX_VALUE;
  private boolean isBarrierPending;
  private boolean coldStartVoter;

  /** The time of the last response that reported a completed sync, or no unsynced entry. */
  private long syncProgressNanos;

  /** The leader's round at the last change of {@link #incarnation} or {@link #verified}. */
  private long changeRound;

  FollowerProgress(RaftContext context, int id, long probeIndex) {
    this.context = context;
    this.id = id;
    this.replicator = new Replicator(context, id, probeIndex);
    this.quorumProgress = new SyncProgress(context);
    this.quorumContactNanos = context.getNowNanos();
  }

  void onResponse(AppendResponse response, Leader leader) {
    if (!responded || response.incarnation() != incarnation || (verified && !response.verified())) {
      if (responded && response.round() <= changeRound) {
        return; // A delayed response must not reinstate a superseded incarnation.
      }
      startIncarnation(response, leader);
    }
    if (!verified
        && response.verified()
        && context.getMembership().hasIncarnation(id, incarnation)) {
      verified = true;
      matchIndex = 0; // What it acknowledged while recovering does not count.
      changeRound = leader.getRound();
    }
    connected = true;
    if (response.durableIndex() > matchIndex
        || response.durableIndex() == response.receivedIndex()) {
      syncProgressNanos = context.getNowNanos();
    }
    matchIndex = Math.max(matchIndex, response.durableIndex());
    quorumProgress.recordDurableIndex(getQuorumMatchIndex());
    if (response.round() >= round) {
      round = response.round();
      storedIndex = response.storedIndex();
    }
    contactNanos = context.getNowNanos();
    if (verified || coldStartVoter) {
      quorumContactNanos = contactNanos;
    }
    replicator.onResponse(response);
  }

  private void startIncarnation(AppendResponse response, Leader leader) {
    incarnation = response.incarnation();
    verified = false;
    changeRound = leader.getRound();
    matchIndex = 0;
    round = 0;
    coldStartVoter = !responded && leader.hasColdStartVote(id, incarnation);
    responded = true;
    boolean needsAdmission = !response.verified() && incarnation != Membership.NO_INCARNATION;
    admissionIndex = needsAdmission && coldStartVoter ? leader.getTermStartIndex() : Long.MAX_VALUE;
    isBarrierPending = needsAdmission && !coldStartVoter;
  }

  void appendBarrierIfDue(Leader leader) {
    if (isBarrierPending && leader.getConfirmedRound() > changeRound) {
      isBarrierPending = false;
      admissionIndex =
          leader.appendMembership(context.getMembership().withIncarnation(id, incarnation));
    }
  }

  void onDisconnected() {
    connected = false;
  }

  void sendRequests(long leaderRound) {
    boolean admitted =
        !verified && (coldStartVoter || context.log().getCommitIndex() >= admissionIndex);
    replicator.sendRequests(
        leaderRound, admitted ? new AppendRequest.Admission(incarnation, admissionIndex) : null);
  }

  long getQuorumMatchIndex() {
    return verified ? matchIndex : 0;
  }

  /** Returns an upper bound on what the follower had announced before {@code leaderRound} began. */
  long getMaxAnnouncedIndex(long leaderRound) {
    return getQuorumRound() >= leaderRound ? storedIndex : Long.MAX_VALUE;
  }

  long getQuorumRound() {
    return verified ? round : 0;
  }

  /** Returns the time of the last response from an incarnation that needs no barrier. */
  long getQuorumContactNanos() {
    return quorumContactNanos;
  }

  /** See {@link SyncProgress}. */
  long getQuorumProgressNanos() {
    return quorumProgress.getProgressNanos();
  }

  boolean isSyncHanging() {
    return context.timeouts().isSyncHanging(context.getNowNanos() - syncProgressNanos);
  }

  RaftStatus.FollowerStatus getStatus() {
    return new RaftStatus.FollowerStatus(
        id, matchIndex, verified, connected && context.timeouts().isRecent(contactNanos));
  }
}
