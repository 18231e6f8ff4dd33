package io.revmirror.protocol.cluster;

import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.FixedWidth;
import io.revmirror.protocol.Message;
import java.util.List;

/**
 * What a node tells a peer outside the consensus protocol. It precedes all Raft messages on a peer
 * connection, and is repeated with each heartbeat.
 *
 * @param configuredIds the members in the sender's configuration
 * @param endpoint the sender's own entry there
 * @param processId random for each start of the sender
 * @param incarnation the sender's own
 * @param recipientIncarnation the recipient's incarnation in the sender's log, which ends at {@code
 *     lastIndex} and {@code lastTerm}
 */
public record PeerState(
    List<Integer> configuredIds,
    Endpoint endpoint,
    @FixedWidth long processId,
    @FixedWidth long incarnation,
    @FixedWidth long recipientIncarnation,
    long lastIndex,
    long lastTerm)
    implements Message {}
