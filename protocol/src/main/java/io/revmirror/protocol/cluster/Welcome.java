package io.revmirror.protocol.cluster;

import io.revmirror.protocol.Message;
import java.util.UUID;

/** The reply that accepts a {@link Hello}. */
public record Welcome(UUID clusterId, int nodeId, Topology topology) implements Message {}
