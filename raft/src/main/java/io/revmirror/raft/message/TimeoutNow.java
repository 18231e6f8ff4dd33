package io.revmirror.raft.message;

/** Tells the target of a leadership transfer to start an election without a pre-vote. */
public record TimeoutNow(long term) implements RaftMessage {}
