package io.revmirror.server.stream;

import static java.util.Objects.requireNonNull;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.disk.DiskTasks;
import io.revmirror.protocol.runtime.MemoryLimits;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The decoded log extents of all subscriptions, bounded by bytes. Thread-safe.
 *
 * <p>A subscription pins an extent while it delivers from it. Subscriptions at the same revision
 * share one read, and reads wait in arrival order while the pinned extents fill the cache.
 */
final class ExtentCache {

  static final long CAPACITY_BYTES = MemoryLimits.OF_PROCESS.getBatchCacheBytes();

  /** Fewer than the reader threads, which also serve replication and snapshots. */
  private static final int MAX_READ_COUNT = 2;

  private static final int BATCH_OVERHEAD_BYTES = 128;

  /** See {@link ChangeFeed#fetchBatches}. */
  interface BatchSource {
    List<ChangeBatch> fetchBatches(long afterRevision) throws IOException;
  }

  /** Consecutive batches, or none if the log does not have the requested revision. */
  static final class CachedExtent {
    private final List<ChangeBatch> batches;
    private final long byteCount;
    private int pinCount;

    private CachedExtent(List<ChangeBatch> batches) {
      this.batches = batches;
      byteCount =
          batches.stream().mapToLong(batch -> batch.getBytes().length + BATCH_OVERHEAD_BYTES).sum();
    }

    List<ChangeBatch> listBatchesAfter(long revision) {
      return batches.stream().filter(batch -> batch.getRevision() > revision).toList();
    }
  }

  private final BatchSource source;
  private final Executor readers;
  private final NavigableMap<Long, CachedExtent> extentsByLastRevision = new TreeMap<>();
  private final SequencedSet<CachedExtent> unpinnedExtents = new LinkedHashSet<>();
  private final SequencedMap<Long, List<CompletableFuture<CachedExtent>>> queuedReadsByRevision =
      new LinkedHashMap<>();
  private final Map<Long, List<CompletableFuture<CachedExtent>>> runningReadsByRevision =
      new HashMap<>();
  private long totalBytes;
  private long generation;

  ExtentCache(BatchSource source, Executor readers) {
    this.source = source;
    this.readers = readers;
  }

  /**
   * Yields the extent with the revision after {@code revision}. The caller cancels the future or
   * passes its value to {@link #unpinExtent}. Dependent stages must not call this cache inline.
   */
  synchronized CompletableFuture<CachedExtent> pinExtent(long revision) {
    CompletableFuture<CachedExtent> result = new CompletableFuture<>();
    CachedExtent extent = findExtent(revision);
    if (extent != null) {
      completeWaiters(List.of(result), extent);
    } else if (runningReadsByRevision.containsKey(revision)) {
      runningReadsByRevision.get(revision).add(result);
    } else {
      queuedReadsByRevision.computeIfAbsent(revision, _ -> new ArrayList<>()).add(result);
      startReads();
    }
    return result;
  }

  synchronized void unpinExtent(CachedExtent extent) {
    if (--extent.pinCount == 0) {
      if (!extent.batches.isEmpty()) {
        unpinnedExtents.add(extent);
      }
      startReads();
    }
  }

  /** Serves no extent that was read, or is being read, from the log that has been replaced. */
  synchronized void invalidateExtents() {
    generation++;
    extentsByLastRevision.clear();
  }

  private @Nullable CachedExtent findExtent(long revision) {
    Map.Entry<Long, CachedExtent> entry = extentsByLastRevision.higherEntry(revision);
    return entry != null && entry.getValue().batches.getFirst().getBaseRevision() <= revision
        ? entry.getValue()
        : null;
  }

  private void startReads() {
    evictExtents();
    while (totalBytes < CAPACITY_BYTES
        && runningReadsByRevision.size() < MAX_READ_COUNT
        && !queuedReadsByRevision.isEmpty()) {
      Map.Entry<Long, List<CompletableFuture<CachedExtent>>> read =
          queuedReadsByRevision.pollFirstEntry();
      long revision = read.getKey();
      CachedExtent extent = findExtent(revision);
      if (extent != null) {
        completeWaiters(read.getValue(), extent);
      } else if (!read.getValue().stream().allMatch(CompletableFuture::isCancelled)) {
        runningReadsByRevision.put(revision, read.getValue());
        long readGeneration = generation;
        var _ =
            DiskTasks.submitTask(readers, () -> source.fetchBatches(revision))
                .whenComplete(
                    (batches, error) -> finishRead(revision, readGeneration, batches, error));
      }
    }
  }

  private synchronized void finishRead(
      long revision, long readGeneration, List<ChangeBatch> batches, @Nullable Throwable error) {
    List<CompletableFuture<CachedExtent>> waiters =
        requireNonNull(runningReadsByRevision.remove(revision));
    if (error != null) {
      waiters.forEach(waiter -> waiter.completeExceptionally(error));
    } else {
      CachedExtent extent = new CachedExtent(readGeneration == generation ? batches : List.of());
      if (!extent.batches.isEmpty()) {
        totalBytes += extent.byteCount;
        extentsByLastRevision.put(batches.getLast().getRevision(), extent);
        unpinnedExtents.add(extent);
      }
      completeWaiters(waiters, extent);
    }
    startReads();
  }

  private void completeWaiters(List<CompletableFuture<CachedExtent>> waiters, CachedExtent extent) {
    for (CompletableFuture<CachedExtent> waiter : waiters) {
      if (waiter.complete(extent)) {
        extent.pinCount++;
        unpinnedExtents.remove(extent);
      }
    }
  }

  private void evictExtents() {
    while (totalBytes >= CAPACITY_BYTES && !unpinnedExtents.isEmpty()) {
      CachedExtent extent = unpinnedExtents.removeFirst();
      totalBytes -= extent.byteCount;
      extentsByLastRevision.remove(extent.batches.getLast().getRevision(), extent);
    }
  }
}
