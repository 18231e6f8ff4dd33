package io.revmirror.engine.store;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeCursor;
import io.revmirror.engine.batch.ChangeType;
import io.revmirror.engine.row.RowHashTable;
import io.revmirror.engine.row.RowVersion;
import io.revmirror.engine.tree.TreePrefetcher;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads ahead of the writer, across batches, and hashes the keys. A change costs three dependent
 * cache misses: hash slot, newest version and id table entry. Taking each step for a window of
 * changes in a tight loop makes the whole window cost little more than one change.
 */
final class ChangePrefetcher {
  private static final int WINDOW_SIZE = 64;

  private final EngineMemory memory;
  private final IndexWriter indexes;
  private final TreePrefetcher treePrefetcher;
  private final long[] hashes = new long[WINDOW_SIZE];
  private final long[] versions = new long[WINDOW_SIZE];
  private Iterator<ChangeBatch> unreadBatches = Collections.emptyIterator();
  private @Nullable ChangeCursor lookahead;
  private int hashCount;
  private int nextIndex;

  ChangePrefetcher(EngineMemory memory, IndexWriter indexes) {
    this.memory = memory;
    this.indexes = indexes;
    this.treePrefetcher = new TreePrefetcher(memory.rowIds(), WINDOW_SIZE);
  }

  void beginBatches(List<ChangeBatch> batches) {
    unreadBatches = batches.iterator();
    lookahead = openNextBatch();
    nextIndex = hashCount;
  }

  /** Returns the key hash of the next change that has a key. */
  long nextKeyHash() {
    if (nextIndex == hashCount) {
      hashWindow();
      prefetchWindow();
      treePrefetcher.prefetchPaths();
    }
    return hashes[nextIndex++];
  }

  private void hashWindow() {
    hashCount = 0;
    nextIndex = 0;
    while (hashCount < WINDOW_SIZE && lookahead != null) {
      if (lookahead.nextChange()) {
        hashChange(lookahead);
      } else if (!lookahead.nextCommit()) {
        lookahead = openNextBatch();
      }
    }
  }

  private void hashChange(ChangeCursor change) {
    if (change.getType() != ChangeType.PUT_INDEX && change.getType() != ChangeType.DROP_INDEX) {
      hashes[hashCount++] =
          RowHashTable.hashKey(change.getBuffer(), change.getKeyOffset(), change.getKeyLength());
      indexes.addPathTo(treePrefetcher, change);
    }
  }

  private @Nullable ChangeCursor openNextBatch() {
    return unreadBatches.hasNext() ? unreadBatches.next().openCursor() : null;
  }

  private void prefetchWindow() {
    int versionCount = memory.hashTable().prefetchVersions(hashes, hashCount, versions);
    for (int index = 0; index < versionCount; index++) {
      memory.rowIds().prefetchEntry(RowVersion.getRowId(versions[index]));
    }
  }
}
