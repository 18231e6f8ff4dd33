package io.revmirror.protocol.cluster;

import io.revmirror.protocol.Message;

/**
 * Keeps a peer connection alive, and reports the sender's replica digest at {@code appliedIndex}.
 */
public record PeerHeartbeat(long appliedIndex, long digest) implements Message {}
