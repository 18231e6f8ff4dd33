package io.revmirror.server.consensus;

import io.revmirror.engine.Engine;
import io.revmirror.engine.EngineView;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.disk.DiskTasks;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes committed batches to the engine on a worker, so that replication, streams and replies do
 * not wait for it. Confined to the core loop.
 *
 * <p>Batches accumulate until they are large or {@link #flush} is called, and are then published as
 * one group, which costs one thread wake-up and one copy of each changed tree path. The worker is
 * the engine's writer while a group is in progress, and the core loop at all other times.
 */
final class EngineWriter {
  private static final int FLUSH_THRESHOLD_BYTES = 48 << 10;

  /** Bounds how long a read or a new leader waits for the engine. */
  private static final int MAX_QUEUED_BYTES = 1 << 20;

  /** Called after each group, before the next one starts. */
  @FunctionalInterface
  interface Listener {
    /** Receives the engine's digest after each log entry of the group. */
    void onPublished(long[] digests);
  }

  private sealed interface Step {}

  /** A log entry, whose batch is null unless it is a command. */
  private record Entry(@Nullable ChangeBatch batch) implements Step {
    int getSizeBytes() {
      return batch == null ? 0 : batch.getBytes().length;
    }
  }

  private record Barrier(Runnable action) implements Step {}

  private final Engine engine;
  private final Executor worker;
  private final Executor coreLoop;
  private final Listener listener;
  private final Consumer<Throwable> failureHandler;
  private final ArrayDeque<Step> steps = new ArrayDeque<>();
  private long queuedBytes;
  private int barrierCount;
  private boolean isWriting;
  private boolean isClosed;

  EngineWriter(
      Engine engine,
      Executor worker,
      Executor coreLoop,
      Listener listener,
      Consumer<Throwable> failureHandler) {
    this.engine = engine;
    this.worker = worker;
    this.coreLoop = coreLoop;
    this.listener = listener;
    this.failureHandler = failureHandler;
  }

  /** Queues the next log entry. The caller stops adding while {@link #isBacklogged}. */
  void addEntry(@Nullable ChangeBatch batch) {
    Entry entry = new Entry(batch);
    steps.add(entry);
    queuedBytes += entry.getSizeBytes();
    flushIfDue();
  }

  /** Runs {@code action} when the engine has published exactly the entries added so far. */
  void addBarrier(Runnable action) {
    steps.add(new Barrier(action));
    barrierCount++;
    flush();
  }

  /** Starts writing the queued entries. It has no effect while a group is in progress. */
  void flush() {
    if (isWriting) {
      return;
    }
    while (steps.peek() instanceof Barrier barrier) {
      steps.remove();
      barrierCount--;
      barrier.action().run();
    }
    if (!steps.isEmpty()) {
      startGroup();
    }
  }

  boolean isWriting() {
    return isWriting;
  }

  boolean isBacklogged() {
    return queuedBytes >= MAX_QUEUED_BYTES;
  }

  /** Closes the engine, and discards the queued steps and the result of the group in progress. */
  void close() {
    isClosed = true;
    engine.close();
  }

  private void flushIfDue() {
    if (queuedBytes >= FLUSH_THRESHOLD_BYTES || barrierCount > 0) {
      flush();
    }
  }

  private void startGroup() {
    List<Entry> group = new ArrayList<>();
    while (steps.peek() instanceof Entry entry) {
      steps.remove();
      queuedBytes -= entry.getSizeBytes();
      group.add(entry);
    }
    isWriting = true;
    DiskTasks.handleResult(
        DiskTasks.submitTask(worker, () -> writeGroup(group)),
        coreLoop,
        this::completeGroup,
        this::handleFailure);
  }

  /** Runs on the worker. */
  private long[] writeGroup(List<Entry> group) {
    long digest = engine.getWriterView().getDigest();
    List<ChangeBatch> batches = group.stream().map(Entry::batch).filter(Objects::nonNull).toList();
    if (!batches.isEmpty()) {
      requireSameHistory(batches.getFirst());
    }
    long[] batchDigests = engine.applyBatches(batches);
    engine.publish();
    long[] entryDigests = new long[group.size()];
    int batchIndex = 0;
    for (int index = 0; index < entryDigests.length; index++) {
      if (group.get(index).batch() != null) {
        digest = batchDigests[batchIndex++];
      }
      entryDigests[index] = digest;
    }
    return entryDigests;
  }

  private void requireSameHistory(ChangeBatch batch) {
    EngineView view = engine.getWriterView();
    if (batch.getBaseRevision() == view.getRevision()
        && batch.getBaseHistoryHash() != view.getHistoryHash()) {
      throw new DigestMismatchException(
          "the data of this node differs from the leader's at revision %d; if a majority runs without it, restart it with an empty data directory"
              .formatted(view.getRevision()));
    }
  }

  private void completeGroup(long[] digests) {
    if (!isClosed) {
      isWriting = false;
      listener.onPublished(digests);
      flushIfDue();
    }
  }

  private void handleFailure(Throwable failure) {
    if (!isClosed) {
      failureHandler.accept(failure);
    }
  }
}
