package io.revmirror.server.disk;

import java.util.UUID;

/** The cluster and node that a data directory belongs to. */
public record NodeIdentity(UUID clusterId, int nodeId) {
  @Override
  public String toString() {
    return "node " + nodeId + " of cluster " + clusterId;
  }
}
