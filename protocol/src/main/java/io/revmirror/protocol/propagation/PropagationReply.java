package io.revmirror.protocol.propagation;

import io.revmirror.protocol.FixedWidth;
import io.revmirror.protocol.Message;

/**
 * No past or future permit of the node process with {@code nonce} allows a read below the requested
 * revision.
 */
public record PropagationReply(@FixedWidth long nonce) implements Message {}
