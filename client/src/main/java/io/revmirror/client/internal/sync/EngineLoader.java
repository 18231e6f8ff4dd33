package io.revmirror.client.internal.sync;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.client.internal.ClientContext;
import io.revmirror.client.internal.StreamPosition;
import io.revmirror.client.internal.cache.CacheWriter;
import io.revmirror.client.internal.cache.SnapshotCache;
import io.revmirror.client.internal.cluster.ClusterConnections;
import io.revmirror.client.internal.peer.PeerServer;
import io.revmirror.engine.Engine;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.compress.CompressionPolicy;
import io.revmirror.engine.model.Scope;
import io.revmirror.engine.snapshot.SnapshotManifest;
import io.revmirror.engine.snapshot.ZstdLibrary;
import io.revmirror.engine.store.OffHeapEngine;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.WorkerPool;
import io.revmirror.protocol.transfer.DownloadOptions;
import io.revmirror.protocol.transfer.EngineSink;
import io.revmirror.protocol.transfer.SnapshotDownload;
import io.revmirror.protocol.transfer.SnapshotSink;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Provides the engines from which a mirror follows the stream. The first one costs the store
 * nothing: the cached snapshot, or else the empty revision. Every later one is downloaded.
 * Loop-confined, except for the getters.
 */
final class EngineLoader {
  private static final int MAX_WORKER_COUNT = 8;

  /** Long enough for one sync of a snapshot on a slow disk. */
  private static final long CACHE_STALL_TIMEOUT_NANOS = SECONDS.toNanos(30);

  /** For each byte of a sample: about 100 times the training itself, or 3 s by default. */
  private static final long TRAINING_DELAY_NANOS_PER_BYTE = 12_000;

  private static final Logger LOGGER = LoggerFactory.getLogger(EngineLoader.class);

  private final ClientContext context;
  private final ClusterConnections cluster;
  private final Scope scope;
  private final CompressionPolicy compression;
  private final WorkerPool workers;
  private final @Nullable SnapshotCache cache;
  private final @Nullable CacheWriter cacheWriter;
  private final @Nullable CacheBinding cacheBinding;
  private final @Nullable PeerServer peers;
  private final AtomicLong finishedDownloadBytes;
  private volatile @Nullable SnapshotDownload<Engine> download;
  private @Nullable CompletableFuture<Engine> initialLoad;
  private boolean hasDownloadFailed;

  EngineLoader(ClientContext context, ClusterConnections cluster, RetainedState state) {
    LoadOptions options = state.options;
    finishedDownloadBytes = state.finishedDownloadBytes;
    scope = options.scope();
    compression = options.compression();
    this.context = context;
    this.cluster = cluster;
    Environment environment = context.getEnvironment();
    Path cacheDirectory = options.cacheDirectory();
    Path spoolDirectory =
        cacheDirectory == null ? Path.of(System.getProperty("java.io.tmpdir")) : cacheDirectory;
    peers =
        options.peerEndpoint() == null
            ? null
            : PeerServer.start(
                environment, options.peerEndpoint(), spoolDirectory, cluster::findPeerRefusal);
    int workerCount = Math.min(MAX_WORKER_COUNT, environment.getProcessorCount());
    workers = environment.createWorkerPool("revmirror-load", workerCount);
    if (context.ownsEnvironment()) {
      workers.execute(ZstdLibrary::linkFunctions); // While the loop connects.
    }
    cache =
        cacheDirectory == null
            ? null
            : new SnapshotCache(
                environment, cacheDirectory, scope, compression, workers, workerCount);
    cacheWriter =
        cacheDirectory == null || cache == null
            ? null
            : new CacheWriter(context, cacheDirectory, cache, this::getSeenPosition);
    cacheBinding =
        cacheDirectory == null || cache == null
            ? null
            : new CacheBinding(context.getConfig().processHistory(), cacheDirectory, cache);
  }

  /** Starts a load, whose future completes on the loop. One load runs at a time. */
  CompletableFuture<Engine> loadEngine(UUID clusterId) {
    if (initialLoad != null) {
      return downloadEngine(clusterId);
    }
    CompletableFuture<Optional<SnapshotCache.CachedCopy>> cached =
        cache == null
            ? CompletableFuture.completedFuture(Optional.empty())
            : cache.readCopy(
                cluster.listContinuedClusterIds(),
                () -> LegacyCacheCheck.checkCatalog(context, cluster));
    initialLoad =
        cached.thenApplyAsync(
            copy ->
                copy.map(this::resumeFromCache)
                    .orElseGet(() -> OffHeapEngine.createEmpty(Engine.INITIAL_REVISION, 0)),
            context.getLoop());
    return initialLoad;
  }

  /**
   * Keeps compressing the values of a loaded engine, with tables trained on the workers. A mirror
   * that is catching up trains at once, since it would store many rows uncoded during a delay.
   */
  void compressValues(Engine engine, BooleanSupplier isServing) {
    long maxDelayNanos = TRAINING_DELAY_NANOS_PER_BYTE * compression.sampleBytes();
    Executor openWorkers =
        task -> {
          if (!context.isClosed() && !context.hasFailed()) {
            workers.execute(task);
          }
        };
    engine.compressValues(
        compression,
        new StaggeredExecutor(
            openWorkers,
            context.getLoop(),
            context.getEnvironment().getRandom(),
            () -> isServing.getAsBoolean() ? maxDelayNanos : 0));
  }

