package io.revmirror.client.internal.replica;

import io.revmirror.protocol.read.ProbeReply;

/**
 * A revision that a quorum confirmed as current after {@code sentNanos}.
 *
 * @param sequence increases in the order in which probes were sent
 * @param appliedRevision the revision of the replica when the probe was sent
 */
public record AnsweredProbe(
    long sequence, long sentNanos, long appliedRevision, ProbeReply reply) {}
