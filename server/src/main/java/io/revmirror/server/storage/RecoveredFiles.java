package io.revmirror.server.storage;

import io.revmirror.engine.disk.DiskTasks;
import io.revmirror.protocol.Endpoint;
import io.revmirror.raft.model.HardState;
import io.revmirror.raft.model.RecoveredState;
import io.revmirror.server.disk.DataDirectory;
import io.revmirror.server.disk.NodeIdentity;
import io.revmirror.server.disk.RecoveryRecord;
import io.revmirror.server.disk.RecoveryRecord.Stage;
import io.revmirror.server.log.HardStateFile;
import io.revmirror.server.log.LogRecovery;
import io.revmirror.server.log.MarkerFile;
import io.revmirror.server.snapshot.CheckpointStore;
import io.revmirror.server.snapshot.LoadedCheckpoint;
import java.io.IOException;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;

/** What a start found in the data directory, after repairing it. */
record RecoveredFiles(
    DataDirectory directory,
    CheckpointStore checkpoints,
    LoadedCheckpoint checkpoint,
    LogRecovery log,
    MarkerFile markerFile,
    RecoveredState raftState,
    CompactionPoint compactionPoint,
    CommitHint commitHint) {
  /** Loads the checkpoint, then scans the log. On failure the directory is closed. */
  static CompletableFuture<RecoveredFiles> recoverFiles(
      StorageConfig config, DataDirectory directory, Endpoint endpoint, Executor workers) {
    CheckpointStore checkpoints = new CheckpointStore(directory);
    CompletableFuture<?> retirement =
        directory.getRecovery().stage() == Stage.RETIRE_FILES
            ? DiskTasks.submitTask(workers, () -> retireFiles(directory))
            : CompletableFuture.allOf();
    return retirement
        .thenCompose(_ -> checkpoints.recoverCheckpoint(workers))
        .thenCompose(
            checkpoint ->
                DiskTasks.submitTask(
                    workers,
                    () -> recoverLog(config, directory, endpoint, checkpoints, checkpoint)))
        .exceptionallyCompose(
            error ->
                DiskTasks.submitTask(
                    workers,
                    () -> {
                      try (directory;
                          checkpoints) {
                        throw new CompletionException(error.getCause());
                      }
                    }));
  }

  private static RecoveryRecord retireFiles(DataDirectory directory) throws IOException {
    directory.retireDataFiles();
    return advanceRecovery(directory, Stage.WRITE_LOG);
  }

  private static void foundCluster(
      StorageConfig config, DataDirectory directory, LogRecovery log, LoadedCheckpoint checkpoint)
      throws IOException {
    RecoveryRecord record = directory.getRecovery();
    directory.retireQuarantinedFiles();
    for (UUID predecessorId : record.predecessorIds()) {
      // Its marker would verify a copy of this directory from before the recovery.
      NodeIdentity identity = new NodeIdentity(predecessorId, directory.getIdentity().nodeId());
      new MarkerFile(directory.getDisk(), config.markerDirectory(), identity).deleteMarker();
    }
    log.foundCluster(
        new MarkerFile(directory.getDisk(), config.markerDirectory(), directory.getIdentity()),
        checkpoint.metadata().position(),
        record.position(),
        record.foundingEntries());
    advanceRecovery(directory, Stage.COMPLETE);
  }

  private static RecoveryRecord advanceRecovery(DataDirectory directory, Stage stage)
      throws IOException {
    RecoveryRecord record = directory.getRecovery().withStage(stage);
    directory.writeRecovery(directory.getIdentity().clusterId(), record);
    return record;
  }

  private static RecoveredFiles recoverLog(
      StorageConfig config,
      DataDirectory directory,
      Endpoint endpoint,
      CheckpointStore checkpoints,
      LoadedCheckpoint checkpoint)
      throws IOException {
    try {
      // Before the first write, because they may be what fills the disk.
      checkpoints.deleteOlderCheckpoints();
      LogRecovery log = LogRecovery.recoverLog(directory, checkpoint.metadata().position().index());
      if (directory.getRecovery().stage() == Stage.WRITE_LOG) {
        foundCluster(config, directory, log, checkpoint);
      }
      MarkerFile markerFile =
          new MarkerFile(directory.getDisk(), config.markerDirectory(), directory.getIdentity());
      DirectoryLocation.updateLocation(directory, endpoint);
      HardState hardState = HardStateFile.readHardState(directory);
      if (!hardState.damaged()) {
        directory.deleteQuarantinedFiles();
      }
      RecoveredState raftState =
          new RecoveredState(
              hardState, checkpoint.metadata(), log.createSummary(), markerFile.readMarker());
      return new RecoveredFiles(
          directory,
          checkpoints,
          checkpoint,
          log,
          markerFile,
          raftState,
          CompactionPoint.readFile(directory, checkpoint.metadata().position().index()),
          new CommitHint(directory));
    } catch (IOException e) {
      checkpoint.engine().close();
      throw e;
    }
  }
}
