package io.revmirror.raft;

import io.revmirror.raft.message.RaftMessage;

/**
 * The behavior of a node in one role. Methods that can change the role return the next one.
 *
 * <pre>
 * Follower            -> Candidate(PRE_VOTE)      the leader is silent, disconnected or resigned
 * Follower            -> Candidate(MAJORITY)      leadership is transferred to this node
 * Candidate(PRE_VOTE) -> Candidate(MAJORITY)      a verified majority would vote for it
 * Candidate(PRE_VOTE) -> Candidate(COLD_START)    every member would vote for it
 * Candidate           -> Candidate(PRE_VOTE)      the round timed out
 * Candidate           -> Leader                   it won a MAJORITY or COLD_START round
 * Candidate           -> Follower                 it heard from this term's leader
 * Leader              -> Follower                 it lost contact with a majority
 * any                 -> Follower                 it saw a later term
 * </pre>
 */
sealed interface Role permits Follower, Candidate, Leader {
  /** Handles a message of the current term, other than a vote request. */
  Role onMessage(int senderId, RaftMessage message);

  /** Acts on timeouts and on all events since the last call, and queues the resulting messages. */
  Role flush();

  /** Returns the leader's id, or {@code Member.NONE}. */
  int getLeaderId();

  /** Returns whether this node has recent evidence of a leader, and so refuses pre-votes. */
  boolean hasActiveLeader();
}
