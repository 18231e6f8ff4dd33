package io.revmirror.protocol.transfer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.engine.disk.DiskTasks;
import io.revmirror.engine.snapshot.SnapshotManifest;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.rpc.RpcException;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.snapshot.ChunkRedirect;
import io.revmirror.protocol.snapshot.HoldRequest;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Downloads the newest snapshot into a sink, in parallel from all followers and from other mirrors.
 *
 * <p>The manifest always comes from a store node, and every chunk is verified against it, so a
 * failing source can only cost time: its chunks are requested elsewhere, and loaded chunks are
 * kept. At most {@value #WINDOW_CHUNK_COUNT} chunks are in flight or in the sink at once. State is
 * confined to the loop; public methods are thread-safe.
 */
public final class SnapshotDownload<T> {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotDownload.class);
  private static final int WINDOW_CHUNK_COUNT = 24;
  private static final int MAX_QUEUED_REQUEST_COUNT = 3;
  private static final long HOLD_INTERVAL_NANOS = MILLISECONDS.toNanos(500);
  private static final long NO_SOURCE_TIMEOUT_NANOS = SECONDS.toNanos(10);

  private final Environment environment;
  private final EventLoop loop;
  private final Executor workers;
  private final DownloadOptions options;
  private final SourceConnections nodeConnections;
  private final NodeSources nodes;
  private final CompletableFuture<T> result = new CompletableFuture<>();
  private final AtomicLong loadedBytes = new AtomicLong();
  private volatile @Nullable SnapshotManifest selectedManifest;
  private volatile long lastProgressNanos;

  private SnapshotDownload(
      Environment environment, EventLoop loop, Executor workers, DownloadOptions options) {
    this.environment = environment;
    this.loop = loop;
    this.workers = workers;
    this.options = options;
    this.nodeConnections = new SourceConnections(environment.getNetwork(), loop, options.hello());
    this.nodes = new NodeSources(nodeConnections, options.nodes());
    this.lastProgressNanos = environment.nanoTime();
  }

  /** Starts a download whose sink runs on {@code workers}. */
  public static <T> SnapshotDownload<T> start(
      Environment environment,
      EventLoop loop,
      Executor workers,
      DownloadOptions options,
      SnapshotSink.Factory<T> sinkFactory) {
    SnapshotDownload<T> download = new SnapshotDownload<>(environment, loop, workers, options);
    loop.execute(() -> download.selectManifest(sinkFactory));
    return download;
  }

  /**
   * Returns the sink's result. It completes on the loop, and fails with an {@link RpcException} if
   * no node can serve the snapshot, or with the exception of the sink.
   */
  public CompletableFuture<T> getResult() {
    return result;
  }

  /** Stops the download and frees its sink. Call it before closing the workers. */
  public void cancel() {
    result.cancel(false);
  }

  /** Returns the manifest, or null until it has been selected. */
  public @Nullable SnapshotManifest getManifest() {
    return selectedManifest;
  }

  /** Returns the compressed size of the chunks that the sink has accepted. */
  public long getLoadedBytes() {
    return loadedBytes.get();
  }

  /** Returns the share of the snapshot that the sink has accepted, from 0 to 100. */
  public int getProgressPercent() {
    SnapshotManifest manifest = selectedManifest;
    return manifest == null
        ? 0
        : (int) (100 * loadedBytes.get() / Math.max(1, manifest.getCompressedBytes()));
  }

  /** Returns when a chunk was last loaded, or a node last reported the download as queued. */
  public long getLastProgressNanos() {
    return lastProgressNanos;
  }

  private void selectManifest(SnapshotSink.Factory<T> sinkFactory) {
    runOnCompletion(loop, nodeConnections::close);
    continueWith(
        ManifestSelection.selectManifest(loop, nodeConnections, options),
        manifest -> {
          selectedManifest = manifest;
          continueWith(
              DiskTasks.submitTask(workers, () -> openSink(sinkFactory, manifest)),
              sink -> new Transfer(manifest, sink).start());
        });
  }

  private SnapshotSink<T> openSink(SnapshotSink.Factory<T> sinkFactory, SnapshotManifest manifest)
      throws IOException {
    SnapshotSink<T> sink = sinkFactory.openSink(manifest);
    runOnCompletion(workers, () -> closeSink(sink));
    return sink;
  }

  private static void closeSink(SnapshotSink<?> sink) {
    try {
      sink.close();
    } catch (IOException e) {
      LOGGER.warn("Could not close the sink of a snapshot download", e);
    }
  }

  private void runOnCompletion(Executor executor, Runnable task) {
    DiskTasks.handleResult(result, executor, _ -> task.run(), _ -> task.run());
  }

  private <V> void continueWith(CompletableFuture<V> step, Consumer<V> nextStep) {
    DiskTasks.handleResult(step, loop, nextStep, result::completeExceptionally);
  }

  /** The transfer of the chunks, once the manifest and the sink exist. */
  private final class Transfer implements ChunkFetcher.Listener {
    private final SnapshotManifest manifest;
    private final SnapshotSink<T> sink;
    private final PeerSources peers;
    private final ChunkFetcher fetcher;
    private final TransferPacer pacer;
    private final LoadConcurrency concurrency =
        new LoadConcurrency(environment::nanoTime, environment::readProcessCpuNanos);
    private final Queue<ChunkFetcher.FetchedChunk> fetchedChunks = new ArrayDeque<>();
    private int activeLoadCount;
    private boolean isWaitingForBudget;
    private int requestedCount;
    private int loadedCount;
    private int intervalsWithoutSource;

    Transfer(SnapshotManifest manifest, SnapshotSink<T> sink) {
      this.manifest = manifest;
      this.sink = sink;
      peers =
          new PeerSources(
              environment.getNetwork(), loop, manifest.clusterId(), options.hello().clientName());
      runOnCompletion(loop, peers::close);
      pacer = new TransferPacer(environment, options, manifest);
      sink.setUploadBudget(pacer.uploadBudget);
      long uploadNanos = options.peerPort() == 0 ? 0 : ChunkRedirect.PEER_RETENTION_NANOS;
      runOnCompletion(Runnable::run, () -> pacer.closeAfter(uploadNanos));
      // A store node goes before all mirrors, because the cluster is degraded until it is done.
      long startTimeMillis = options.minLogIndex() > 0 ? 0 : environment.currentTimeMillis();
      this.fetcher =
          new ChunkFetcher(nodes, peers, manifest, startTimeMillis, options.peerPort(), this);
    }

    void start() {
      renewHolds();
      continueTransfer();
    }

    @Override
    public void onChunk(ChunkFetcher.FetchedChunk chunk) {
      fetchedChunks.add(chunk);
      fillWindow();
      startLoads();
    }

    private void startLoads() {
      while (!fetchedChunks.isEmpty()
          && activeLoadCount < concurrency.getLimit()
          && !result.isDone()) {
        startLoad(fetchedChunks.remove());
      }
    }

    private void startLoad(ChunkFetcher.FetchedChunk chunk) {
      activeLoadCount++;
      continueWith(
          DiskTasks.submitTask(workers, () -> loadChunk(chunk)),
          isValid -> {
            activeLoadCount--;
            startLoads();
            if (isValid) {
              loadedCount++;
              loadedBytes.addAndGet(chunk.bytes().length);
              lastProgressNanos = environment.nanoTime();
              continueTransfer();
            } else {
              LOGGER.warn(
                  "Chunk {} of the {} is corrupt; using another source", chunk.index(), manifest);
              chunk.sourceExclusion().run();
              fetcher.fetchChunk(chunk.index());
            }
          });
    }

    @Override
    public void onQueued() {
      lastProgressNanos = environment.nanoTime();
    }

    private boolean loadChunk(ChunkFetcher.FetchedChunk chunk) throws IOException {
      // A store node does not yield, and its threads also wait for its disk.
      if (options.minLogIndex() == 0) {
        concurrency.updateLimit();
      }
      try {
        sink.acceptChunk(chunk.index(), chunk.bytes());
        return true;
      } catch (MalformedDataException e) {
        if (manifest.chunks().get(chunk.index()).matchesChunk(chunk.bytes())) {
          throw e;
        }
        return false;
      }
    }

    private void fillWindow() {
      int endIndex = Math.min(manifest.getChunkCount(), loadedCount + WINDOW_CHUNK_COUNT);
      BandwidthBudget budget = pacer.downloadBudget;
      while (requestedCount < endIndex
          && !isWaitingForBudget
          && !result.isDone()
          && !hasRequestBacklog()) {
        long delayNanos = budget.pollDelayNanos();
        if (delayNanos > 0) {
          isWaitingForBudget = true;
          loop.schedule(delayNanos, this::onBudgetAvailable);
        } else {
          budget.chargeBytes(manifest.chunks().get(requestedCount).compressedBytes());
          fetcher.fetchChunk(requestedCount++);
        }
      }
    }

    /**
     * A node answers queued requests in a burst, which the budget cannot pace. With peers, requests
     * also wait for other mirrors, and so need the whole window.
     */
    private boolean hasRequestBacklog() {
      return options.peerPort() == 0
          && fetcher.getMissingCount() >= MAX_QUEUED_REQUEST_COUNT + pacer.getChunksPerRoundTrip();
    }

    private void onBudgetAvailable() {
      isWaitingForBudget = false;
      fillWindow();
    }

    private void continueTransfer() {
      fillWindow();
      if (loadedCount == manifest.getChunkCount()) {
        continueWith(DiskTasks.submitTask(workers, sink::finish), this::deliverResult);
      }
    }

    private void deliverResult(T value) {
      if (!result.complete(value)) {
        sink.discardResult(value);
      }
    }

    private void renewHolds() {
      if (result.isDone()) {
        return;
      }
      boolean needsSource = loadedCount < manifest.getChunkCount() && !nodes.hasSource();
      intervalsWithoutSource = needsSource ? intervalsWithoutSource + 1 : 0;
      if (intervalsWithoutSource * HOLD_INTERVAL_NANOS >= NO_SOURCE_TIMEOUT_NANOS) {
        result.completeExceptionally(
            new RpcException(
                ErrorCode.SNAPSHOT_UNAVAILABLE,
                RpcException.Delivery.ANSWERED,
                "no node serves the " + manifest + " any more"));
        return;
      }
      nodes.renewHolds(new HoldRequest(manifest.revision(), peers.takeFailedPeers()));
      fetcher.retryDeferredChunks();
      loop.schedule(HOLD_INTERVAL_NANOS, this::renewHolds);
    }
  }
}
