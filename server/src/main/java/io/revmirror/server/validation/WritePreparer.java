package io.revmirror.server.validation;

import io.revmirror.engine.Engine;
import io.revmirror.engine.EngineView;
import io.revmirror.engine.RowReader;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.commit.Write;
import io.revmirror.server.index.IndexDeriver;
import io.revmirror.server.schema.RowSchemas;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the replaced rows and derives the index changes of a request before the core loop sees it.
 * This is only an optimization: the core loop repeats whatever fails or is outdated. Thread-safe.
 */
public final class WritePreparer {
  /** Keeps the memory of queued results proportional to the request bytes, which are bounded. */
  private static final int MAX_CHANGE_BYTES_PER_REQUEST_BYTE = 2;

  private record CachedDeriver(IndexCatalog catalog, IndexDeriver deriver) {}

  private final int maxCommitBytes;
  private final UnpublishedBatches unpublished;
  private volatile CachedDeriver cache =
      new CachedDeriver(IndexCatalog.EMPTY, new IndexDeriver(IndexCatalog.EMPTY));

  public WritePreparer(int maxCommitBytes, UnpublishedBatches unpublished) {
    this.unpublished = unpublished;
    this.maxCommitBytes = maxCommitBytes;
  }

  /**
   * Returns null if the writes are invalid, expand too much or change the catalog. It stops as soon
   * as the request proves expensive, so it may run on an event loop.
   */
  public @Nullable PreparedWrites prepareWrites(Engine engine, CommitRequest request) {
    long estimatedNanos = CostMeter.estimateCostNanos(request);
    if (estimatedNanos > CostMeter.MAX_INLINE_NANOS) {
      return PreparedWrites.EXPENSIVE;
    }
    List<Write> writes = request.writes();
    List<byte[]> keys = RowWrites.listKeys(writes);
    if (keys.size() != writes.size()) {
      return null;
    }
    long requestBytes = RequestSizes.estimateBytes(request);
    CostMeter meter = new CostMeter(CostMeter.MAX_INLINE_NANOS);
    int maxBytes = (int) Math.min(maxCommitBytes, MAX_CHANGE_BYTES_PER_REQUEST_BYTE * requestBytes);
    try (EngineView view = engine.openView()) {
      RowReader rows = unpublished.readRows(view, keys, request.readRevision());
      CommitDraft draft =
          new CommitDraft(
              new MeteredRows(rows, meter), getDeriver(view.getCatalog()), maxBytes, meter);
      RowWrites.executeWrites(writes, view, draft);
      ChangeSet changes = draft.buildChangeSet();
      long costNanos = Math.max(estimatedNanos, meter.getCostNanos());
      int[] keyHashes = new int[changes.rowChanges().size()];
      Arrays.setAll(keyHashes, changes.positions()::getHash);
      int[] readHashes = ReadHashes.hashReads(request, view.getCatalog());
      return new PreparedWrites(
          rows.getRevision(), view.getCatalog(), keys, keyHashes, readHashes, changes, costNanos);
    } catch (CostLimitException e) {
      return PreparedWrites.EXPENSIVE;
    } catch (RuntimeException _) {
      return null;
    }
  }

  /**
   * Checks the rows that {@code rowSource} passes on against the published schemas, so that the
   * core loop finds the results. It stops once they prove expensive, since a worker then checks
   * them.
   */
  public void precheckRows(Engine engine, Consumer<BiConsumer<byte[], byte[]>> rowSource) {
    RowSchemas schemas = getDeriver(engine.getPublishedView().getCatalog()).getSchemas();
    if (!schemas.isEmpty()) {
      CostMeter meter = new CostMeter(CostMeter.MAX_INLINE_NANOS);
      try {
        rowSource.accept((key, value) -> SchemaRules.requireValidRow(schemas, key, value, meter));
      } catch (RuntimeException _) {
        // Only the evaluation at the head of the log decides.
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // Views share a catalog until it changes.
  private IndexDeriver getDeriver(IndexCatalog catalog) {
    CachedDeriver cached = cache;
    if (cached.catalog() != catalog) {
      cached = new CachedDeriver(catalog, cached.deriver().withCatalog(catalog));
      cache = cached;
    }
    return cached.deriver();
  }
}