  /** See {@link CacheBinding#tryRefuseFork}. */
  boolean tryRefuseFork(long revision) {
    return cacheBinding != null && cacheBinding.tryRefuseFork(cluster.getClusterId(), revision);
  }

  void onCopyConfirmed() {
    if (cacheBinding != null) {
      cacheBinding.onCopyConfirmed();
    }
  }

  void cacheBatches(List<ChangeBatch> batches) {
    if (cacheWriter != null) {
      cacheWriter.addBatches(batches);
    }
  }

  /** Call it in each tick in which {@code engine} serves. */
  void updateCache(Engine engine, UUID clusterId) {
    if (cacheWriter != null) {
      cacheWriter.updateCache(engine, clusterId);
    }
  }

  /** Returns the compressed bytes of all downloads so far. */
  long getReceivedBytes() {
    return finishedDownloadBytes.get() + getLoadedBytes();
  }

  /** Returns the compressed bytes loaded by the running download. */
  long getLoadedBytes() {
    SnapshotDownload<Engine> current = download;
    return current == null ? 0 : current.getLoadedBytes();
  }

  /** Returns the compressed size of the running download. */
  long getTotalBytes() {
    SnapshotDownload<Engine> current = download;
    SnapshotManifest manifest = current == null ? null : current.getManifest();
    return manifest == null ? 0 : manifest.getCompressedBytes();
  }

  /**
   * Returns whether the cache or a download has advanced, or a download has kept its turn in a
   * queue, since {@code nanos}.
   */
  boolean hasProgressSince(long nanos) {
    if (cache != null && cache.getLastProgressNanos() - nanos > 0) {
      return true;
    }
    SnapshotDownload<Engine> current = download;
    return current != null
        && current.getManifest() != null
        && current.getLastProgressNanos() - nanos > 0;
  }

  /**
   * Stops loading, and caches {@code engine} if it is given. The engine must outlive the future,
   * which does not wait for a stalled disk.
   */
  CompletableFuture<?> close(@Nullable Engine engine, @Nullable UUID clusterId) {
    SnapshotDownload<Engine> current = download;
    if (current != null) {
      current.cancel();
    }
    if (peers != null) {
      peers.close();
    }
    CompletableFuture<?> pendingWork =
        Objects.requireNonNullElseGet(initialLoad, CompletableFuture::allOf);
    if (cacheWriter != null && context.isRestarting()) {
      // A restart stops the loop without waiting for the disk.
      cacheWriter.abandonClose();
    } else if (cacheWriter != null) {
      pendingWork = CompletableFuture.allOf(pendingWork, cacheWriter.close(engine, clusterId));
      abandonIfStalled(pendingWork, CACHE_STALL_TIMEOUT_NANOS);
    }
    return pendingWork.whenComplete((_, _) -> workers.close());
  }

  /** Completes {@code pendingWork} once the cache has made no progress for the stall timeout. */
  private void abandonIfStalled(CompletableFuture<?> pendingWork, long delayNanos) {
    Runnable check =
        () -> {
          long idleNanos = context.getNanoTime() - requireNonNull(cache).getLastProgressNanos();
          if (idleNanos < CACHE_STALL_TIMEOUT_NANOS) {
            abandonIfStalled(pendingWork, CACHE_STALL_TIMEOUT_NANOS - idleNanos);
          } else if (!pendingWork.isDone()) {
            LOGGER.warn(
                "Closing without the cache, whose disk has been stalled for {} s",
                NANOSECONDS.toSeconds(idleNanos));
            requireNonNull(cacheWriter).abandonClose();
            pendingWork.complete(null);
          }
        };
    context.getLoop().schedule(delayNanos, check);
  }

  private @Nullable StreamPosition getSeenPosition() {
    UUID clusterId = cluster.getClusterId();
    long revision = cluster.getSeenRevision(); // The history that is loaded after it covers it.
    return clusterId == null || cacheBinding == null || !cacheBinding.canSavePosition()
        ? null
        : new StreamPosition(clusterId, cluster.getHistory(), revision);
  }

  private Engine resumeFromCache(SnapshotCache.CachedCopy copy) {
    if (cacheWriter != null && cacheBinding != null && !context.isClosed()) {
      cacheBinding.onCopyLoaded(copy);
      cacheWriter.resumeLog(copy);
    }
    return copy.engine();
  }

  private CompletableFuture<Engine> downloadEngine(UUID clusterId) {
    if (cacheWriter != null) {
      cacheWriter.stopLog();
    }
    Hello hello = Hello.forClient(clusterId, context.getConfig().clientName());
    DownloadOptions options =
        new DownloadOptions(
            hasDownloadFailed ? cluster.getEndpoints() : cluster.listNearEndpoints(),
            hello,
            0,
            0,
            peers == null ? 0 : peers.getPort(),
            scope);
    SnapshotSink.Factory<Engine> engineFactory = manifest -> new EngineSink(manifest, compression);
    SnapshotSink.Factory<Engine> sinkFactory =
        peers == null ? engineFactory : peers.shareChunks(engineFactory);
    SnapshotDownload<Engine> started =
        SnapshotDownload.start(
            context.getEnvironment(), context.getLoop(), workers, options, sinkFactory);
    download = started;
    return started
        .getResult()
        .whenComplete(
            (_, failure) -> {
              hasDownloadFailed = failure != null;
              download = null;
              finishedDownloadBytes.addAndGet(started.getLoadedBytes());
            });
  }
}
