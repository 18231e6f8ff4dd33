package io.revmirror.protocol.propagation;

import io.revmirror.protocol.FixedWidth;
import io.revmirror.protocol.Message;

/**
 * Pushed by a mirror that will never begin a read below {@code revision}. The first one on a
 * connection precedes its probes, and assigns their permits to the random {@code holderId}.
 */
public record FloorReport(@FixedWidth long holderId, long revision) implements Message {}
