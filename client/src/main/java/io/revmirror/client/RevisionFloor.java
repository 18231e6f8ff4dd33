package io.revmirror.client;

import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;

/**
 * The highest revision of each cluster that a process has read or committed. No client that shares
 * a floor reads below it (P5, P6). By default all clients in a JVM share one; a test that runs
 * several logical processes in one JVM gives each its own.
 */
public final class RevisionFloor {
  static final RevisionFloor PROCESS = new RevisionFloor();

  private final ConcurrentMap<UUID, ClusterFloor> revisions = new ConcurrentHashMap<>();

  ClusterFloor getClusterFloor(UUID clusterId) {
    return revisions.computeIfAbsent(clusterId, _ -> new ClusterFloor());
  }
}
