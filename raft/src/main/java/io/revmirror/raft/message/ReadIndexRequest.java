package io.revmirror.raft.message;

/**
 * Asks the leader for a read index that covers the sender's reads up to {@code readId}.
 *
 * @param nonce a random identifier of the sender's process, as read ids start again at a restart
 */
public record ReadIndexRequest(long term, long nonce, long readId) implements RaftMessage {}
