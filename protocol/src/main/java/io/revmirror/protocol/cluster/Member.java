package io.revmirror.protocol.cluster;

import io.revmirror.protocol.Endpoint;

/**
 * A node of the cluster.
 *
 * @param voter false for a learner
 */
public record Member(int id, Endpoint endpoint, boolean voter) {}
