package io.revmirror.engine;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.compress.CompressionPolicy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A multi-version, off-heap copy of the rows and indexes, used by store nodes and mirrors alike.
 *
 * <p>One thread, the writer, applies batches and publishes them. Any thread may call {@link
 * #openView}, {@link #readView}, {@link #getPublishedView}, {@link #getRevision} and {@link
 * #getMemoryUsage}; readers take no lock and never block the writer. All other methods belong to
 * the writer.
 */
public interface Engine extends AutoCloseable {
  /** The revision of a store without commits. */
  long INITIAL_REVISION = 1;

  /**
   * Applies {@code batch} without publishing it. Adding a present index entry, removing an absent
   * one and deleting an absent row have no effect. A FAILED index has no members.
   *
   * <p>If a change is invalid, the exception leaves the published revision readable, and the engine
   * refuses to apply or publish anything further.
   *
   * @throws IllegalArgumentException if the batch does not follow the applied revision and history
   *     hash; nothing changes
   */
  default void apply(ChangeBatch batch) {
    applyBatches(List.of(batch));
  }

  /**
   * Like {@link #apply} for each of {@code batches}, but overlaps their cache misses. If one does
   * not follow its predecessor, none is applied.
   *
   * @return the {@link EngineView#getDigest() digest} after each batch
   */
  long[] applyBatches(List<ChangeBatch> batches);

  /**
   * Maintains a digest for each keyspace of the catalog from now on, which costs a search of their
   * prefixes for each row change. It must precede the first batch.
   */
  void trackKeyspaces();

  /**
   * Compresses the values that are written from now on, with symbol tables that are trained on
   * {@code trainingExecutor}. This affects nothing but memory and speed.
   */
  void compressValues(CompressionPolicy policy, Executor trainingExecutor);

  /** Makes the applied state visible to new views, and reclaims memory in proportion. */
  void publish();

  /** Returns a view that always shows the applied state. Closing it has no effect. */
  EngineView getWriterView();

  /**
   * Keeps rows readable through {@link EngineView#getRowsAt} from {@code revision} on, within the
   * memory bound. History starts at the first call, and its lower bound never moves backward.
   */
  void retainRowHistoryFrom(long revision);

  /**
   * Bounds the memory that open views retain, and separately that of the row history. Past it, the
   * oldest views expire and the history's lower bound rises. The bound never exceeds half the size
   * of all keys and values, or 256 MiB if that is more. Any thread may call this.
   */
  void setMaxRetainedBytes(long maxRetainedBytes);

  /** Returns what open views retain, as a share of the bound at which they expire. Thread-safe. */
  double getRetainedShare();

  /**
   * Lets compaction begin only at a fixed interval, with a phase drawn from {@code random}.
   * Otherwise it begins at once, and so at the same revision in every replica.
   */
  void staggerCompaction(LongSupplier nanoClock, RandomGenerator random);

  /**
   * Reclaims and compacts a bounded amount of memory, and returns whether work remains. An engine
   * that compresses values takes each call as a tick, by which it measures the rate of updates.
   */
  boolean reclaimMemory();

  /**
   * Opens a view of the published revision, for a read that is long or cannot be repeated. Any
   * later publication may expire the view, however short its use, so the caller must handle a
   * {@link ViewExpiredException}. Other callers use {@link #readView} or {@link #getPublishedView}.
   *
   * @throws ViewExpiredException if the engine is closed
   */
  EngineView openView();

  /**
   * Returns the result of {@code reader} on a view of the published revision. If the view expires,
   * the reader runs again on a new one, so it must be short and have no side effect.
   *
   * @throws ViewExpiredException only if the engine is closed
   */
  default <T extends @Nullable Object> T readView(Function<EngineView, T> reader) {
    while (true) {
      EngineView view = openView();
      try (view) {
        return reader.apply(view);
      } catch (ViewExpiredException _) {
        // Only a publication expires a view, also one of the same revision.
      }
    }
  }

  /**
   * Returns a closed view of the published revision, for its hashes, digests, catalog and sizes. It
   * retains no memory and never fails, not even once the engine is closed.
   */
  EngineView getPublishedView();

  /** Returns the last published revision. */
  long getRevision();

  /** Returns the usage as of the last publication. */
  MemoryUsage getMemoryUsage();

  /**
   * Estimates the largest length of a key and value for which {@code totalBytes} of reserved memory
   * are free. Until compaction has run, deleting scattered small rows makes no room for large ones.
   */
  int estimateReusableRowBytes(long totalBytes);

  /** Refuses new views; completes once the open views have ended and the memory is freed. */
  CompletableFuture<Void> closeAfterViews();

  /** Expires the open views and frees the memory. */
  @Override
  void close();
}
