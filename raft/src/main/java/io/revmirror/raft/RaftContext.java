package io.revmirror.raft;

import io.revmirror.raft.log.RaftLog;
import io.revmirror.raft.model.DiskState;
import io.revmirror.raft.model.LogPosition;
import io.revmirror.raft.model.Membership;
import io.revmirror.raft.model.RecoveredState;
import io.revmirror.raft.model.VouchedLog;
import java.util.random.RandomGenerator;

/** The state that outlives role changes. Every role works on the same instance. */
record RaftContext(
    RaftConfig config,
    long minLogTerm,
    RandomGenerator random,
    Timeouts timeouts,
    RaftLog log,
    PersistentState state,
    Outbox outbox,
    LocalReads reads,
    ColdStartRule coldStart,
    PossibleVoterRule possibleVoters,
    LineageRule lineage,
    DivergenceRule divergence,
    CampaignOrder campaignOrder,
    PeerAnnouncements announcements) {

  static RaftContext create(
      RaftConfig config,
      RecoveredState recovered,
      RandomGenerator random,
      long nowNanos,
      long minLogTerm) {
    RaftLog log =
        new RaftLog(
            recovered.snapshot(), recovered.log(), config.maxAppendBytes(), config.maxCacheBytes());
    Timeouts timeouts = new Timeouts(config, random, nowNanos);
    return new RaftContext(
        config,
        minLogTerm,
        random,
        timeouts,
        log,
        new PersistentState(config.nodeId(), recovered, log, random),
        new Outbox(),
        new LocalReads(random.nextLong(), timeouts),
        new ColdStartRule(config.nodeId()),
        new PossibleVoterRule(),
        new LineageRule(),
        new DivergenceRule(log, timeouts),
        new CampaignOrder(),
        new PeerAnnouncements());
  }

  int getNodeId() {
    return config.nodeId();
  }

  long getTerm() {
    return state.getTerm();
  }

  long getNowNanos() {
    return timeouts.getNowNanos();
  }

  Membership getMembership() {
    return log.getMembership();
  }

  boolean isReplica() {
    return getMembership().isReplica(getNodeId());
  }

  /**
   * Returns whether a log that ends at {@code lastPosition} has reached this cluster's founding.
   */
  boolean isEligible(LogPosition lastPosition) {
    return lastPosition.term() >= minLogTerm;
  }

  void advanceTerm(long term) {
    state.advanceTerm(term);
    timeouts.increaseBackoff();
  }

  /**
   * Makes a verified node recovering unless its log names its incarnation. A marker covers only
   * what its own host synced, and the node id may have run on another host since.
   */
  void checkIncarnation() {
    long loggedIncarnation = getMembership().getIncarnation(getNodeId());
    if (loggedIncarnation == state.getIncarnation()) {
      return;
    }
    if (isSupersededBy(log.getLastPosition(), loggedIncarnation)) {
      state.markSuperseded(random.nextLong());
    } else if (state.isVerified()) {
      state.markRecovering(random.nextLong());
    }
  }

  /**
   * Records a peer's report, and marks the disk as superseded if the {@link LineageRule} says so.
   *
   * @return whether the disk state changed
   */
  boolean checkLineage(int peerId, LogPosition lastPosition, long loggedIncarnation) {
    boolean supersedes =
        !getMembership().isReplica(peerId)
            && isSupersededBy(lastPosition, loggedIncarnation)
            && !isAbandonedLog(peerId, lastPosition, loggedIncarnation);
    lineage.setReport(peerId, supersedes);
    if (!supersedes || !lineage.hasEnoughReports(state.isVerified(), getMembership())) {
      return false;
    }
    state.markSuperseded(random.nextLong());
    return true;
  }

  /**
   * Returns whether a log that ends at {@code lastPosition} is at least as current as this node's,
   * and names an incarnation that never ran on this undamaged disk.
   */
  private boolean isSupersededBy(LogPosition lastPosition, long loggedIncarnation) {
    return loggedIncarnation != Membership.NO_INCARNATION
        && isEligible(lastPosition)
        && state.getDiskState() != DiskState.DAMAGED
        && !state.isInLineage(loggedIncarnation)
        && lastPosition.compareTo(log.getLastPosition()) >= 0;
  }

  /**
   * Returns whether a peer's log continues a history that a {@code vouch} of 0.5.0 abandoned. The
   * peer was absent from the vouch that this node's log follows and has not been admitted since,
   * and its log follows another vouch in which this disk had no part. Its higher term does not make
   * it current.
   */
  boolean isAbandonedLog(int peerId, LogPosition lastPosition, long loggedIncarnation) {
    Membership membership = getMembership();
    boolean isKnown =
        membership.findMember(peerId) != null
            || membership.leavingId() == peerId
            || membership.removedIds().contains(peerId);
    return isKnown
        && membership.getIncarnation(peerId) == Membership.NO_INCARNATION
        && !state.isInLineage(loggedIncarnation)
        && VouchedLog.isOfHigherVouch(lastPosition.term(), log.getLastPosition().term());
  }

  /** Ends everything that applies only while the cluster has no leader. */
  void onLeaderFound() {
    timeouts.resetBackoff();
    coldStart.clearUnreachableIds();
  }
}
