package io.revmirror.raft.model;

/**
 * A request for durable entries that the core no longer caches. The driver answers each exactly
 * once through {@code RaftNode.onLogRead}, with consecutive entries from {@code fromIndex}: at
 * least one, none after {@code toIndex}, and about {@code maxBytes} at most. It answers with none
 * only if {@code fromIndex} has been compacted or truncated meanwhile.
 *
 * @param consumerId the node that the entries are for
 * @param toIndex inclusive
 */
public record LogRead(int consumerId, long fromIndex, long toIndex, int maxBytes) {}
