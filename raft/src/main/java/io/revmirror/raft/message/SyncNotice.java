package io.revmirror.raft.message;

/**
 * Tells a follower that the sender, a verified voter, has synced the log of the leader of {@code
 * term} through {@code durableIndex}.
 */
public record SyncNotice(long term, long incarnation, long durableIndex) implements RaftMessage {}
