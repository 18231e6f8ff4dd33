package io.revmirror.protocol.admin;

/** Asks the leader to confirm that a verified, current majority remains without {@code nodeId}. */
public record SafeToStopRequest(int nodeId) implements AdminRequest {}
