package io.revmirror.server.storage;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.engine.EngineView;
import io.revmirror.engine.disk.DiskTasks;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.rpc.RpcException;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.transfer.BandwidthBudget;
import io.revmirror.protocol.transfer.DownloadOptions;
import io.revmirror.protocol.transfer.SnapshotDownload;
import io.revmirror.raft.model.LogEntry;
import io.revmirror.raft.model.LogRead;
import io.revmirror.raft.model.LogWrite;
import io.revmirror.raft.model.RecoveredState;
import io.revmirror.raft.model.SnapshotMetadata;
import io.revmirror.server.disk.BackgroundIo;
import io.revmirror.server.disk.DataDirectory;
import io.revmirror.server.disk.NodeIdentity;
import io.revmirror.server.disk.RecoveryRecord;
import io.revmirror.server.log.DurableLog;
import io.revmirror.server.log.LogIndex;
import io.revmirror.server.snapshot.CheckpointStore;
import io.revmirror.server.snapshot.CheckpointWriter;
import io.revmirror.server.snapshot.InstallSink;
import io.revmirror.server.snapshot.LoadedCheckpoint;
import io.revmirror.server.snapshot.SnapshotService;
import io.revmirror.server.stream.ChangeFeed;
import io.revmirror.server.stream.RetentionHolds;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a node keeps on disk, and the services that read it. Instance methods belong to
 * the core loop, never block, and return futures that complete on that loop.
 */
public final class NodeStorage {
  /** The highest rate of each of checkpoint writing and segment prewriting. */
  private static final long BACKGROUND_BYTES_PER_SECOND = 64L << 20;

  private static final long RETENTION_INTERVAL_NANOS = SECONDS.toNanos(1);
  private static final long MIN_CHECKPOINT_GAP_NANOS = SECONDS.toNanos(1);

  /**
   * How long an overdue checkpoint may delay deletes while it fails or cannot start, or while the
   * log is stalled and so cannot fill the disk.
   */
  private static final long OVERDUE_CHECKPOINT_TIMEOUT_NANOS = SECONDS.toNanos(45);

  /** An open storage with the state that the node starts from. */
  public record Opened(
      NodeStorage storage, RecoveredState raftState, LoadedCheckpoint checkpoint) {}

  private final Environment environment;
  private final EventLoop coreLoop;
  private final StorageListener listener;
  private final StorageThreads threads;
  private final DataDirectory directory;
  private final CheckpointStore checkpoints;
  private final BackgroundIo background;
  private final DurableLog log;
  private final ChangeFeed feed;
  private final CheckpointWriter checkpointWriter;
  private final SnapshotService snapshotService;
  private final Retention retention;
  private final SyncProbe syncProbe;
  private final CommitHint commitHint;
  private @Nullable SnapshotDownload<LoadedCheckpoint> download;

  /** Also true while a download waits for its space, which is that of the next checkpoint. */
  private boolean isDownloading;

  /** Why this node could not store or load its last download, or empty. */
  private String downloadFailure = "";

  private boolean needsCheckpointAfterDownload;
  private boolean isDamaged;
  private @Nullable Long overdueStartNanos;
  private OptionalLong lastPendingSequence = OptionalLong.empty();
  private @Nullable CompletableFuture<Void> closeResult;

