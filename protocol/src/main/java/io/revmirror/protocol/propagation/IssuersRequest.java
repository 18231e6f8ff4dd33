package io.revmirror.protocol.propagation;

import io.revmirror.protocol.Message;

/** Asks the leader which node processes may have issued a permit below {@code revision}. */
public record IssuersRequest(long revision) implements Message {}
