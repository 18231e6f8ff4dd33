package io.revmirror.engine.store;

import io.revmirror.engine.batch.ChangeCursor;
import io.revmirror.engine.batch.ChangeType;
import io.revmirror.engine.row.RowHashTable;
import io.revmirror.engine.row.RowVersion;
import io.revmirror.engine.tree.TreePrefetcher;

/**
 * Reads ahead of the writer in a batch and hashes the keys. A change costs three dependent cache
 * misses: hash slot, newest version and id table entry. Taking each step for a window of changes in
 * a tight loop makes the whole window cost little more than one change.
 */
final class ChangePrefetcher {
  private static final int WINDOW_SIZE = 64;

  private final EngineMemory memory;
  private final IndexWriter indexes;
  private final TreePrefetcher treePrefetcher;
  private final long[] hashes = new long[WINDOW_SIZE];
  private final long[] versions = new long[WINDOW_SIZE];
  private int hashCount;
  private int nextIndex;

  ChangePrefetcher(EngineMemory memory, IndexWriter indexes) {
    this.memory = memory;
    this.indexes = indexes;
    this.treePrefetcher = new TreePrefetcher(memory.rowIds(), WINDOW_SIZE);
  }

  /**
   * Returns the key hash of the next change that has a key.
   *
   * @param lookahead a cursor over the current batch that only this class advances
   */
  long nextKeyHash(ChangeCursor lookahead) {
    if (nextIndex == hashCount) {
      hashWindow(lookahead);
      prefetchWindow();
      treePrefetcher.prefetchPaths();
    }
    return hashes[nextIndex++];
  }

  private void hashWindow(ChangeCursor cursor) {
    hashCount = 0;
    nextIndex = 0;
    while (hashCount < WINDOW_SIZE) {
      if (cursor.nextChange()) {
        if (cursor.getType() != ChangeType.PUT_INDEX && cursor.getType() != ChangeType.DROP_INDEX) {
          hashes[hashCount++] =
              RowHashTable.hashKey(
                  cursor.getBuffer(), cursor.getKeyOffset(), cursor.getKeyLength());
          indexes.addPathTo(treePrefetcher, cursor);
        }
      } else if (!cursor.nextCommit()) {
        return;
      }
    }
  }

  private void prefetchWindow() {
    int versionCount = memory.hashTable().prefetchVersions(hashes, hashCount, versions);
    for (int index = 0; index < versionCount; index++) {
      memory.rowIds().prefetchEntry(RowVersion.getRowId(versions[index]));
    }
  }
}
