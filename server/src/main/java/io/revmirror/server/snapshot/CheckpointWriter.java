package io.revmirror.server.snapshot;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.engine.EngineView;
import io.revmirror.engine.disk.DiskTasks;
import io.revmirror.engine.snapshot.SnapshotWriter;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.raft.model.SnapshotMetadata;
import io.revmirror.server.disk.BackgroundIo;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes checkpoints from pinned views, one at a time and in the background.
 *
 * <p>A request that arrives during a write waits, and replaces the one that was waiting, so all
 * nodes end with the same checkpoint. While one waits, or after a failure, writing is not paced: a
 * view that stays pinned too long expires, and the log cannot shrink without a checkpoint. Confined
 * to the core loop.
 */
public final class CheckpointWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointWriter.class);
  private static final long RETRY_DELAY_NANOS = SECONDS.toNanos(5);

  private record Request(
      EngineView view, CheckpointAttachment attachment, CompletableFuture<Void> result) {}

  private final CheckpointStore store;
  private final BackgroundIo background;
  private final EventLoop coreLoop;
  private final Runnable onRetry;
  private @Nullable Request activeRequest;
  private volatile @Nullable Request waitingRequest;
  private volatile boolean hasLastWriteFailed;

  /** Creates a writer that runs {@code onRetry} some time after a failure, to get a new request. */
  public CheckpointWriter(
      CheckpointStore store, BackgroundIo background, EventLoop coreLoop, Runnable onRetry) {
    this.store = store;
    this.background = background;
    this.coreLoop = coreLoop;
    this.onRetry = onRetry;
  }

  /** Writes and closes {@code view}. The future completes once it, or a later one, is durable. */
  public CompletableFuture<Void> writeCheckpoint(
      EngineView view, SnapshotMetadata metadata, byte[] stateAttachment) {
    Request replaced = waitingRequest;
    if (replaced != null) {
      replaced.view().close();
    }
    CompletableFuture<Void> result =
        replaced != null ? replaced.result() : new CompletableFuture<>();
    waitingRequest = new Request(view, new CheckpointAttachment(metadata, stateAttachment), result);
    startWaitingRequest();
    return result;
  }

  private void startWaitingRequest() {
    Request request = waitingRequest;
    if (activeRequest != null || request == null) {
      return;
    }
    activeRequest = request;
    waitingRequest = null;
    DiskTasks.handleResult(
        background
            .submitTask(() -> store.createCheckpoint(BackgroundIo.SYNC_INTERVAL_BYTES))
            .thenCompose(file -> writeFile(request, file)),
        coreLoop,
        _ -> finishRequest(request, null),
        error -> finishRequest(request, error));
  }

  private CompletableFuture<Void> writeFile(Request request, NewCheckpoint file) {
    return background
        .submitTask(() -> new SnapshotWriter(request.view()))
        .thenCompose(
            source ->
                background
                    .runJob(() -> writeNextChunk(request, source, file))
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

  private long writeNextChunk(Request request, SnapshotWriter source, NewCheckpoint file)
      throws IOException {
    int chunkBytes = file.writer().appendNextChunk(source);
    if (chunkBytes == 0) {
      file.commit(source.finish(store.getClusterId(), request.attachment().encode()));
      file.close();
      return 0;
    }
    return waitingRequest != null || hasLastWriteFailed ? 1 : chunkBytes;
  }

  private void finishRequest(Request request, @Nullable Throwable error) {
    request.view().close();
    activeRequest = null;
    hasLastWriteFailed = error != null;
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
    if (hasLastWriteFailed && activeRequest == null) {
      onRetry.run();
    }
  }
}
