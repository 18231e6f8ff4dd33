package io.revmirror.client.internal.replica;

import io.revmirror.protocol.read.ProbeReply;

/**
 * A revision that a quorum confirmed as current after {@code sentNanos}.
 *
 * @param sequence increases in the order in which probes were sent
 */
public record AnsweredProbe(long sequence, long sentNanos, ProbeReply reply) {}
