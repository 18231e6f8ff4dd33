package io.revmirror.etcd.watch;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeCursor;
import io.revmirror.engine.batch.ChangeType;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The row changes of a batch in key order, so that a watcher examines only those in its range. */
final class ChangedRows {
  /** {@code ordinal} counts all changes of the batch. */
  private record Change(byte[] key, int ordinal, ChangeType type, long revision) {}

  private static final Comparator<Change> ORDER =
      Comparator.comparing(Change::key, Keys.ORDER).thenComparingInt(Change::ordinal);

  private final ChangeBatch batch;
  private final List<Change> changes = new ArrayList<>();
  private final List<byte[]> sortedKeys;

  private ChangedRows(ChangeBatch batch) {
    this.batch = batch;
    ChangeCursor cursor = batch.openCursor();
    int ordinal = 0;
    while (cursor.nextCommit()) {
      for (; cursor.nextChange(); ordinal++) {
        if (cursor.getType() == ChangeType.PUT_ROW || cursor.getType() == ChangeType.DELETE_ROW) {
          changes.add(
              new Change(cursor.copyKey(), ordinal, cursor.getType(), cursor.getRevision()));
        }
      }
    }
    changes.sort(ORDER);
    sortedKeys = changes.stream().map(Change::key).toList();
  }

  ChangeBatch getBatch() {
    return batch;
  }

  BatchId getId() {
    return new BatchId(batch.getRevision(), batch.getHistoryHash());
  }

  /** Returns the key of each change, with repetitions. */
  List<byte[]> getSortedKeys() {
    return sortedKeys;
  }

  /** Returns the ordinals of the matching changes. */
  BitSet selectChanges(KeyRange range, Set<ChangeType> types, long afterRevision) {
    BitSet ordinals = new BitSet();
    int index =
        -1
            - Collections.binarySearch(
                changes, new Change(range.from(), -1, ChangeType.PUT_ROW, 0), ORDER);
    for (; index < changes.size() && range.contains(changes.get(index).key()); index++) {
      Change change = changes.get(index);
      if (change.revision() > afterRevision && types.contains(change.type())) {
        ordinals.set(change.ordinal());
      }
    }
    return ordinals;
  }

  record BatchId(long revision, long historyHash) {}

  /**
   * Sorts each recent batch once for all streams of a loop, which keep only its id. Confined to
   * that loop.
   */
  static final class Cache {
    private static final int MAX_CACHED_BYTES = 8 << 20;
    private static final int MAX_BATCH_COUNT = 256;

    private final SequencedMap<BatchId, ChangedRows> rowsByBatch = new LinkedHashMap<>();
    private long cachedBytes;

    /** Returns null if the batch has been evicted. */
    @Nullable ChangedRows findRows(BatchId id) {
      return rowsByBatch.get(id);
    }

    ChangedRows addBatch(ChangeBatch batch) {
      BatchId id = new BatchId(batch.getRevision(), batch.getHistoryHash());
      ChangedRows rows = rowsByBatch.get(id);
      if (rows == null) {
        while (cachedBytes > MAX_CACHED_BYTES || rowsByBatch.size() >= MAX_BATCH_COUNT) {
          cachedBytes -= rowsByBatch.pollFirstEntry().getValue().batch.getBytes().length;
        }
        rows = new ChangedRows(batch);
        rowsByBatch.put(id, rows);
        cachedBytes += batch.getBytes().length;
      }
      return rows;
    }
  }
}
