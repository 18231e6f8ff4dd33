package io.revmirror.server.snapshot;

import io.revmirror.engine.Engine;
import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.snapshot.SnapshotManifest;
import io.revmirror.raft.model.LogPosition;
import io.revmirror.raft.model.Membership;
import io.revmirror.raft.model.SnapshotMetadata;

/** The manifest attachment that makes a snapshot a checkpoint. Only store nodes receive it. */
record CheckpointAttachment(SnapshotMetadata metadata, byte[] stateAttachment) {
  static CheckpointAttachment decode(SnapshotManifest manifest) {
    ByteReader reader = new ByteReader(manifest.attachment());
    LogPosition position = new LogPosition(reader.readVarLong(), reader.readVarLong());
    return new CheckpointAttachment(
        new SnapshotMetadata(position, Membership.decode(reader.readBytes())), reader.readBytes());
  }

  byte[] encode() {
    return new ByteWriter()
        .writeVarLong(metadata.position().index())
        .writeVarLong(metadata.position().term())
        .writeBytes(metadata.membership().encode())
        .writeBytes(stateAttachment)
        .toByteArray();
  }

  LoadedCheckpoint attachEngine(Engine engine) {
    return new LoadedCheckpoint(metadata, engine, stateAttachment);
  }
}
