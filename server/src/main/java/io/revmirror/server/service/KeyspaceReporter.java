package io.revmirror.server.service;

import io.revmirror.engine.EngineView;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Scope;
import io.revmirror.protocol.read.KeyspacesReply;
import io.revmirror.protocol.security.Identity;
import io.revmirror.server.consensus.RaftHandle;
import io.revmirror.server.snapshot.SnapshotService;
import java.util.ArrayList;
import java.util.List;

/** Describes the keyspaces of this node, for clients and metrics. Thread-safe. */
final class KeyspaceReporter {
  private KeyspaceReporter() {}

  static KeyspacesReply describeKeyspaces(RaftHandle raft, Identity identity) {
    return raft.getEngine().readView(view -> describeKeyspaces(raft, identity, view));
  }

  private static KeyspacesReply describeKeyspaces(
      RaftHandle raft, Identity identity, EngineView view) {
    SnapshotService snapshots = raft.getSnapshotService();
    Scope servedKeyspaces = snapshots.getServedKeyspaces();
    int checkpointPercent = snapshots.estimateCheckpointPercent();
    Scope keyspaces = view.getTrackedKeyspaces();
    int[] subscriberCounts = raft.getFeed().countSubscribers(keyspaces);
    List<KeyspacesReply.Entry> entries = new ArrayList<>();
    for (int index = 0; index < subscriberCounts.length; index++) {
      byte[] prefix = keyspaces.getPrefix(index);
      if (identity.canReadKey(prefix)) {
        boolean isReady =
            servedKeyspaces.indexOf(prefix) != Scope.NOT_FOUND
                && view.findDigest(Scope.of(List.of(prefix))).isPresent();
        entries.add(
            new KeyspacesReply.Entry(
                prefix,
                view.countRows(KeyRange.ofPrefix(prefix)),
                isReady ? KeyspacesReply.READY_PERCENT : checkpointPercent,
                subscriberCounts[index]));
      }
    }
    return new KeyspacesReply(view.getRevision(), entries);
  }
}
