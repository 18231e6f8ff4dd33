package io.revmirror.raft.message;

/** Tells followers that the leader of {@code term} stepped down, so they skip the timeout. */
public record Resignation(long term) implements RaftMessage {}
