package io.revmirror.protocol.propagation;

import io.revmirror.protocol.Message;

/**
 * Pushed to a mirror, which answers with a {@link FloorReport} of at least the committed {@code
 * revision}.
 */
public record FloorRequest(long revision) implements Message {}