  private NodeStorage(
      StorageConfig config,
      Environment environment,
      EventLoop coreLoop,
      StorageListener listener,
      StorageThreads threads,
      RecoveredFiles files) {
    this.environment = environment;
    this.coreLoop = coreLoop;
    this.listener = listener;
    this.threads = threads;
    directory = files.directory();
    commitHint = files.commitHint();
    checkpoints = files.checkpoints();
    isDamaged = files.raftState().hardState().damaged();
    background =
        new BackgroundIo(
            environment,
            directory,
            threads.loop(),
            threads.background(),
            BACKGROUND_BYTES_PER_SECOND);
    log =
        new DurableLog(
            directory,
            files.log(),
            files.markerFile(),
            background,
            threads.logWriter(),
            config.segmentBytes(),
            sequence -> runOnCoreLoop(() -> listener.onPersisted(sequence)),
            error -> runOnCoreLoop(() -> listener.onFailure(error)));
    RetentionHolds holds = new RetentionHolds(environment::nanoTime);
    BandwidthBudget budget = config.createSnapshotBudget(environment::nanoTime);
    Runnable requestCheckpoint = () -> runOnCoreLoop(listener::onCheckpointNeeded);
    feed =
        new ChangeFeed(
            environment::nanoTime,
            log,
            holds,
            budget,
            threads.readers(),
            threads.loop(),
            config.feedBufferBytes());
    startFeed(feed, log.getIndex(), files.checkpoint());
    checkpointWriter =
        new CheckpointWriter(
            environment::nanoTime,
            checkpoints,
            background,
            threads.checkpointWriter(),
            coreLoop,
            this::tryReserveCheckpointSpace,
            holds::isHeld,
            requestCheckpoint);
    snapshotService =
        new SnapshotService(
            environment,
            checkpoints,
            holds,
            threads.loop(),
            threads.readers(),
            budget,
            requestCheckpoint);
    retention = new Retention(environment::nanoTime, config, files, log, feed, holds, background);
    syncProbe =
        new SyncProbe(
            environment::nanoTime,
            directory,
            log.getIndex(),
            background.guardExecutor(threads.logWriter()),
            coreLoop);
  }

  /**
   * Locks the directory and recovers it in the background.
   *
   * @param endpoint this node's entry in {@code members}; see {@link DirectoryLocation}
   * @throws IOException if it is in use or belongs to another node
   */
  public static CompletableFuture<Opened> open(
      StorageConfig config,
      Environment environment,
      NodeIdentity identity,
      Endpoint endpoint,
      EventLoop coreLoop,
      StorageListener listener)
      throws IOException {
    DataDirectory directory =
        DataDirectory.open(environment.getDisk(), config.dataDirectory(), identity);
    StorageThreads threads = StorageThreads.start(environment);
    CompletableFuture<Opened> result = new CompletableFuture<>();
    DiskTasks.handleResult(
        RecoveredFiles.recoverFiles(config, directory, endpoint, threads.background()),
        coreLoop,
        files -> {
          NodeStorage storage =
              new NodeStorage(config, environment, coreLoop, listener, threads, files);
          storage.scheduleRetention(
              RETENTION_INTERVAL_NANOS
                  - storage.background.getSlotOffsetNanos(RETENTION_INTERVAL_NANOS));
          result.complete(new Opened(storage, files.raftState(), files.checkpoint()));
        },
        error -> {
          threads.close();
          result.completeExceptionally(error);
        });
    return result;
  }

  /** Queues {@code write}. Call it before publishing any of its entries to the feed. */
  public void write(LogWrite write) {
    log.submitWrite(write);
    if (isDamaged && write.marker() != null) {
      isDamaged = false;
      // The node has been repaired. If this deletion fails, the next start repeats it.
      var _ =
          background.runJob(
              () -> {
                directory.deleteQuarantinedFiles();
                return 0;
              });
    }
  }

  /** Reads entries for the consensus core. A failure is also reported to the listener. */
  public CompletableFuture<List<LogEntry>> readLog(LogRead request) {
    retention.holdEntries(request.fromIndex());
    return DiskTasks.submitTask(threads.readers(), () -> log.readEntries(request))
        .whenCompleteAsync((_, _) -> {}, this::runOnCoreLoop);
  }

  /**
   * Writes a checkpoint of {@code view} in the background, and closes the view. The future
   * completes once it, or a later one, is durable.
   *
   * @param compactHistory whether to drop the history that the checkpoint covers
   */
  public CompletableFuture<Void> writeCheckpoint(
      EngineView view,
      SnapshotMetadata metadata,
      Supplier<byte[]> stateAttachment,
      boolean compactHistory) {
    retention.setDataBytes(view.getDataBytes());
    CompactionPoint point = new CompactionPoint(metadata.position().index(), view.getRevision());
    if (compactHistory) {
      retention.requestCompaction(point);
    }
    return checkpointWriter
        .writeCheckpoint(view, metadata, stateAttachment)
        .thenRun(
            () -> {
              retention.onCheckpoint(point);
              if (retention.isNearQuota()) {
                // Until this, the log that the checkpoint replaces takes space that the next one
                // needs.
                deleteObsoleteFiles();
              }
            });
  }

