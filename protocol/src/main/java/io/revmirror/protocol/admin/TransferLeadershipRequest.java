package io.revmirror.protocol.admin;

/** Asks the leader to make {@code nodeId} the leader. */
public record TransferLeadershipRequest(int nodeId) implements AdminRequest {}
