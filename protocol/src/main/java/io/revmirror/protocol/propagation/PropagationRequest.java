package io.revmirror.protocol.propagation;

import io.revmirror.protocol.Message;

/** Asks a node to reply once none of its permits allows a read below {@code revision}. */
public record PropagationRequest(long revision) implements Message {}