  /**
   * Downloads, saves and loads a checkpoint of at least {@code minLogIndex}, one at a time. The
   * disk has room for one new checkpoint, so a running write finishes first, and later ones wait.
   */
  public CompletableFuture<LoadedCheckpoint> downloadCheckpoint(
      List<Endpoint> otherNodes, long minLogIndex) {
    isDownloading = true;
    download = null;
    return checkpointWriter
        .flushActiveWrite()
        .thenRunAsync(this::deleteObsoleteFiles, this::runOnCoreLoop)
        .thenCompose(_ -> checkpoints.waitForDeletions())
        .thenComposeAsync(_ -> startDownload(otherNodes, minLogIndex), this::runOnCoreLoop)
        .whenCompleteAsync((_, error) -> finishDownload(error), this::runOnCoreLoop);
  }

  /** Returns why the last download failed on this node, not at its sources, or an empty string. */
  public String getDownloadFailure() {
    return downloadFailure;
  }

  private void finishDownload(@Nullable Throwable error) {
    isDownloading = false;
    Throwable cause = error instanceof CompletionException ? error.getCause() : error;
    downloadFailure = cause == null || cause instanceof RpcException ? "" : cause.toString();
  }

  private CompletableFuture<LoadedCheckpoint> startDownload(
      List<Endpoint> otherNodes, long minLogIndex) {
    NodeIdentity identity = directory.getIdentity();
    Hello hello = Hello.forClient(identity.clusterId(), "node-" + identity.nodeId());
    download =
        SnapshotDownload.start(
            environment,
            threads.loop(),
            background.guardExecutor(threads.background()),
            new DownloadOptions(otherNodes, hello, 0, minLogIndex, 0),
            manifest -> new InstallSink(checkpoints, manifest));
    return download.getResult();
  }

  /** Core loop only. */
  public boolean isWritingCheckpoint() {
    return checkpointWriter.isWriting();
  }

  /** Describes the running download or checkpoint with its progress, or returns an empty string. */
  public String describeActivity() {
    if (checkpointWriter.isWriting()) {
      return "writing a checkpoint, " + snapshotService.estimateCheckpointPercent() + "%";
    }
    return isDownloading && download != null
        ? "downloading a snapshot, " + download.getProgressPercent() + "%"
        : "";
  }

  /** Returns whether a download runs, or has saved a checkpoint beyond {@code logIndex}. */
  public boolean mayHaveCheckpointAfter(long logIndex) {
    return isDownloading || checkpoints.getNewestLogIndex() > logIndex;
  }

  /** See {@link DataDirectory#writeRecovery}. The future completes on a worker. */
  public CompletableFuture<RecoveryRecord> saveRecovery(UUID clusterId, RecoveryRecord record) {
    return submitTask(
        () -> {
          directory.writeRecovery(clusterId, record);
          return record;
        });
  }

  /** Returns the directory, for state files. Thread-safe. */
  public DataDirectory getDirectory() {
    return directory;
  }

  public ChangeFeed getFeed() {
    return feed;
  }

  public LogIndex getLogIndex() {
    return log.getIndex();
  }

  public CommitHint getCommitHint() {
    return commitHint;
  }

  public SyncProbe getSyncProbe() {
    return syncProbe;
  }

  public SnapshotService getSnapshotService() {
    return snapshotService;
  }

  /** Returns the size of the log and of the complete checkpoints. Thread-safe. */
  public long getDiskBytes() {
    return log.getIndex().getFileBytes() + checkpoints.getFileBytes();
  }

  /** Returns the size of the log and the newest checkpoint, without what only holds keep. */
  public long getRequiredDiskBytes() {
    return retention.getRequiredBytes();
  }

  /** Returns the size of the newest checkpoint and the log after it, which a download needs. */
  public long getCatchUpBytes() {
    return checkpoints.getNewestFileBytes()
        + log.getIndex().getFileBytesAfter(checkpoints.getNewestLogIndex());
  }

  /** Returns the log size at which a node with {@code quotaBytes} starts its own checkpoint. */
  public long getOversizedLogBytes(long quotaBytes) {
    return retention.getOversizedLogBytes(quotaBytes);
  }

  /**
   * Keeps {@link #getRequiredDiskBytes} below {@code quotaBytes}, as far as the data allows, or
   * below {@code headroomEndBytes} where that lets a download finish.
   */
  public void setDiskQuota(long quotaBytes, long headroomEndBytes) {
    retention.setQuota(quotaBytes, headroomEndBytes);
  }

