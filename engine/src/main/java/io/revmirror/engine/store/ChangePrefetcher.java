package io.revmirror.engine.store;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeCursor;
import io.revmirror.engine.batch.ChangeType;
import io.revmirror.engine.memory.NativeMemory;
import io.revmirror.engine.row.RowHashTable;
import io.revmirror.engine.row.RowVersion;
import io.revmirror.engine.tree.EditPath;
import io.revmirror.engine.tree.Position;
import io.revmirror.engine.tree.TreePrefetcher;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads ahead of the writer, across batches, and hashes the keys. A change costs three dependent
 * cache misses: hash slot, newest version and id table entry. Taking each step for a window of
 * changes in a tight loop makes the whole window cost little more than one change. The same goes
 * for the searches of the changes that edit a tree.
 */
final class ChangePrefetcher {
  private static final int WINDOW_SIZE = 64;

  private final EngineMemory memory;
  private final RowWriter rows;
  private final IndexWriter indexes;
  private final TreePrefetcher treePrefetcher;
  private final long[] hashes = new long[WINDOW_SIZE];
  private final long[] versions = new long[WINDOW_SIZE];
  private final ChangeType[] types = new ChangeType[WINDOW_SIZE];
  private final List<EditPath> paths = new ArrayList<>();
  private Iterator<ChangeBatch> unreadBatches = Collections.emptyIterator();
  private @Nullable ChangeCursor lookahead;
  private int hashCount;
  private int nextIndex;

  ChangePrefetcher(EngineMemory memory, RowWriter rows, IndexWriter indexes) {
    this.memory = memory;
    this.rows = rows;
    this.indexes = indexes;
    this.treePrefetcher = new TreePrefetcher(memory.rowIds(), WINDOW_SIZE);
  }

  void beginBatches(List<ChangeBatch> batches) {
    unreadBatches = batches.iterator();
    lookahead = openNextBatch();
    nextIndex = hashCount;
  }

  /** Moves to the next change that has a key. */
  void moveToNextChange() {
    if (nextIndex == hashCount) {
      hashWindow();
      prefetchRows();
      addRowTreePaths();
      treePrefetcher.prefetchPaths();
    }
    nextIndex++;
  }

  long getKeyHash() {
    return hashes[nextIndex - 1];
  }

  EditPath getPath() {
    return paths.get(nextIndex - 1);
  }

  private void hashWindow() {
    paths.clear();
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
      types[hashCount] = change.getType();
      hashes[hashCount++] =
          RowHashTable.hashKey(change.getBuffer(), change.getKeyOffset(), change.getKeyLength());
      EditPath path =
          new EditPath(
              new Position(
                  change.getBuffer(), change.getPositionOffset(), change.getPositionLength()));
      paths.add(path);
      indexes.addPathTo(treePrefetcher, change, path);
    }
  }

  private @Nullable ChangeCursor openNextBatch() {
    return unreadBatches.hasNext() ? unreadBatches.next().openCursor() : null;
  }

  private void prefetchRows() {
    memory.hashTable().prefetchVersions(hashes, hashCount, versions);
    for (int index = 0; index < hashCount; index++) {
      if (versions[index] != NativeMemory.NULL) {
        memory.rowIds().prefetchEntry(RowVersion.getRowId(versions[index]));
      }
    }
  }

  private void addRowTreePaths() {
    for (int index = 0; index < hashCount; index++) {
      boolean insertsRow =
          types[index] == ChangeType.PUT_ROW && !RowVersion.isPresent(versions[index]);
      if (insertsRow || types[index] == ChangeType.DELETE_ROW) {
        rows.addPathTo(treePrefetcher, paths.get(index), insertsRow);
      }
    }
  }
}
