package io.revmirror.server.consensus;

import io.revmirror.protocol.cluster.SyncedPosition;
import io.revmirror.raft.RaftNode;
import io.revmirror.raft.model.LogPosition;
import io.revmirror.raft.model.RecoveredState;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The last committed entry that each node is known to have synced, spread by gossip.
 *
 * <p>A marker records only what its own host synced. If a node id has run on another host
 * meanwhile, the former host's marker verifies an old disk. A log never loses a committed entry, so
 * a node that its marker verified has such a disk if a peer knows a position for it that it never
 * had.
 */
final class SyncedPositions {
  private final int nodeId;
  private final boolean isVerifiedByMarker;
  private final SortedMap<Integer, LogPosition> positionsByNode = new TreeMap<>();
  private LogPosition diskPosition;
  private @Nullable LogPosition appliedSample;

  SyncedPositions(int nodeId, RecoveredState recovered, boolean isVerifiedByMarker) {
    this.nodeId = nodeId;
    this.isVerifiedByMarker = isVerifiedByMarker;
    diskPosition = selectLater(recovered.log().getLastPosition(), recovered.snapshot().position());
  }

  /** Samples the applied position, and records each sample once this node has synced it. */
  void recordProgress(RaftNode raft, long appliedIndex) {
    if (appliedSample == null) {
      appliedSample = raft.getSnapshotMetadata(appliedIndex).position();
    } else if (raft.isVerified() && raft.getDurableIndex() >= appliedSample.index()) {
      diskPosition = selectLater(diskPosition, appliedSample);
      positionsByNode.merge(nodeId, appliedSample, SyncedPositions::selectLater);
      appliedSample = null;
    }
  }

  /** Merges what a peer knows, or throws {@link StaleMarkerException}. */
  void mergePositions(List<SyncedPosition> positions) {
    for (SyncedPosition synced : positions) {
      LogPosition position = new LogPosition(synced.index(), synced.term());
      if (synced.nodeId() == nodeId && isVerifiedByMarker && position.compareTo(diskPosition) > 0) {
        throw new StaleMarkerException(nodeId, diskPosition, position);
      }
      positionsByNode.merge(synced.nodeId(), position, SyncedPositions::selectLater);
    }
  }

  List<SyncedPosition> getPositions() {
    return positionsByNode.entrySet().stream()
        .map(
            entry ->
                new SyncedPosition(
                    entry.getKey(), entry.getValue().index(), entry.getValue().term()))
        .toList();
  }

  private static LogPosition selectLater(LogPosition first, LogPosition second) {
    return first.compareTo(second) >= 0 ? first : second;
  }
}
