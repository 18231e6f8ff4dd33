package io.revmirror.server.consensus;

import io.revmirror.raft.model.LogPosition;

/** The marker verified a disk that lacks entries which this node id synced on another host. */
public final class StaleMarkerException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  StaleMarkerException(int nodeId, LogPosition diskPosition, LogPosition syncedPosition) {
    super(
        "the log of node %d ends at %s, but another process with that id has synced %s. Make sure that it has stopped, then start this node again to recover it"
            .formatted(nodeId, diskPosition, syncedPosition));
  }
}
