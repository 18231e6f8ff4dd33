package io.revmirror.protocol.cluster;

import io.revmirror.protocol.Message;

/** Answers the one outstanding {@link PeerPing} of a connection. */
public record PeerPong() implements Message {}
