package io.revmirror.engine.store;

import io.revmirror.engine.batch.ChangeCursor;
import io.revmirror.engine.batch.ChangeType;
import io.revmirror.engine.memory.NativeMemory;
import io.revmirror.engine.row.RowHashTable;
import io.revmirror.engine.row.RowVersion;
import java.util.Arrays;

/**
 * The next changes of rows and index entries, parsed once, from any number of batches. Reusable.
 *
 * <p>A change costs three dependent cache misses: hash slot, newest version and id table entry.
 * Taking each step for the whole window in a tight loop makes the misses overlap.
 */
final class ChangeWindow {
  private static final int CAPACITY = 128;

  /**
   * The fields of a {@link ChangeCursor}. It has no references, which would need write barriers.
   */
  static final class Change {
    int batchIndex;
    boolean isRowChange;

    /** Whether a row is put or a member added. */
    boolean isAddition;

    int indexId;
    int indexKeyLength;
    int keyOffset;
    int keyLength;
    int valueOffset;
    int valueLength;
    long revision;
    long createRevision;
    long version;
  }

  private final EngineMemory memory;
  private final Change[] changes = new Change[CAPACITY];
  private final long[] hashes = new long[CAPACITY];
  private final long[] versions = new long[CAPACITY];
  private int changeCount;

  ChangeWindow(EngineMemory memory) {
    this.memory = memory;
    Arrays.setAll(changes, _ -> new Change());
  }

  /** Adds the current change of {@code cursor}, which must have a key. */
  void addChange(ChangeCursor cursor, int batchIndex) {
    Change change = changes[changeCount];
    ChangeType type = cursor.getType();
    change.batchIndex = batchIndex;
    change.isRowChange = type == ChangeType.PUT_ROW || type == ChangeType.DELETE_ROW;
    change.isAddition = type == ChangeType.PUT_ROW || type == ChangeType.ADD_INDEX_ENTRY;
    change.indexId = cursor.getIndexId();
    change.indexKeyLength = cursor.getIndexKeyLength();
    change.keyOffset = cursor.getKeyOffset();
    change.keyLength = cursor.getKeyLength();
    change.valueOffset = cursor.getValueOffset();
    change.valueLength = cursor.getValueLength();
    change.revision = cursor.getRevision();
    change.createRevision = cursor.getCreateRevision();
    change.version = cursor.getVersion();
    hashes[changeCount++] =
        RowHashTable.hashKey(cursor.getBuffer(), change.keyOffset, change.keyLength);
  }

  boolean isFull() {
    return changeCount == CAPACITY;
  }

  /** Prefetches the rows of the changes, and returns their number. The next change starts anew. */
  int finishWindow() {
    int count = changeCount;
    changeCount = 0;
    memory.hashTable().prefetchWrittenVersions(hashes, count, versions);
    for (int index = 0; index < count; index++) {
      if (versions[index] == NativeMemory.NULL) {
        memory.hashTable().prefetchCounters(hashes[index]);
      } else {
        memory.rowIds().prefetchEntry(RowVersion.getRowId(versions[index]));
      }
    }
    return count;
  }

  Change getChange(int changeIndex) {
    return changes[changeIndex];
  }

  long getKeyHash(int changeIndex) {
    return hashes[changeIndex];
  }
}
