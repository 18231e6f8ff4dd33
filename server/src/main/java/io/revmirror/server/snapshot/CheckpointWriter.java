package io.revmirror.server.snapshot;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.engine.Engine;
import io.revmirror.engine.EngineView;
import io.revmirror.engine.disk.DiskTasks;
import io.revmirror.engine.snapshot.SnapshotWriter;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.raft.model.SnapshotMetadata;
import io.revmirror.server.disk.BackgroundIo;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes checkpoints from pinned views, one at a time and in the background. All nodes get a
 * request at the same entry, so each waits for its own slot, and then spreads its write over a
 * third of the time since the previous request, within bounds.
 *
 * <p>A request that arrives during a write waits, and replaces the one that was waiting, so all
 * nodes end with the same checkpoint. While one waits, or after a failure, writing is not paced: a
 * view that stays pinned too long expires, and the log cannot shrink without a checkpoint. Nor is
 * it while downloads read the same revision from faster nodes. Confined to the core loop.
 */
public final class CheckpointWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointWriter.class);
  private static final long RETRY_DELAY_NANOS = SECONDS.toNanos(5);

  private static final int INTERVAL_TO_DURATION_RATIO = 3;

  /** A longer write means more history for a loading mirror, and a longer wait for a backup. */
  private static final long MAX_PACED_DURATION_NANOS = SECONDS.toNanos(30);

  /** The rest of the bound is for the changes during the remaining, unpaced write. */
  private static final double MAX_PACED_RETAINED_SHARE = 1.0 / 3;

  private static final long MAX_START_WINDOW_NANOS = SECONDS.toNanos(10);
  private static final long MAX_CHUNK_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  /** The keys and values for each chunk, where rows are small and have one index. */
  private static final int ESTIMATED_DATA_BYTES_PER_CHUNK = 768 << 10;

  private record Request(
      EngineView view,
      Supplier<CheckpointAttachment> attachment,
      long chunkIntervalNanos,
      CompletableFuture<Void> result) {}

  private final LongSupplier nanoClock;
  private final CheckpointStore store;
  private final BackgroundIo background;
  private final Executor writerThread;
  private final EventLoop coreLoop;
  private final BooleanSupplier spaceReservation;
  private final LongPredicate isRevisionHeld;
  private final Runnable onRetry;

  /** Shared by the requests since the last write started. */
  private CompletableFuture<Void> nextResult = new CompletableFuture<>();

  private long lastRequestNanos;
  private long lastCompletionNanos;
  private @Nullable Request activeRequest;
  private volatile @Nullable Request waitingRequest;
  private volatile int failureCount;
  private volatile boolean isUrgent;
  private volatile boolean isFlushing;
  private volatile boolean isViewNearExpiry;

  /**
   * Creates a writer that runs {@code onRetry} some time after a failure, to get a new request.
   *
   * @param spaceReservation runs before each write. If it returns false, the request's view is
   *     closed, and its future completes with the next write, which the caller must request.
   */
  public CheckpointWriter(
      LongSupplier nanoClock,
      CheckpointStore store,
      BackgroundIo background,
      Executor writerThread,
      EventLoop coreLoop,
      BooleanSupplier spaceReservation,
      LongPredicate isRevisionHeld,
      Runnable onRetry) {
    this.nanoClock = nanoClock;
    this.store = store;
    this.background = background;
    this.writerThread = writerThread;
    this.coreLoop = coreLoop;
    this.spaceReservation = spaceReservation;
    this.isRevisionHeld = isRevisionHeld;
    this.onRetry = onRetry;
    lastRequestNanos = nanoClock.getAsLong();
    lastCompletionNanos = lastRequestNanos;
  }

  /** Returns how many writes have failed since the last one succeeded. */
  public int getFailureCount() {
    return failureCount;
  }

  /** Returns whether no write has run for {@code durationNanos}, and none awaits a retry. */
  public boolean isIdleFor(long durationNanos) {
    return activeRequest == null
        && failureCount == 0
        && nanoClock.getAsLong() - lastCompletionNanos >= durationNanos;
  }

  /** Writes and closes {@code view}. The future completes once it, or a later one, is durable. */
  public CompletableFuture<Void> writeCheckpoint(
      EngineView view, SnapshotMetadata metadata, Supplier<byte[]> stateAttachment) {
    coreLoop.checkThread();
    Request replaced = waitingRequest;
    if (replaced != null) {
      replaced.view().close();
    }
    CompletableFuture<Void> result = nextResult;
    waitingRequest =
        new Request(
            view,
            () -> new CheckpointAttachment(metadata, stateAttachment.get()),
            computeChunkIntervalNanos(view),
            result);
    lastRequestNanos = nanoClock.getAsLong();
    startWaitingRequest();
    return result;
  }

  /** While {@code isUrgent}, writes neither wait for their slot nor are paced. */
  public void setUrgent(boolean isUrgent) {
    this.isUrgent = isUrgent;
  }

  /** Takes {@link Engine#getRetainedShare}, so that a write ends before its view expires. */
  public void setRetainedShare(double share) {
    isViewNearExpiry = share >= MAX_PACED_RETAINED_SHARE;
  }

  /** Ends the pacing of the running write. The future completes once it has succeeded or failed. */
  public CompletableFuture<Void> flushActiveWrite() {
    if (activeRequest == null) {
      return CompletableFuture.allOf();
    }
    isFlushing = true;
    return activeRequest.result().exceptionallyCompose(_ -> CompletableFuture.allOf());
  }

  public boolean isWriting() {
    return activeRequest != null;
  }

  private long computeChunkIntervalNanos(EngineView view) {
    long durationNanos =
        Math.min(
            (nanoClock.getAsLong() - lastRequestNanos) / INTERVAL_TO_DURATION_RATIO,
            MAX_PACED_DURATION_NANOS);
    return Math.min(durationNanos / estimateChunkCount(view), MAX_CHUNK_INTERVAL_NANOS);
  }

  private static long estimateChunkCount(EngineView view) {
    return 1 + view.getDataBytes() / ESTIMATED_DATA_BYTES_PER_CHUNK;
  }

  private void startWaitingRequest() {
    Request request = waitingRequest;
    if (activeRequest != null || request == null) {
      return;
    }
    waitingRequest = null;
    if (!spaceReservation.getAsBoolean()) {
      request.view().close();
      return;
    }
    activeRequest = request;
    nextResult = new CompletableFuture<>();
    long durationNanos = request.chunkIntervalNanos() * estimateChunkCount(request.view());
    DiskTasks.handleResult(
        background
            .waitForSlot(Math.min(durationNanos, MAX_START_WINDOW_NANOS), () -> !isPaced(request))
            .thenCompose(_ -> store.waitForDeletions())
            .thenCompose(
                _ ->
                    background.submitTask(
                        () -> store.createCheckpoint(BackgroundIo.SYNC_INTERVAL_BYTES)))
            .thenCompose(file -> writeFile(request, file)),
        coreLoop,
        _ -> finishRequest(request, null),
        error -> finishRequest(request, error));
  }

  private CompletableFuture<Void> writeFile(Request request, NewCheckpoint file) {
    ChunkAppender appender = new ChunkAppender(file.writer(), store::estimateFreeBytes);
    return background
        .submitTask(() -> new SnapshotWriter(request.view(), () -> isPaced(request)))
        .thenCompose(
            source ->
                background
                    .runJob(writerThread, () -> writeNextChunk(request, source, appender, file))
                    .whenComplete((_, _) -> source.close()))
        .exceptionallyCompose(
            error ->
                background.submitTask(
                    () -> {
                      try (file) {
                        throw new CompletionException(error.getCause());
                      }
                    }));
  }

  private long writeNextChunk(
      Request request, SnapshotWriter source, ChunkAppender appender, NewCheckpoint file)
      throws IOException {
    int chunkBytes = appender.appendNextChunk(source);
    store.setWritePercent(source.estimateProgressPercent());
    if (chunkBytes == 0) {
      file.commit(source.finish(store.getClusterId(), request.attachment().get().encode()));
      file.close();
      return 0;
    }
    return isPaced(request)
        ? Math.max(request.chunkIntervalNanos(), background.getWriteNanos(chunkBytes))
        : 1;
  }

  private boolean isPaced(Request request) {
    return waitingRequest == null
        && failureCount == 0
        && !isUrgent
        && !isFlushing
        && !isViewNearExpiry
        && !isRevisionHeld.test(request.view().getRevision());
  }

  private void finishRequest(Request request, @Nullable Throwable error) {
    request.view().close();
    store.setWritePercent(0);
    activeRequest = null;
    isFlushing = false;
    int previousFailureCount = failureCount;
    failureCount = error == null ? 0 : previousFailureCount + 1;
    lastCompletionNanos = nanoClock.getAsLong();
    if (error == null) {
      LOGGER.info("Wrote the checkpoint of revision {}", request.view().getRevision());
      request.result().complete(null);
    } else {
      LOGGER.warn(
          "Could not write the checkpoint of revision {}: {}",
          request.view().getRevision(),
          error.toString());
      request.result().completeExceptionally(error);
      coreLoop.schedule(RETRY_DELAY_NANOS, this::retryIfStillFailed);
    }
    startWaitingRequest();
  }

  private void retryIfStillFailed() {
    if (failureCount > 0 && activeRequest == null) {
      onRetry.run();
    }
  }
}
