package io.revmirror.server.snapshot;

import io.revmirror.engine.Engine;
import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.engine.disk.DiskTasks;
import io.revmirror.engine.disk.SnapshotFile;
import io.revmirror.engine.disk.SnapshotFileWriter;
import io.revmirror.engine.snapshot.SnapshotManifest;
import io.revmirror.engine.store.OffHeapEngine;
import io.revmirror.raft.model.SnapshotMetadata;
import io.revmirror.server.disk.BackgroundIo;
import io.revmirror.server.disk.DataDirectory;
import io.revmirror.server.stream.RetentionHolds;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The checkpoint files of a node: the newest, and older ones while downloads use them. Thread-safe;
 * no I/O happens under its lock.
 */
public final class CheckpointStore implements Closeable {
  /** The threads that load one checkpoint. */
  public static final int LOAD_PARALLELISM = 6;

  private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointStore.class);

  private final DataDirectory directory;

  /** Intact as far as is known, in ascending order of log index. */
  private final List<Checkpoint> checkpoints = new ArrayList<>();

  private final List<Checkpoint> damagedCheckpoints = new ArrayList<>();
  private long lastFileNumber;
  private volatile int writePercent;
  private CompletableFuture<Void> pendingDeletions = CompletableFuture.allOf();

  public CheckpointStore(DataDirectory directory) {
    this.directory = directory;
  }

  /**
   * Opens the files and loads the newest intact checkpoint, or the empty state if there is none.
   * Damaged files are quarantined; the log's recovery decides whether anything was lost.
   */
  public CompletableFuture<LoadedCheckpoint> recoverCheckpoint(Executor workers) {
    return DiskTasks.submitTask(workers, this::openFiles)
        .thenCompose(newest -> loadOrFallBack(newest, workers));
  }

  /** Returns the log index of the newest intact checkpoint, or 0. */
  public synchronized long getNewestLogIndex() {
    return checkpoints.isEmpty() ? 0 : checkpoints.getLast().logIndex();
  }

  /** Returns the revision of the newest intact checkpoint, or {@link Long#MAX_VALUE}. */
  public synchronized long getNewestRevision() {
    return checkpoints.isEmpty() ? Long.MAX_VALUE : checkpoints.getLast().getManifest().revision();
  }

  /** Returns whether a superseded checkpoint has a revision that the newest one cannot serve. */
  public synchronized boolean hasEarlierRevision() {
    return !checkpoints.isEmpty()
        && checkpoints.getFirst().getManifest().revision() != getNewestRevision();
  }

  public synchronized long getNewestFileBytes() {
    return checkpoints.isEmpty() ? 0 : checkpoints.getLast().layout().getCompressedBytes();
  }

  public synchronized long getLargestFileBytes() {
    return checkpoints.stream()
        .mapToLong(checkpoint -> checkpoint.layout().getCompressedBytes())
        .max()
        .orElse(0);
  }

  public synchronized long getFileBytes() {
    return checkpoints.stream()
        .mapToLong(checkpoint -> checkpoint.layout().getCompressedBytes())
        .sum();
  }

  /**
   * Deletes superseded checkpoints, except held ones of at most {@code maxHeldBytes} in total.
   * Returns the size of those.
   */
  public synchronized long deleteSupersededCheckpoints(
      RetentionHolds holds, long maxHeldBytes, BackgroundIo background) {
    List<Checkpoint> obsolete = new ArrayList<>();
    long heldBytes = 0;
    for (int position = checkpoints.size() - 2; position >= 0; position--) {
      SnapshotManifest manifest = checkpoints.get(position).getManifest();
      if (holds.isHeld(manifest.revision())
          && heldBytes + manifest.getCompressedBytes() <= maxHeldBytes) {
        heldBytes += manifest.getCompressedBytes();
      } else {
        obsolete.add(checkpoints.remove(position));
      }
    }
    damagedCheckpoints.stream()
        .filter(damaged -> damaged.logIndex() <= getNewestLogIndex())
        .forEach(obsolete::add);
    damagedCheckpoints.removeAll(obsolete);
    for (Checkpoint checkpoint : obsolete) {
      pendingDeletions =
          CompletableFuture.allOf(pendingDeletions, deleteCheckpoint(checkpoint, background));
    }
    return heldBytes;
  }

  /** Deletes all checkpoints but the newest, which the caller has loaded. Blocks. */
  public void deleteOlderCheckpoints() throws IOException {
    List<Checkpoint> older;
    synchronized (this) {
      older = checkpoints.reversed().stream().skip(1).toList();
      checkpoints.removeAll(older);
    }
    for (Checkpoint checkpoint : older) {
      checkpoint.file().close();
      deleteUnregisteredFile(checkpoint.path());
    }
  }

  /** Completes once the checkpoints that are being deleted have freed their space, or failed to. */
  public synchronized CompletableFuture<Void> waitForDeletions() {
    return pendingDeletions;
  }

  @Override
  public void close() throws IOException {
    List<Checkpoint> all;
    synchronized (this) {
      all = Stream.concat(checkpoints.stream(), damagedCheckpoints.stream()).toList();
    }
    for (Checkpoint checkpoint : all) {
      checkpoint.file().close();
    }
  }

  /** Returns the progress of the running write of a {@link CheckpointWriter}, or 0. */
  int getWritePercent() {
    return writePercent;
  }

  void setWritePercent(int percent) {
    writePercent = percent;
  }

  UUID getClusterId() {
    return directory.getIdentity().clusterId();
  }

  long estimateFreeBytes() {
    return directory.estimateFreeBytes();
  }

  /** Throws if the file system is known to lack {@code fileBytes} for a new checkpoint. Blocks. */
  void requireFreeSpace(long fileBytes) throws IOException {
    Path path = directory.getPath();
    long usableBytes = directory.getDisk().getUsableBytes(path);
    if (usableBytes > 0 && usableBytes < fileBytes) {
      throw new IOException(
          "the snapshot needs %d bytes, but the file system of %s has %d free"
              .formatted(fileBytes, path, usableBytes));
    }
  }

  /** Starts a new checkpoint file. Blocks. */
  NewCheckpoint createCheckpoint(int syncIntervalBytes) throws IOException {
    Path path;
    synchronized (this) {
      path = directory.getFilePath(DataDirectory.CHECKPOINT_PREFIX, ++lastFileNumber);
    }
    return new NewCheckpoint(
        this, path, new SnapshotFileWriter(directory.getDisk(), path, syncIntervalBytes));
  }

  /** Opens and registers a durable checkpoint file. Blocks. */
  void addCheckpoint(Path path) throws IOException {
    SnapshotFile file = SnapshotFile.open(directory.getDisk(), path);
    try {
      if (!directory.isOwnClusterId(file.getManifest().clusterId())) {
        throw new MalformedDataException("it belongs to cluster " + file.getManifest().clusterId());
      }
      long logIndex = CheckpointAttachment.decode(file.getManifest()).metadata().position().index();
      synchronized (this) {
        checkpoints.add(
            new Checkpoint(path, file, file.getManifest().withClusterId(getClusterId()), logIndex));
        checkpoints.sort(Comparator.comparingLong(Checkpoint::logIndex));
      }
    } catch (MalformedDataException e) {
      file.close();
      throw e;
    }
  }

  /** Deletes {@code path}, if it exists. Blocks. */
  void deleteUnregisteredFile(Path path) throws IOException {
    directory.getDisk().delete(path);
  }

  synchronized @Nullable Checkpoint findNewest() {
    return checkpoints.isEmpty() ? null : checkpoints.getLast();
  }

  synchronized @Nullable Checkpoint findByRevision(long revision) {
    return checkpoints.reversed().stream()
        .filter(checkpoint -> checkpoint.getManifest().revision() == revision)
        .findFirst()
        .orElse(null);
  }

  synchronized boolean hasDamagedCheckpoint() {
    return !damagedCheckpoints.isEmpty();
  }

  /** Withdraws {@code checkpoint}. Returns false if it was already withdrawn or deleted. */
  synchronized boolean markDamaged(Checkpoint checkpoint) {
    return checkpoints.remove(checkpoint) && damagedCheckpoints.add(checkpoint);
  }

  private Optional<Checkpoint> openFiles() throws IOException {
    for (long number : directory.listFileNumbers(DataDirectory.CHECKPOINT_PREFIX)) {
      synchronized (this) {
        lastFileNumber = number;
      }
      Path path = directory.getFilePath(DataDirectory.CHECKPOINT_PREFIX, number);
      try {
        addCheckpoint(path);
      } catch (MalformedDataException e) {
        quarantineFile(path, e);
      }
    }
    return Optional.ofNullable(findNewest());
  }

  private CompletableFuture<LoadedCheckpoint> loadOrFallBack(
      Optional<Checkpoint> newest, Executor workers) {
    if (newest.isEmpty()) {
      Engine engine = OffHeapEngine.createEmpty(Engine.INITIAL_REVISION, 0);
      return CompletableFuture.completedFuture(
          new LoadedCheckpoint(SnapshotMetadata.EMPTY, engine, new byte[0]));
    }
    Checkpoint checkpoint = newest.get();
    return checkpoint
        .file()
        .loadEngine(workers, LOAD_PARALLELISM)
        .thenApply(CheckpointAttachment.decode(checkpoint.getManifest())::attachEngine)
        .exceptionallyCompose(
            error ->
                error.getCause() instanceof MalformedDataException damage
                    ? DiskTasks.submitTask(workers, () -> discardCheckpoint(checkpoint, damage))
                        .thenCompose(older -> loadOrFallBack(older, workers))
                    : CompletableFuture.failedFuture(error));
  }

  private Optional<Checkpoint> discardCheckpoint(
      Checkpoint checkpoint, MalformedDataException damage) throws IOException {
    synchronized (this) {
      checkpoints.remove(checkpoint);
    }
    checkpoint.file().close();
    quarantineFile(checkpoint.path(), damage);
    return Optional.ofNullable(findNewest());
  }

  private void quarantineFile(Path path, MalformedDataException damage) throws IOException {
    LOGGER.warn("Checkpoint {} is damaged: {}", path, damage.getMessage());
    directory.quarantineFile(path);
  }

  private static CompletableFuture<Void> deleteCheckpoint(
      Checkpoint checkpoint, BackgroundIo background) {
    CompletableFuture<Path> closedPath =
        background.submitTask(
            () -> {
              checkpoint.file().close();
              return checkpoint.path();
            });
    return closedPath
        .thenCompose(background::deleteFile)
        .exceptionallyCompose(
            error -> {
              LOGGER.warn("Could not delete {}", checkpoint.path(), error);
              return CompletableFuture.allOf();
            });
  }
}
