package io.revmirror.raft.message;

/** Answers a {@link ReadIndexRequest} with a commit index that a quorum has confirmed. */
public record ReadIndexResponse(long term, long nonce, long readId, long index)
    implements RaftMessage {}
