package io.revmirror.client.internal;

import io.revmirror.protocol.cluster.ClusterHistory;
import java.util.UUID;

/**
 * A revision with what identifies its commit, also after a compaction or a recovery.
 *
 * @param history covers {@code revision}
 */
public record StreamPosition(UUID clusterId, ClusterHistory history, long revision) {
  /** Returns whether this is a position of the cluster {@code id}, or of one recovered from it. */
  public boolean continuesCluster(UUID id) {
    return clusterId.equals(id) || history.predecessorIds().contains(id);
  }

  /**
   * Returns whether this position is at or after {@code otherRevision} of the cluster {@code id}.
   */
  public boolean includes(UUID id, long otherRevision) {
    return continuesCluster(id) && otherRevision <= revision;
  }
}
