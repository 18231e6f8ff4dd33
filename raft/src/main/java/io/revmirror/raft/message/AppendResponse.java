package io.revmirror.raft.message;

import io.revmirror.raft.model.LogPosition;
import org.jspecify.annotations.Nullable;

/**
 * A follower's cumulative progress in {@code term}.
 *
 * @param incarnation {@code Membership.NO_INCARNATION} until the sender has persisted its own
 * @param verified false if the sender is recovering and must not count toward any quorum
 * @param round the greatest {@link AppendRequest#round} received
 * @param receivedIndex the index up to which the sender's log is known to match the leader's
 * @param durableIndex the part of {@code receivedIndex} that is synced
 * @param storedIndex an upper bound on the {@link SyncNotice}s that the sender has sent
 * @param rejection present if a request did not match the sender's log
 */
public record AppendResponse(
    long term,
    long incarnation,
    boolean verified,
    long round,
    long receivedIndex,
    long durableIndex,
    long storedIndex,
    @Nullable Rejection rejection)
    implements RaftMessage {

  /**
   * A failed log match.
   *
   * @param previousIndex the index of the request's {@link AppendRequest#previous}
   * @param hint the last position in the sender's log that may match
   */
  public record Rejection(long previousIndex, LogPosition hint) {}
}