  /**
   * Ends the pacing of checkpoints while one is overdue, and returns whether commits should wait
   * for it. Call it periodically.
   */
  public boolean checkOverdueCheckpoint() {
    boolean isOverdue = retention.isCheckpointOverdue();
    checkpointWriter.setUrgent(isOverdue);
    if (!isOverdue) {
      overdueStartNanos = null;
      return false;
    }
    OptionalLong pendingSequence = log.findOldestPendingSequence();
    boolean isLogStalled =
        pendingSequence.isPresent() && pendingSequence.equals(lastPendingSequence);
    lastPendingSequence = pendingSequence;
    if (overdueStartNanos == null
        || (isWritingCheckpoint() && getCheckpointFailureCount() == 0 && !isLogStalled)) {
      overdueStartNanos = environment.nanoTime();
    }
    return environment.nanoTime() - overdueStartNanos < OVERDUE_CHECKPOINT_TIMEOUT_NANOS;
  }

  /** See {@link CheckpointWriter#setRetainedShare}. */
  public void setRetainedShare(double share) {
    checkpointWriter.setRetainedShare(share);
  }

  /** Returns how many checkpoints have failed since the last one was written. */
  public int getCheckpointFailureCount() {
    return checkpointWriter.getFailureCount();
  }

  /** Runs a blocking task. Its future completes on a worker. */
  public <T> CompletableFuture<T> submitTask(Callable<T> task) {
    return background.submitTask(task);
  }

  /** Abandons unfinished work. The future completes on a worker once the lock is released. */
  public CompletableFuture<Void> close() {
    if (closeResult == null) {
      if (download != null) {
        download.cancel();
      }
      closeResult = background.close().thenRunAsync(this::closeFiles, threads.logWriter());
    }
    return closeResult;
  }

  private static void startFeed(ChangeFeed feed, LogIndex index, LoadedCheckpoint checkpoint) {
    EngineView view = checkpoint.engine().getPublishedView();
    boolean hasHistory = index.containsPosition(checkpoint.metadata().position());
    long oldestRevision =
        hasHistory ? Math.min(index.getFirstRevision(), view.getRevision()) : view.getRevision();
    feed.startAt(view.getRevision(), view.getHistoryHash(), oldestRevision);
  }

  private void closeFiles() {
    try (directory;
        checkpoints;
        log) {
      threads.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Frees the space for a checkpoint, or returns false if that must wait for a download. */
  private boolean tryReserveCheckpointSpace() {
    needsCheckpointAfterDownload = isDownloading;
    if (isDownloading) {
      return false;
    }
    if (checkpoints.hasEarlierRevision()) {
      deleteObsoleteFiles();
    }
    if (retention.tryPostponeCheckpoint()) {
      return false;
    }
    if (retention.isCheckpointSpaceHeld()) {
      retention.deleteObsoleteFiles(/* isWritingCheckpoint= */ true, listener::onCompactLog);
    }
    return true;
  }

  private void deleteObsoleteFiles() {
    retention.deleteObsoleteFiles(
        checkpointWriter.isWriting() || isDownloading, listener::onCompactLog);
  }

  private void scheduleRetention(long delayNanos) {
    coreLoop.schedule(
        delayNanos,
        () -> {
          if (closeResult == null) {
            scheduleRetention(RETENTION_INTERVAL_NANOS);
            deleteObsoleteFiles();
            if (!isDownloading) {
              requestCheckpointIfDue();
            }
            log.checkMarker(commitHint::saveIfChanged);
          }
        });
  }

  private void requestCheckpointIfDue() {
    // Deletes wait for an overdue checkpoint, also if the previous one has just ended.
    long minGapNanos = retention.isCheckpointOverdue() ? 0 : MIN_CHECKPOINT_GAP_NANOS;
    if (needsCheckpointAfterDownload || retention.isPostponedCheckpointDue()) {
      listener.onCheckpointNeeded();
    } else if (checkpointWriter.isIdleFor(minGapNanos)) {
      retention.requestCheckpointIfDue(listener::onCheckpointNeeded);
    }
  }

  private void runOnCoreLoop(Runnable task) {
    coreLoop.execute(
        () -> {
          if (closeResult == null) {
            task.run();
          }
        });
  }
}
