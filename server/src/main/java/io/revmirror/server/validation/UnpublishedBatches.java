package io.revmirror.server.validation;

import io.revmirror.engine.EngineView;
import io.revmirror.engine.RowReader;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeCursor;
import io.revmirror.engine.model.StoredRow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The last committed batches that the engine has not published. A mirror has usually applied them
 * already, so writes that are prepared without them would often be outdated, and those of a retry
 * almost always. One thread adds batches, and any thread may read.
 *
 * <p>Safety: every batch is committed. A reader uses only a gapless sequence of them that follows
 * its view and changes no definition, so it sees exactly the rows of one committed revision.
 */
public final class UnpublishedBatches {
  // These bound the retained heap, and the time that one request takes on a client loop.
  private static final int MAX_BATCH_COUNT = 16;
  private static final int MAX_BATCH_BYTES = 512 << 10;
  private static final int MAX_ROWS_PER_BATCH = 2048;

  private volatile List<Entry> entries = List.of();

  /** Adds a committed batch, and drops those up to {@code publishedRevision}. */
  public void addBatch(ChangeBatch batch, long publishedRevision) {
    List<Entry> retained = new ArrayList<>();
    for (Entry entry : entries) {
      if (entry.batch.getRevision() > publishedRevision) {
        retained.add(entry);
      }
    }
    if (batch.hasCommits()
        && !batch.skipsRevisions()
        && batch.getBytes().length <= MAX_BATCH_BYTES
        && retained.size() < MAX_BATCH_COUNT) {
      retained.add(new Entry(batch));
    }
    entries = retained;
  }

  /**
   * Returns the rows at the first revision from {@code minRevision} on that ends a batch, or else
   * at the latest earlier one that is available. The catalog of {@code view} holds at that
   * revision. Only {@link RowReader#getRow} of {@code keys} may be called on the result.
   */
  RowReader readRows(EngineView view, List<byte[]> keys, long minRevision) {
    List<Map<HashedKey, Optional<StoredRow>>> layers = new ArrayList<>();
    long revision = view.getRevision();
    long historyHash = view.getHistoryHash();
    for (Entry entry : entries) {
      ChangeBatch batch = entry.batch;
      if (revision < minRevision
          && batch.getBaseRevision() == revision
          && batch.getBaseHistoryHash() == historyHash) {
        Map<HashedKey, Optional<StoredRow>> rows = entry.findRows();
        if (rows == null) {
          break;
        }
        layers.add(rows);
        revision = batch.getRevision();
        historyHash = batch.getHistoryHash();
      }
    }
    if (layers.isEmpty()) {
      return view;
    }
    RowOverlay overlay = new RowOverlay(() -> view, revision);
    for (byte[] key : keys) {
      HashedKey hashedKey = new HashedKey(key);
      for (Map<HashedKey, Optional<StoredRow>> rows : layers) {
        Optional<StoredRow> row = rows.get(hashedKey);
        if (row != null) {
          overlay.writeRow(key, row.orElse(null), revision);
        }
      }
    }
    return overlay;
  }

  /** A batch whose rows the first reader decodes. Readers that race compute equal results. */
  private static final class Entry {
    final ChangeBatch batch;
    private volatile @Nullable Map<HashedKey, Optional<StoredRow>> rowsByKey;
    private volatile boolean isUnusable;

    Entry(ChangeBatch batch) {
      this.batch = batch;
    }

    /**
     * Returns the last row of each changed key, which is empty after a delete. Returns null if the
     * batch changes the catalog or too many rows.
     */
    @Nullable Map<HashedKey, Optional<StoredRow>> findRows() {
      if (rowsByKey == null && !isUnusable) {
        Map<HashedKey, Optional<StoredRow>> decoded = decodeRows();
        rowsByKey = decoded;
        isUnusable = decoded == null;
      }
      return rowsByKey;
    }

    private @Nullable Map<HashedKey, Optional<StoredRow>> decodeRows() {
      Map<HashedKey, Optional<StoredRow>> rows =
          HashMap.newHashMap(Math.min(MAX_ROWS_PER_BATCH, 2 * batch.getCommitCount()));
      ChangeCursor cursor = batch.openCursor();
      while (cursor.nextCommit()) {
        while (cursor.nextChange()) {
          boolean isUsable =
              switch (cursor.getType()) {
                case PUT_ROW -> {
                  StoredRow row = cursor.copyRow();
                  rows.put(new HashedKey(row.key()), Optional.of(row));
                  yield true;
                }
                case DELETE_ROW -> {
                  rows.put(new HashedKey(cursor.copyKey()), Optional.empty());
                  yield true;
                }
                case PUT_INDEX, DROP_INDEX, PUT_PREFIX_ENTRY -> false;
                case DELETE_ABSENT_KEY,
                    DELETE_ABSENT_RANGE,
                    ADD_INDEX_ENTRY,
                    REMOVE_INDEX_ENTRY,
                    ETCD_DELETION,
                    LEASE_CHANGE ->
                    true;
              };
          if (!isUsable || rows.size() > MAX_ROWS_PER_BATCH) {
            return null;
          }
        }
      }
      return rows;
    }
  }
}
