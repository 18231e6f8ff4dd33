package io.revmirror.raft.message;

/** A message that the driver is to send to the node {@code recipientId}. */
public record OutboundMessage(int recipientId, RaftMessage message) {}
