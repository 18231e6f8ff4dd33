package io.revmirror.cli.transfer;

import io.revmirror.client.internal.Futures;
import java.io.FilterReader;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks in order on another thread, up to the first that fails, while the caller parses ahead.
 * The caller keeps the input, because only its thread is interrupted by a signal.
 */
final class BackgroundStage {
  /** A chunk has the rows that end in one read of the input, so at most one of them is large. */
  private static final int MAX_QUEUED_CHUNKS = 32;

  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("import-writer").daemon().factory());
  private final Queue<CompletableFuture<?>> queuedChunks = new ArrayDeque<>();
  private final Reader input;
  private List<Runnable> openChunk = new ArrayList<>();
  private volatile @Nullable Throwable failure;

  /** A failed task closes {@code input}, which ends a read of an idle pipe. */
  BackgroundStage(Reader input) {
    this.input = input;
  }

  /** Returns a reader that hands over the added tasks before each read, since that may block. */
  Reader wrapInput() {
    return new FilterReader(input) {
      @Override
      public int read(char[] target, int offset, int length) throws IOException {
        submitChunk();
        return super.read(target, offset, length);
      }
    };
  }

  /** Adds {@code task}, or throws the failure of an earlier one. */
  void addTask(Runnable task) {
    rethrowFailure();
    openChunk.add(task);
  }

  /** Waits for all tasks, ends the thread, and throws the failure of a task. */
  void finishTasks() {
    try {
      submitChunk();
      queuedChunks.forEach(CompletableFuture::join);
    } finally {
      executor.shutdown();
    }
    rethrowFailure();
  }

  private void submitChunk() {
    if (openChunk.isEmpty()) {
      return;
    }
    if (queuedChunks.size() == MAX_QUEUED_CHUNKS) {
      queuedChunks.remove().join();
    }
    List<Runnable> chunk = openChunk;
    openChunk = new ArrayList<>(chunk.size());
    queuedChunks.add(CompletableFuture.runAsync(() -> runChunk(chunk), executor));
  }

  private void runChunk(List<Runnable> chunk) {
    try {
      if (failure == null) {
        chunk.forEach(Runnable::run);
      }
    } catch (RuntimeException | Error e) {
      failure = e;
      try {
        input.close();
      } catch (IOException closeFailure) {
        e.addSuppressed(closeFailure);
      }
    }
  }

  private void rethrowFailure() {
    Throwable cause = failure;
    if (cause != null) {
      throw Futures.rethrowFailure(cause);
    }
  }
}
