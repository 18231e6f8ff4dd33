package io.revmirror.server.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.revmirror.engine.disk.DiskTasks;
import io.revmirror.protocol.Endpoint;
import io.revmirror.raft.RaftNode;
import io.revmirror.server.snapshot.LoadedCheckpoint;
import io.revmirror.server.storage.NodeStorage;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the replica with another node's checkpoint, when the log entries it lacks are compacted.
 */
final class SnapshotInstaller {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotInstaller.class);
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(250);
  private static final long MAX_RETRY_DELAY_NANOS = MILLISECONDS.toNanos(30_000);

  private final NodeContext context;
  private final RaftNode raft;
  private final Replica replica;
  private final Leadership leadership;
  private final NodeStorage storage;
  private final Runnable revocationPublisher;
  private final Runnable drainScheduler;
  private boolean isDownloading;
  private long retryDelayNanos = RETRY_DELAY_NANOS;

  SnapshotInstaller(
      NodeContext context,
      RaftNode raft,
      Replica replica,
      Leadership leadership,
      NodeStorage storage,
      Runnable revocationPublisher,
      Runnable drainScheduler) {

    this.context = context;
    this.raft = raft;
    this.replica = replica;
    this.leadership = leadership;
    this.storage = storage;
    this.revocationPublisher = revocationPublisher;
    this.drainScheduler = drainScheduler;
  }

  /** Starts a download unless one is running. The core repeats its demand after a failure. */
  void requireSnapshot(long minLogIndex, List<Endpoint> sources) {
    if (isDownloading || sources.isEmpty()) {
      return;
    }
    isDownloading = true;
    LOGGER.info(
        "Node {} downloads a snapshot at or after log index {}", context.getNodeId(), minLogIndex);
    DiskTasks.handleResult(
        storage.downloadCheckpoint(sources, minLogIndex),
        context.coreLoop(),
        this::installSnapshot,
        this::delayRetry);
  }

  private void installSnapshot(LoadedCheckpoint checkpoint) {
    isDownloading = false;
    retryDelayNanos = RETRY_DELAY_NANOS;
    if (raft.installSnapshot(checkpoint.metadata())) {
      leadership.closePipeline();
      revocationPublisher.run();
      replica.installCheckpoint(checkpoint);
      LOGGER.info(
          "Node {} installed the snapshot of revision {}",
          context.getNodeId(),
          checkpoint.engine().getRevision());
    } else {
      checkpoint.engine().close();
    }
    drainScheduler.run();
  }

  private void delayRetry(Throwable failure) {
    LOGGER.warn(
        "Node {} could not download a snapshot: {}", context.getNodeId(), failure.toString());
    // A local failure tends to recur, and each attempt loads the other nodes.
    retryDelayNanos =
        storage.getDownloadFailure().isEmpty()
            ? RETRY_DELAY_NANOS
            : Math.min(2 * retryDelayNanos, MAX_RETRY_DELAY_NANOS);
    context.coreLoop().schedule(retryDelayNanos, () -> isDownloading = false);
  }
}
