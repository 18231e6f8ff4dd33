package io.revmirror.raft;

import io.revmirror.raft.log.RaftLog;
import io.revmirror.raft.message.TimeoutNow;
import io.revmirror.raft.model.Member;
import java.util.Comparator;
import java.util.Optional;

/**
 * Hands leadership to a follower once that follower has the whole log and all of it is committed,
 * so that no proposal is left with an unknown outcome. It is abandoned after an election timeout.
 */
final class LeadershipTransfer {
  private final RaftContext context;
  private final FollowerSet followers;
  private int targetId = Member.NONE;
  private long startNanos;
  private boolean timeoutNowSent;

  LeadershipTransfer(RaftContext context, FollowerSet followers) {
    this.context = context;
    this.followers = followers;
  }

  boolean isInProgress() {
    return targetId != Member.NONE;
  }

  /**
   * Starts a transfer to {@code requestedId}, or to the most current fast voter for {@link
   * Member#NONE}. Returns false if there is no such healthy voter.
   */
  boolean tryStart(int requestedId) {
    Optional<RaftStatus.FollowerStatus> target =
        followers.getStatuses().stream()
            .filter(status -> requestedId == Member.NONE || status.id() == requestedId)
            .filter(status -> context.getMembership().isVoter(status.id()))
            .filter(status -> followers.isHealthy(status.id()))
            .max(
                Comparator.comparing(this::isFast)
                    .thenComparingLong(RaftStatus.FollowerStatus::matchIndex));
    if (target.isPresent()) {
      targetId = target.get().id();
      startNanos = context.getNowNanos();
      timeoutNowSent = false;
    }
    return target.isPresent();
  }

  private boolean isFast(RaftStatus.FollowerStatus follower) {
    return !context.campaignOrder().isSlow(follower.id());
  }

  void flush() {
    if (!isInProgress() && !(isLeaderUnfit() && tryStart(Member.NONE))) {
      return;
    }
    FollowerProgress target = followers.findProgress(targetId);
    RaftLog log = context.log();
    if (target == null || context.timeouts().hasElectionTimeoutElapsed(startNanos)) {
      targetId = Member.NONE;
    } else if (!timeoutNowSent
        && Math.min(target.getQuorumMatchIndex(), log.getCommitIndex()) == log.getLastIndex()) {
      context.outbox().send(targetId, new TimeoutNow(context.getTerm()));
      timeoutNowSent = true;
    }
  }

  /** Returns whether the leader is no longer a voter, or its disk stalls while others' do not. */
  private boolean isLeaderUnfit() {
    RaftLog log = context.log();
    long writeDelayNanos = context.state().getWriteDelayNanos(context.getNowNanos());
    return (log.isMembershipCommitted() && !log.getMembership().isVoter(context.getNodeId()))
        || (context.timeouts().isDiskStalled(writeDelayNanos)
            && log.getCommitIndex() > log.getDurableIndex());
  }
}
