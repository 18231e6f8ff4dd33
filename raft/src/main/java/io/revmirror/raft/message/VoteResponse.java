package io.revmirror.raft.message;

import io.revmirror.raft.model.DiskState;
import java.util.List;

/**
 * Answers the {@link VoteRequest} with the same {@code nonce}.
 *
 * @param configuredIds the member ids in the sender's configuration, which a cold start waits for
 */
public record VoteResponse(
    long term,
    long nonce,
    boolean granted,
    long incarnation,
    DiskState diskState,
    List<Integer> configuredIds)
    implements RaftMessage {}
