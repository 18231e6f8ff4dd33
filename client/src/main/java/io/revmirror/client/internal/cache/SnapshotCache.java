package io.revmirror.client.internal.cache;

import io.revmirror.client.internal.StreamPosition;
import io.revmirror.engine.Engine;
import io.revmirror.engine.EngineView;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.compress.CompressionPolicy;
import io.revmirror.engine.disk.Disk;
import io.revmirror.engine.disk.DiskTasks;
import io.revmirror.engine.disk.SnapshotFile;
import io.revmirror.engine.disk.SnapshotFileWriter;
import io.revmirror.engine.model.Scope;
import io.revmirror.engine.snapshot.SnapshotWriter;
import io.revmirror.protocol.runtime.Environment;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The snapshot and log that a mirror keeps for its next start. They only save time: a missing,
 * damaged or foreign file is ignored, as is one of another scope, and a loaded one is served only
 * after the store has confirmed it.
 */
public final class SnapshotCache {
  /** An engine from the cache, its snapshot's cluster, and the size of the replayed log. */
  public record CachedCopy(Engine engine, UUID clusterId, long logBytes) {}

  public static final String FILE_NAME = "mirror.snapshot";

  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotCache.class);

  private final Disk disk;
  private final Path directory;
  private final Path path;
  private final Scope scope;
  private final CompressionPolicy compression;
  private final Executor workers;
  private final int parallelism;
  private final Environment environment;
  private volatile long lastProgressNanos;

  public SnapshotCache(
      Environment environment,
      Path directory,
      Scope scope,
      CompressionPolicy compression,
      Executor workers,
      int parallelism) {
    this.scope = scope;
    this.compression = compression;
    this.environment = environment;
    this.disk = environment.getDisk();
    this.directory = directory;
    this.path = directory.resolve(FILE_NAME);
    this.workers = trackProgress(workers);
    this.parallelism = parallelism;
    lastProgressNanos = environment.nanoTime();
  }

  /** Returns when the last step of a load or a write ended. Thread-safe. */
  public long getLastProgressNanos() {
    return lastProgressNanos;
  }

  /**
   * Loads the cached copy of one of {@code clusterIds}, if there is a usable one. Never fails.
   *
   * @param legacyCheck is called once a snapshot of a release before 0.6.0 is open. If its future
   *     fails, the snapshot is ignored.
   */
  public CompletableFuture<Optional<CachedCopy>> readCopy(
      Set<UUID> clusterIds, Supplier<CompletableFuture<Void>> legacyCheck) {
    return DiskTasks.submitTask(workers, this::hasSnapshotFile)
        .thenCompose(
            exists ->
                exists
                    ? loadFile(clusterIds, legacyCheck).thenApply(Optional::of)
                    : CompletableFuture.completedFuture(Optional.<CachedCopy>empty()))
        .exceptionally(
            failure -> {
              LOGGER.warn("Ignoring the cached snapshot {}: {}", path, failure.getMessage());
              return Optional.empty();
            });
  }

  /** Returns what the last writer of the directory has seen, or null if that is unknown. Blocks. */
  public @Nullable StreamPosition readPosition() {
    try {
      return new PositionFiles(disk, directory).readPosition();
    } catch (IOException e) {
      LOGGER.warn("Cannot read the position in {}: {}", directory, e.getMessage());
      return null;
    }
  }

  /** Blocks. */
  boolean hasSnapshotFile() throws IOException {
    return disk.exists(path);
  }

  CacheLog createLog() {
    return new CacheLog(disk, directory, encodeScope(scope));
  }

  Executor getWorkers() {
    return workers;
  }

  /** Returns an executor that counts each task that ends on {@code executor} as progress. */
  Executor trackProgress(Executor executor) {
    return task ->
        executor.execute(
            () -> {
              task.run();
              recordProgress();
            });
  }

  /** Replaces the snapshot. The caller holds the lock on the directory. */
  CompletableFuture<Void> writeView(EngineView view, UUID clusterId, ThrottledExecutor executor) {
    return SnapshotFileWriter.writeView(
        () -> new SnapshotFileWriter(disk, path, SnapshotFileWriter.LARGE_SYNC_INTERVAL_BYTES),
        () -> SnapshotWriter.createCoded(view, executor::isLimited),
        clusterId,
        encodeScope(scope),
        executor,
        parallelism);
  }

  private void recordProgress() {
    lastProgressNanos = environment.nanoTime();
  }

  private CachedCopy replayLog(Engine engine, UUID clusterId) {
    try {
      return new CachedCopy(
          engine, clusterId, createLog().replayBatches(engine, this::recordProgress));
    } catch (IOException | RuntimeException | OutOfMemoryError e) {
      engine.close();
      throw new CompletionException(e);
    }
  }

  private CompletableFuture<CachedCopy> loadFile(
      Set<UUID> clusterIds, Supplier<CompletableFuture<Void>> legacyCheck) {
    return DiskTasks.submitTask(workers, () -> SnapshotFile.openCache(disk, path))
        .thenCompose(
            file ->
                loadEngine(file, clusterIds, legacyCheck)
                    .whenComplete((_, _) -> closeResource(file))
                    .thenApplyAsync(
                        engine -> replayLog(engine, file.getManifest().clusterId()), workers));
  }

  private CompletableFuture<Engine> loadEngine(
      SnapshotFile file, Set<UUID> clusterIds, Supplier<CompletableFuture<Void>> legacyCheck) {
    UUID cachedClusterId = file.getManifest().clusterId();
    if (!clusterIds.contains(cachedClusterId)) {
      return CompletableFuture.failedFuture(
          new IOException("it belongs to cluster " + cachedClusterId + ", not " + clusterIds));
    }
    if (!Arrays.equals(file.getManifest().attachment(), encodeScope(scope))) {
      return CompletableFuture.failedFuture(
          new IOException("it was written by a mirror of other keyspaces"));
    }
    return (file.isCoded() ? CompletableFuture.allOf() : legacyCheck.get())
        .thenCompose(_ -> file.loadEngine(workers, parallelism, compression));
  }

  /** The result is empty for a full mirror, as in the snapshots of releases without keyspaces. */
  private static byte[] encodeScope(Scope scope) {
    ByteWriter writer = new ByteWriter();
    if (!scope.isAll()) {
      scope.writeTo(writer);
    }
    return writer.toByteArray();
  }

  void closeResource(Closeable resource) {
    try {
      resource.close();
    } catch (IOException e) {
      LOGGER.warn("Cannot close a file in {}", directory, e);
    }
  }
}
