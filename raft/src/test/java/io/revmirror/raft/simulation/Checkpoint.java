package io.revmirror.raft.simulation;

import io.revmirror.raft.model.SnapshotMetadata;

/** A checkpoint of the simulated state machine, whose state is a hash of the applied entries. */
record Checkpoint(SnapshotMetadata metadata, long stateHash) {
  static final Checkpoint EMPTY = new Checkpoint(SnapshotMetadata.EMPTY, 0);

  long getIndex() {
    return metadata.position().index();
  }
}
