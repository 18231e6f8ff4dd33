package io.revmirror.client.internal.cache;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.client.internal.ClientContext;
import io.revmirror.client.internal.Futures;
import io.revmirror.client.internal.StreamPosition;
import io.revmirror.engine.Engine;
import io.revmirror.engine.EngineView;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.disk.DiskTasks;
import io.revmirror.protocol.runtime.WorkerPool;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the cache directory within a second of the mirror. Applied batches go to the {@link
 * CacheLog}, and a new snapshot is written in the background when the {@link SnapshotSchedule} says
 * so. A failure is logged, and repaired by a later snapshot. Loop-confined.
 *
 * <p>The {@link PositionFiles} get what the process has seen once a second, at the close, and
 * before any block or snapshot that they do not cover yet.
 */
public final class CacheWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(CacheWriter.class);
  private static final long FLUSH_INTERVAL_NANOS = SECONDS.toNanos(1);
  private static final int FLUSH_BYTES = 256 << 10;
  private static final long RETRY_DELAY_NANOS = SECONDS.toNanos(60);

  /** A blocking call of the log. */
  private interface LogTask {
    void run() throws IOException;
  }

  /** {@code isRequired} if the cache has no earlier snapshot that the log continues. */
  private record SnapshotWrite(
      EngineView view,
      ThrottledExecutor executor,
      boolean isRequired,
      CompletableFuture<?> result) {}

  private final ClientContext context;
  private final Path directory;
  private final SnapshotCache cache;
  private final CacheLog log;
  private final WorkerPool logWorker;
  private final DrainableExecutor snapshotWorkers;
  private final SnapshotSchedule schedule;

  private List<ChangeBatch> unflushedBatches = new ArrayList<>();
  private int unflushedBytes;
  private long queuedBytes;
  private long logBytes;
  private long nextFlushNanos;
  private long nextSnapshotNanos;

  /** Whether the log has every batch after the newest snapshot, which may be incomplete. */
  private boolean isLogging;

  private @Nullable SnapshotWrite snapshotWrite;
  private CompletableFuture<?> fileCheck = CompletableFuture.allOf();

  private final Supplier<@Nullable StreamPosition> positionSource;

  /** The log worker saves the latest one, so that one sync covers all queued blocks. */
  private volatile @Nullable StreamPosition seenPosition;

  private CompletableFuture<?> positionWrite = CompletableFuture.allOf();

  /** {@code positionSource} gives what the process has seen, or null if it is not to be saved. */
  public CacheWriter(
      ClientContext context,
      Path directory,
      SnapshotCache cache,
      Supplier<@Nullable StreamPosition> positionSource) {
    this.positionSource = positionSource;
    this.context = context;
    this.directory = directory;
    this.cache = cache;
    log = cache.createLog();
    logWorker = context.getEnvironment().createWorkerPool("revmirror-cache", 1);
    snapshotWorkers = new DrainableExecutor(cache.getWorkers());
    schedule =
        new SnapshotSchedule(
            context.getEnvironment().getRandom().nextDouble(0.5, 1), context.getNanoTime());
    nextFlushNanos = context.getNanoTime();
    nextSnapshotNanos = nextFlushNanos;
  }

  /** Continues the log from which {@code copy} was loaded. */
  public void resumeLog(SnapshotCache.CachedCopy copy) {
    var _ = startSegment(copy.engine().getRevision());
    logBytes = copy.logBytes();
  }

  /** Ignores batches until the next snapshot, because they do not continue the log. */
  public void stopLog() {
    flushBatches();
    isLogging = false;
  }

  public void addBatches(List<ChangeBatch> batches) {
    if (!isLogging) {
      return;
    }
    unflushedBatches.addAll(batches);
    batches.forEach(batch -> unflushedBytes += batch.getBytes().length);
    if (queuedBytes + unflushedBytes > CacheLog.MAX_BLOCK_BYTES / 2) {
      recordFailure(new IOException(queuedBytes + " bytes are waiting for the disk"));
    } else if (unflushedBytes >= FLUSH_BYTES) {
      flushBatches();
    }
  }

  /** Starts the writes that are due. Call it in each tick in which the mirror serves. */
  public void updateCache(Engine engine, UUID clusterId) {
    if (context.hasPassed(nextFlushNanos)) {
      flushBatches();
      checkFiles();
      if (positionWrite.isDone()) {
        // A failure must not delay the next snapshot, and the next block reports it.
        positionWrite =
            DiskTasks.submitTask(
                cache.trackProgress(logWorker),
                () -> {
                  savePosition(Long.MAX_VALUE);
                  return log;
                });
      }
    }
    long dataBytes = engine.getWriterView().getDataBytes();
    if ((!isLogging || schedule.isSnapshotDue(logBytes, dataBytes, context.getNanoTime()))
        && findRunningWrite() == null
        && context.hasPassed(nextSnapshotNanos)) {
      startSnapshot(engine, clusterId);
    }
  }

  /** Brings the cache up to {@code engine} if it is given. The engine must outlive the future. */
  public CompletableFuture<?> close(@Nullable Engine engine, @Nullable UUID clusterId) {
    flushBatches();
    SnapshotWrite write = findRunningWrite();
    if (write != null) {
      if (!write.isRequired() || !isLogging) {
        snapshotWrite = null;
        write.view().close(); // This aborts the write.
      }
      write.executor().removeLimit();
    }
    CompletableFuture<?> lastFlush = submitLogTask(() -> savePosition(Long.MAX_VALUE));
    return CompletableFuture.allOf(
            lastFlush.exceptionally(_ -> null),
            write == null ? CompletableFuture.allOf() : write.result())
        .thenComposeAsync(_ -> writeMissingSnapshot(engine, clusterId), context.getLoop())
        .handle((_, failure) -> failure == null)
        .thenCompose(_ -> submitLogTask(log::close))
        .whenComplete((_, _) -> logWorker.close());
  }

  /**
   * Stops writing without waiting for the disk, during or instead of a {@link #close}. The worker
   * that ends last releases the lock, so the loop and the pools may be closed after this call.
   */
  public void abandonClose() {
    CompletableFuture<?> drained = snapshotWorkers.drainTasks();
    logWorker.execute(() -> Futures.addCallback(drained, (_, _) -> cache.closeResource(log)));
    logWorker.close();
    SnapshotWrite write = findRunningWrite();
    if (write != null) {
      write.view().close();
    }
  }

  private CompletableFuture<Void> writeMissingSnapshot(
      @Nullable Engine engine, @Nullable UUID clusterId) {
    if (isLogging || engine == null || clusterId == null) {
      return CompletableFuture.allOf();
    }
    SnapshotWrite write = startSnapshot(engine, clusterId);
    write.executor().removeLimit();
    return CompletableFuture.allOf(write.result());
  }

  private @Nullable SnapshotWrite findRunningWrite() {
    return snapshotWrite == null || snapshotWrite.result().isDone() ? null : snapshotWrite;
  }

  private SnapshotWrite startSnapshot(Engine engine, UUID clusterId) {
    boolean isRequired = !isLogging;
    schedule.recordSnapshot(context.getNanoTime());
    EngineView view = engine.openView();
    ThrottledExecutor executor =
        new ThrottledExecutor(snapshotWorkers, context.getLoop(), context::getNanoTime);
    CompletableFuture<?> result =
        startSegment(view.getRevision())
            .thenCompose(_ -> cache.writeView(view, clusterId, executor))
            .thenCompose(_ -> submitLogTask(log::deleteOtherSegments))
            .handleAsync(
                (_, failure) -> {
                  view.close();
                  if (failure != null && snapshotWrite != null) {
                    recordFailure(failure);
                  }
                  return failure == null;
                },
                context.getLoop());
    SnapshotWrite write = new SnapshotWrite(view, executor, isRequired, result);
    snapshotWrite = write;
    return write;
  }

  private CompletableFuture<?> startSegment(long revision) {
    flushBatches();
    isLogging = true;
    logBytes = 0;
    return submitLogTask(
        () -> {
          log.startSegment(revision);
          savePosition(revision);
        });
  }

  /** Runs on the log worker. It writes nothing if the saved position covers {@code revision}. */
  private void savePosition(long revision) throws IOException {
    StreamPosition position = seenPosition;
    if (position != null) {
      log.savePosition(position, Math.min(revision, position.revision()));
    }
  }

  private void flushBatches() {
    seenPosition = positionSource.get();
    nextFlushNanos = context.getNanoTime() + FLUSH_INTERVAL_NANOS;
    List<ChangeBatch> batches = unflushedBatches;
    int byteCount = unflushedBytes;
    unflushedBatches = new ArrayList<>();
    unflushedBytes = 0;
    if (isLogging && !batches.isEmpty()) {
      queuedBytes += byteCount;
      logBytes += byteCount;
      var _ =
          submitLogTask(
                  () -> {
                    savePosition(batches.getLast().getRevision());
                    log.appendBlock(batches);
                  })
              .whenCompleteAsync((_, _) -> queuedBytes -= byteCount, context.getLoop());
    }
  }

  /** Treats a deleted file as a failed write, so that a later snapshot replaces it. */
  private void checkFiles() {
    if (isLogging && fileCheck.isDone() && findRunningWrite() == null) {
      fileCheck =
          submitLogTask(
              () -> {
                if (!cache.hasSnapshotFile() || !log.hasSegmentFile()) {
                  throw new IOException("its snapshot or log has been deleted");
                }
              });
    }
  }

  /** The future completes on the loop, after a failure has been recorded. */
  private CompletableFuture<?> submitLogTask(LogTask task) {
    return DiskTasks.submitTask(
            cache.trackProgress(logWorker),
            () -> {
              task.run();
              return task;
            })
        .whenCompleteAsync(
            (_, failure) -> {
              if (failure != null) {
                recordFailure(failure);
              }
            },
            context.getLoop());
  }

  private void recordFailure(Throwable failure) {
    if (isLogging) {
      LOGGER.warn("Cannot write the cache in {}: {}", directory, failure.getMessage());
    }
    isLogging = false;
    nextSnapshotNanos = context.getNanoTime() + RETRY_DELAY_NANOS;
  }
}
