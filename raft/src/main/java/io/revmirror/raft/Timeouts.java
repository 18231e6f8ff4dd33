package io.revmirror.raft;

import io.revmirror.raft.message.VoteKind;
import java.util.random.RandomGenerator;

/**
 * The core's clock and every timeout derived from the configuration.
 *
 * <p>One tick advances the clock by at most two heartbeat intervals. A node that was itself paused
 * or starved of CPU therefore reads the messages waiting for it before any timeout expires.
 */
final class Timeouts {
  private static final int MAX_BACKOFF_SHIFT = 6;
  private static final int MAX_BACKOFF_ELECTION_TIMEOUTS = 16;
  private static final int MAX_INSTABILITY_SHIFT = 2;
  private static final int STABLE_LEADER_ELECTION_TIMEOUTS = 10;

  private final long heartbeatNanos;
  private final long electionNanos;
  private final RandomGenerator random;
  private long lastTickNanos;
  private long nowNanos;
  private int leaderlessTermCount;
  private int instabilityShift;
  private long leaderStableAtNanos;

  Timeouts(RaftConfig config, RandomGenerator random, long startNanos) {
    this.heartbeatNanos = config.heartbeatIntervalNanos();
    this.electionNanos = config.electionTimeoutNanos();
    this.random = random;
    this.lastTickNanos = startNanos;
  }

  void advanceClock(long tickNanos) {
    nowNanos += Math.clamp(tickNanos - lastTickNanos, 0, 2 * heartbeatNanos);
    lastTickNanos = tickNanos;
  }

  long getNowNanos() {
    return nowNanos;
  }

  /** Doubles the next election's timeouts, so that it can finish even if votes sync slowly. */
  void increaseBackoff() {
    leaderlessTermCount++;
  }

  void resetBackoff() {
    if (leaderlessTermCount > 0) {
      instabilityShift =
          isLeaderStable() ? 0 : Math.min(instabilityShift + 1, MAX_INSTABILITY_SHIFT);
      leaderStableAtNanos = nowNanos + STABLE_LEADER_ELECTION_TIMEOUTS * electionNanos;
    }
    leaderlessTermCount = 0;
  }

  private boolean isLeaderStable() {
    return nowNanos >= leaderStableAtNanos;
  }

  /**
   * Returns the silence after which a leader or its majority counts as lost. It doubles while
   * leaders follow each other quickly, because on an overloaded machine each new one stalls as it
   * warms up.
   */
  private long getLeaderTimeoutNanos() {
    return isLeaderStable() ? electionNanos : electionNanos << instabilityShift;
  }

  private long applyBackoff(long nanos) {
    int shift = Math.clamp(leaderlessTermCount - 1L, 0, MAX_BACKOFF_SHIFT);
    return Math.min(nanos << shift, MAX_BACKOFF_ELECTION_TIMEOUTS * electionNanos);
  }

  boolean hasHeartbeatIntervalElapsed(long sinceNanos) {
    return nowNanos - sinceNanos >= heartbeatNanos;
  }

  boolean hasElectionTimeoutElapsed(long sinceNanos) {
    return nowNanos - sinceNanos >= electionNanos;
  }

  /** Returns whether a peer last heard at {@code contactNanos} is presumed to be running. */
  boolean isRecent(long contactNanos) {
    return nowNanos - contactNanos < electionNanos - heartbeatNanos;
  }

  /** Returns when a follower that hears nothing more presumes the leader lost. */
  long getLeaderDeadline() {
    return nowNanos + applyBackoff(getLeaderTimeoutNanos());
  }

  /** Returns until when messages may still arrive that a peer sent before it disconnected. */
  long getLateMessageDeadline() {
    return nowNanos + heartbeatNanos / 2;
  }

  /** Returns how long the follower of {@code rank} lets others go first, to avoid split votes. */
  long getCampaignDelayNanos(int rank) {
    return heartbeatNanos * (1 + 3L * rank) / 5;
  }

  /** Returns when a candidate abandons a voting round that starts now. */
  long drawVoteDeadline(VoteKind kind) {
    long minimumNanos = kind == VoteKind.PRE_VOTE ? electionNanos : applyBackoff(electionNanos / 4);
    return nowNanos + minimumNanos + random.nextLong(minimumNanos);
  }

  boolean isQuorumLost(long contactNanos) {
    return nowNanos - contactNanos >= getLeaderTimeoutNanos() * 3 / 2;
  }

  /** Returns whether any leader that had no majority since {@code sinceNanos} has resigned. */
  boolean hasMaxQuorumTimeoutElapsed(long sinceNanos) {
    return nowNanos - sinceNanos >= 2 * (electionNanos << MAX_INSTABILITY_SHIFT);
  }

  /** It far exceeds a slow read, because a resignation evicts the cached entries. */
  boolean isReadHanging(long readDelayNanos) {
    return readDelayNanos >= 32 * electionNanos;
  }

  /** Uses half the timeout of a read, so it holds first if both began to hang together. */
  boolean isSyncHanging(long syncDelayNanos) {
    return isReadHanging(2 * syncDelayNanos);
  }

  boolean isDiskStalled(long writeDelayNanos) {
    return writeDelayNanos >= 4 * electionNanos;
  }

  /** Returns whether a stall has outlasted {@link #isDiskStalled} by as long as a failover may. */
  boolean isStallProlonged(long stallNanos) {
    return isDiskStalled(stallNanos / 2);
  }
}
