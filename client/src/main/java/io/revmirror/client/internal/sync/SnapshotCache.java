package io.revmirror.client.internal.sync;

import io.revmirror.engine.Engine;
import io.revmirror.engine.EngineView;
import io.revmirror.engine.disk.Disk;
import io.revmirror.engine.disk.DiskTasks;
import io.revmirror.engine.disk.SnapshotFile;
import io.revmirror.engine.disk.SnapshotFileWriter;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The snapshot that a mirror leaves for its next start. It only saves time: a missing, damaged or
 * foreign file is ignored, and a loaded one is served only after the store has confirmed it.
 */
final class SnapshotCache {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotCache.class);

  private final Disk disk;
  private final Path directory;
  private final Path path;
  private final Executor workers;
  private final int parallelism;

  SnapshotCache(Disk disk, Path directory, Executor workers, int parallelism) {
    this.disk = disk;
    this.directory = directory;
    this.path = directory.resolve("mirror.snapshot");
    this.workers = workers;
    this.parallelism = parallelism;
  }

  /** Loads the cached copy of {@code clusterId}, if there is a usable one. Never fails. */
  CompletableFuture<Optional<Engine>> readEngine(UUID clusterId) {
    return DiskTasks.submitTask(workers, () -> disk.exists(path))
        .thenCompose(
            exists ->
                exists
                    ? loadFile(clusterId).thenApply(Optional::of)
                    : CompletableFuture.completedFuture(Optional.<Engine>empty()))
        .exceptionally(
            failure -> {
              LOGGER.warn("Ignoring the cached snapshot {}: {}", path, failure.getMessage());
              return Optional.empty();
            });
  }

  /** Replaces the cached copy, and closes {@code view}. A failure is logged. */
  CompletableFuture<?> writeView(EngineView view, UUID clusterId) {
    return DiskTasks.submitTask(workers, this::lockDirectory)
        .thenCompose(
            lock ->
                SnapshotFileWriter.writeView(disk, path, view, clusterId, workers, parallelism)
                    .whenComplete((_, _) -> closeResource(lock)))
        .whenComplete(
            (_, failure) -> {
              view.close();
              if (failure != null) {
                LOGGER.warn("Cannot write the cached snapshot {}: {}", path, failure.getMessage());
              }
            });
  }

  private CompletableFuture<Engine> loadFile(UUID clusterId) {
    return DiskTasks.submitTask(workers, () -> SnapshotFile.open(disk, path))
        .thenCompose(
            file -> loadEngine(file, clusterId).whenComplete((_, _) -> closeResource(file)));
  }

  private CompletableFuture<Engine> loadEngine(SnapshotFile file, UUID clusterId) {
    UUID cachedClusterId = file.getManifest().clusterId();
    return cachedClusterId.equals(clusterId)
        ? file.loadEngine(workers, parallelism)
        : CompletableFuture.failedFuture(
            new IOException("it belongs to cluster " + cachedClusterId + ", not " + clusterId));
  }

  private Closeable lockDirectory() throws IOException {
    disk.createDirectories(directory);
    return disk.acquireLock(directory.resolve("mirror.lock"));
  }

  private void closeResource(Closeable resource) {
    try {
      resource.close();
    } catch (IOException e) {
      LOGGER.warn("Cannot close a file in {}", directory, e);
    }
  }
}
