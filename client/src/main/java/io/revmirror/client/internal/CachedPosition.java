package io.revmirror.client.internal;

import io.revmirror.protocol.cluster.ClusterHistory;
import java.nio.file.Path;

/**
 * What an earlier process has seen, according to a file in the cache {@code directory}. It binds
 * the cluster of {@code position} and its predecessors. A recovered or restored cluster has another
 * id, so a restart still accepts the loss that an operator has decided on.
 *
 * @param position without epochs, it gives only a lower bound of the store's revision
 * @param isRefuted whether the store has another history hash at that revision
 */
public record CachedPosition(Path directory, StreamPosition position, boolean isRefuted) {
  /**
   * Returns whether a node with the history {@code reported} has other commits than this position,
   * up to its revision {@code reportedRevision}.
   */
  boolean isContradictedBy(ClusterHistory reported, long reportedRevision) {
    ClusterHistory history = position.history();
    // The store has dropped the epochs of an unused cache, which is no reason to refuse a start.
    if (isRefuted || reported.droppedEpochCount() >= history.getEpochCount()) {
      return isRefuted;
    }
    long revision =
        reported.isPrefixOf(history)
            ? Math.min(reportedRevision, position.revision())
            : position.revision();
    return revision > history.findLastCommonRevision(reported);
  }

  String describeLoss() {
    return "the store lacks the commit of revision %d, which the cache directory %s has recorded"
        .formatted(position.revision(), directory);
  }
}
