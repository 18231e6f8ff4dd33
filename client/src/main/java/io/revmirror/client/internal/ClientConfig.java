package io.revmirror.client.internal;

import io.revmirror.client.ClusterFloor;
import io.revmirror.protocol.cluster.ClusterSelector;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * The settings of one client.
 *
 * @param executor runs application code, which never runs on the event loop
 * @param revisionFloors gives the highest revision of a cluster that this process has seen
 */
public record ClientConfig(
    ClusterSelector selector,
    String clientName,
    long commitTimeoutNanos,
    long readTimeoutNanos,
    Executor executor,
    Function<UUID, ClusterFloor> revisionFloors) {}
