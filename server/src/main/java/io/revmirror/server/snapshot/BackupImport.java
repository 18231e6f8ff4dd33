package io.revmirror.server.snapshot;

import io.revmirror.engine.disk.SnapshotFile;
import io.revmirror.engine.disk.SnapshotFileWriter;
import io.revmirror.engine.snapshot.SnapshotManifest;
import io.revmirror.raft.model.SnapshotMetadata;
import io.revmirror.server.disk.DataDirectory;
import java.io.IOException;

/** Copies a backup into an empty data directory as the first checkpoint of a new cluster. */
public final class BackupImport {
  private BackupImport() {}

  /** Writes the rows of {@code backup} as the state at {@code revision}. Blocks. */
  public static void importBackup(
      DataDirectory directory,
      SnapshotFile backup,
      long revision,
      SnapshotMetadata metadata,
      byte[] stateAttachment)
      throws IOException {
    SnapshotManifest source = backup.getManifest();
    try (CheckpointStore store = new CheckpointStore(directory);
        NewCheckpoint file = store.createCheckpoint(SnapshotFileWriter.LARGE_SYNC_INTERVAL_BYTES)) {
      for (int index = 0; index < source.getChunkCount(); index++) {
        file.writer().appendChunk(index, backup.readChunk(index));
      }
      byte[] attachment = new CheckpointAttachment(metadata, stateAttachment).encode();
      file.commit(
          new SnapshotManifest(
              store.getClusterId(),
              revision,
              source.historyHash(),
              source.digest(),
              source.catalog(),
              source.chunks(),
              attachment,
              source.keyspaceTable()));
    }
  }
}
