package io.revmirror.raft;

import io.revmirror.raft.model.DiskState;
import io.revmirror.raft.model.Membership;
import java.util.List;

/**
 * A node's consensus state, for operators.
 *
 * @param leaderId 0 if no leader is known
 * @param followers the other members' progress; empty unless this node leads
 * @param unreachableIds the nodes that a cold start needs and that did not answer this node's last
 *     pre-vote; empty while a leader is known
 */
public record RaftStatus(
    Role role,
    DiskState diskState,
    long term,
    int leaderId,
    long commitIndex,
    long lastIndex,
    Membership membership,
    List<FollowerStatus> followers,
    List<Integer> unreachableIds) {

  /** A node's role as reported to operators. */
  public enum Role {
    LEADER,
    CANDIDATE,
    FOLLOWER,
    LEARNER,
    REPLICA,
    RECOVERING
  }

  /**
   * The leader's view of another member.
   *
   * @param matchIndex the last index that the member is known to have synced
   * @param active whether it has responded recently
   */
  public record FollowerStatus(int id, long matchIndex, boolean verified, boolean active) {}
}
