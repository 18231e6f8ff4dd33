package io.revmirror.raft.message;

import io.revmirror.raft.model.DiskState;

/** Answers the {@link VoteRequest} with the same {@code nonce}. */
public record VoteResponse(
    long term, long nonce, boolean granted, long incarnation, DiskState diskState)
    implements RaftMessage {}
