package io.revmirror.client.internal;

import io.revmirror.protocol.cluster.ClusterSelector;
import java.util.concurrent.Executor;

/**
 * The settings of one client.
 *
 * @param executor runs application code, which never runs on the event loop
 * @param processHistory what the clients of this process have seen
 */
public record ClientConfig(
    ClusterSelector selector,
    String clientName,
    long commitTimeoutNanos,
    long readTimeoutNanos,
    Executor executor,
    ProcessHistory processHistory) {}
