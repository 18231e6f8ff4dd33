package io.revmirror.raft;

import io.revmirror.raft.message.AppendRequest;
import io.revmirror.raft.message.AppendResponse;

/**
 * What the leader knows about one follower's current incarnation, and its side of the rejoin rule.
 *
 * <p>A recovering follower counts toward no quorum. It is admitted once a barrier has committed: an
 * entry that the leader appended after it first saw the incarnation. A majority without the
 * follower therefore accepted this leader after the follower's start. So the log up to the barrier
 * has every entry that the follower's forgotten acknowledgements can help commit, and no candidate
 * that holds one of its forgotten votes can win. An incarnation that voted in this leader's cold
 * start needs no barrier, because that election proves the same.
 */
final class FollowerProgress {
  private final RaftContext context;
  private final int id;
  private final Replicator replicator;
  private boolean responded;
  private boolean connected;
  private long incarnation;
  private boolean verified;
  private long matchIndex;
  private long round;
  private long contactNanos;
  private long quorumContactNanos;
  private long admissionIndex;
  private boolean coldStartVoter;

  FollowerProgress(RaftContext context, int id, long probeIndex) {
    this.context = context;
    this.id = id;
    this.replicator = new Replicator(context, id, probeIndex);
    this.quorumContactNanos = context.getNowNanos();
  }

  void onResponse(AppendResponse response, Leader leader) {
    if (!responded || response.incarnation() != incarnation) {
      startIncarnation(response, leader);
    }
    connected = true;
    verified |= response.verified();
    matchIndex = Math.max(matchIndex, response.durableIndex());
    round = Math.max(round, response.round());
    contactNanos = context.getNowNanos();
    if (verified || coldStartVoter) {
      quorumContactNanos = contactNanos;
    }
    replicator.onResponse(response);
  }

  private void startIncarnation(AppendResponse response, Leader leader) {
    responded = true;
    incarnation = response.incarnation();
    verified = response.verified();
    matchIndex = 0;
    round = 0;
    coldStartVoter = leader.hasColdStartVote(id, incarnation);
    if (!verified) {
      admissionIndex = coldStartVoter ? leader.getTermStartIndex() : leader.appendNoOp();
    }
  }

  void onDisconnected() {
    connected = false;
  }

  void sendRequests(long leaderRound) {
    boolean admitted =
        responded
            && !verified
            && (coldStartVoter || context.log().getCommitIndex() >= admissionIndex);
    replicator.sendRequests(
        leaderRound, admitted ? new AppendRequest.Admission(incarnation, admissionIndex) : null);
  }

  long getQuorumMatchIndex() {
    return verified ? matchIndex : 0;
  }

  long getQuorumRound() {
    return verified ? round : 0;
  }

  /** Returns the time of the last response from an incarnation that needs no barrier. */
  long getQuorumContactNanos() {
    return quorumContactNanos;
  }

  RaftStatus.FollowerStatus getStatus() {
    return new RaftStatus.FollowerStatus(
        id, matchIndex, verified, connected && context.timeouts().isRecent(contactNanos));
  }
}
