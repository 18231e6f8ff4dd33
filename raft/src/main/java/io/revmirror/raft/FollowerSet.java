package io.revmirror.raft;

import io.revmirror.raft.model.Member;
import io.revmirror.raft.model.Membership;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The progress of all other members, and the majorities computed from it. */
final class FollowerSet {
  private final RaftContext context;
  private final Map<Integer, FollowerProgress> progressById = new TreeMap<>();

  FollowerSet(RaftContext context) {
    this.context = context;
  }

  /**
   * Follows the latest membership. Call it right after appending an entry. A pending replica gets
   * no entries, so a node whose own log lists it as a replica knows that the addition is committed.
   */
  void updateMembers() {
    Membership membership = context.getMembership();
    long probeIndex = context.log().getLastIndex() - 1;
    progressById.keySet().removeIf(id -> membership.findMember(id) == null);
    for (Member member : membership.members()) {
      if (member.id() != context.getNodeId() && member.kind() != Member.Kind.PENDING_REPLICA) {
        progressById.computeIfAbsent(
            member.id(), id -> new FollowerProgress(context, id, probeIndex));
      }
    }
  }

  @Nullable FollowerProgress findProgress(int id) {
    return progressById.get(id);
  }

  void onDisconnected(int id) {
    FollowerProgress progress = progressById.get(id);
    if (progress != null) {
      progress.onDisconnected();
    }
  }

  void appendDueBarriers(Leader leader) {
    for (FollowerProgress progress : progressById.values()) {
      progress.appendBarrierIfDue(leader);
    }
  }

  void sendRequests(long round) {
    for (FollowerProgress progress : progressById.values()) {
      progress.sendRequests(round);
    }
  }

  /** Returns the value that a majority has reached; the leader counts only if it is a voter. */
  long getMajorityValue(long leaderValue, ToLongFunction<FollowerProgress> followerValue) {
    return context
        .getMembership()
        .getMajorityValue(
            id ->
                id == context.getNodeId()
                    ? leaderValue
                    : followerValue.applyAsLong(Objects.requireNonNull(progressById.get(id))));
  }

  /** Returns an index through which every follower has the log, except unhealthy replicas. */
  long getMinMatchIndex() {
    long minIndex = Long.MAX_VALUE;
    for (Map.Entry<Integer, FollowerProgress> follower : progressById.entrySet()) {
      int id = follower.getKey();
      if (!context.getMembership().isReplica(id) || isHealthy(id)) {
        minIndex = Math.min(minIndex, follower.getValue().getQuorumMatchIndex());
      }
    }
    return minIndex;
  }

  /** Returns whether {@code id} is the leader, or a verified follower that responded recently. */
  boolean isHealthy(int id) {
    FollowerProgress progress = progressById.get(id);
    return id == context.getNodeId()
        || (progress != null && progress.getStatus().verified() && progress.getStatus().active());
  }

  /** Returns whether {@code id} is a healthy follower whose disk can still record a vote. */
  boolean canFollowerVote(int id) {
    FollowerProgress progress = progressById.get(id);
    return progress != null && isHealthy(id) && !progress.isSyncHanging();
  }

  /**
   * Returns whether {@code id} is a follower that has synced {@code index}, or that is silent and
   * may only lack a link to this leader.
   */
  boolean hasSyncedOrIsSilent(int id, long index) {
    FollowerProgress progress = progressById.get(id);
    return progress != null
        && (progress.getQuorumMatchIndex() >= index || !progress.getStatus().active());
  }

  List<RaftStatus.FollowerStatus> getStatuses() {
    return progressById.values().stream().map(FollowerProgress::getStatus).toList();
  }
}
