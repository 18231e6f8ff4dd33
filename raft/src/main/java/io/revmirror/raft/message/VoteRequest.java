package io.revmirror.raft.message;

import io.revmirror.raft.model.LogPosition;

/**
 * Asks for a vote.
 *
 * @param term the sender's current term; a pre-vote concerns the term after it
 * @param nonce a random identifier of this voting round
 */
public record VoteRequest(long term, VoteKind kind, long nonce, LogPosition lastPosition)
    implements RaftMessage {}
