package io.revmirror.server.storage;

import io.revmirror.engine.disk.Disk;
import io.revmirror.engine.disk.SnapshotFile;
import io.revmirror.raft.model.LogPosition;
import io.revmirror.raft.model.LogWrite;
import io.revmirror.raft.model.Membership;
import io.revmirror.raft.model.SnapshotMetadata;
import io.revmirror.server.disk.DataDirectory;
import io.revmirror.server.disk.NodeIdentity;
import io.revmirror.server.log.DurableLog;
import io.revmirror.server.log.MarkerFile;
import io.revmirror.server.snapshot.BackupImport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;

/** Prepares empty data directories as the founding members of a cluster. Methods block. */
public final class StorageFormat {
  private StorageFormat() {}

  public static void formatDirectory(
      StorageConfig config, Disk disk, NodeIdentity identity, Membership membership)
      throws IOException {
    LogWrite initialWrite = LogWrite.createInitial(membership);
    try (DataDirectory directory = openUnusedDirectory(config, disk, identity)) {
      createLog(config, directory, initialWrite);
    }
  }

  /**
   * Like {@link #formatDirectory}, with the content of a backup as the state at {@code
   * newRevision}.
   *
   * @param isReplaceable see {@link DataDirectory#openForRestore}
   */
  public static void restoreDirectory(
      StorageConfig config,
      Disk disk,
      NodeIdentity identity,
      Membership membership,
      Path backupFile,
      long newRevision,
      byte[] stateAttachment,
      Predicate<NodeIdentity> isReplaceable)
      throws IOException {
    LogWrite initialWrite = LogWrite.createInitial(membership);
    LogPosition position = initialWrite.entries().getLast().getPosition();
    try (SnapshotFile backup = SnapshotFile.open(disk, backupFile)) {
      if (newRevision < backup.getManifest().revision()) {
        throw new IllegalArgumentException(
            "newRevision " + newRevision + " precedes the " + backup.getManifest());
      }
      // A damaged backup must be refused before the directory counts as used.
      for (int index = 0; index < backup.getManifest().getChunkCount(); index++) {
        backup.readChunk(index);
      }
      try (DataDirectory directory =
          DataDirectory.openForRestore(disk, config.dataDirectory(), identity, isReplaceable)) {
        BackupImport.importBackup(
            directory,
            backup,
            newRevision,
            new SnapshotMetadata(position, membership),
            stateAttachment);
        createLog(
            config,
            directory,
            new LogWrite(0, null, initialWrite.hardState(), position, List.of(), null));
        directory.completeRestore();
      }
    }
  }

  private static DataDirectory openUnusedDirectory(
      StorageConfig config, Disk disk, NodeIdentity identity) throws IOException {
    DataDirectory.requireUnused(disk, config.dataDirectory());
    return DataDirectory.open(disk, config.dataDirectory(), identity);
  }

  private static void createLog(StorageConfig config, DataDirectory directory, LogWrite write)
      throws IOException {
    MarkerFile markerFile =
        new MarkerFile(directory.getDisk(), config.markerDirectory(), directory.getIdentity());
    DurableLog.createLog(directory, markerFile, write);
  }
}
