package io.revmirror.engine.store;

import static io.revmirror.engine.memory.NativeMemory.NULL;

import io.revmirror.engine.IndexEntryVisitor;
import io.revmirror.engine.compress.TableRegistry;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.engine.row.RowHashTable;
import io.revmirror.engine.row.RowVersion;
import io.revmirror.engine.tree.TreeCursor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Resolves a cursor's members to the row versions of one revision, skipping absent rows.
 *
 * <p>Each row costs two dependent cache misses: its id table entry and its version. The scanner
 * takes each of the two steps for a whole batch in a tight loop, so that the misses overlap.
 */
final class RowScanner {
  private static final int MAX_BATCH_SIZE = 32;

  /** A visit takes this many arrays, and as many numbers. */
  private static final int FIELD_COUNT = 3;

  private static final byte[] EMPTY_VALUE = {};

  private final AbstractView view;
  private final EngineState state;
  private final TreeCursor cursor;
  private final long revision;
  private final long[] newestVersions;
  private final byte[][] indexKeys;
  private int unfetchedCount;
  private int batchSize;
  private int batchIndex;

  /** Reads at most {@code maxMembers} members of {@code cursor}. */
  RowScanner(
      AbstractView view, EngineState state, TreeCursor cursor, long revision, long maxMembers) {
    this.view = view;
    this.state = state;
    this.cursor = cursor;
    this.revision = revision;
    unfetchedCount = Math.clamp(maxMembers, 0, cursor.getRemainingCount());
    newestVersions = new long[Math.min(unfetchedCount, MAX_BATCH_SIZE)];
    indexKeys = new byte[newestVersions.length][];
  }

  /** Returns a copy of the next row, or null at the end. */
  @Nullable StoredRow nextRow() {
    if (!hasMembers()) {
      return null;
    }
    return view.<@Nullable StoredRow>runAccess(
        state,
        () -> {
          long version = nextVersion();
          return version == NULL
              ? null
              : RowVersion.copyRow(version, RowVersion.copyKey(version), view.getTables());
        });
  }

  /** Visits the remaining rows, each outside an access, until {@code visitor} returns false. */
  void visitMembers(IndexEntryVisitor visitor) {
    visitor.expectMembers(unfetchedCount);
    boolean readsValues = visitor.readsValues();
    int capacity = visitor.visitsAllMembers() ? newestVersions.length : 1;
    byte[][] arrays = new byte[FIELD_COUNT * capacity][];
    long[] numbers = new long[arrays.length];
    Supplier<Integer> copier = () -> copyNextRows(arrays, numbers, readsValues);
    while (hasMembers()) {
      int end = view.runAccess(state, copier);
      for (int at = 0; at < end; at += FIELD_COUNT) {
        if (!visitor.visitFields(
            arrays[at],
            arrays[at + 1],
            arrays[at + 2],
            numbers[at],
            numbers[at + 1],
            numbers[at + 2])) {
          return;
        }
      }
    }
  }

  /** Stores the arguments of {@link IndexEntryVisitor#visitFields}, and returns their end. */
  private int copyNextRows(byte[][] arrays, long[] numbers, boolean readsValues) {
    TableRegistry tables = view.getTables();
    int at = 0;
    for (long version; at < arrays.length && (version = nextVersion()) != NULL; at += FIELD_COUNT) {
      arrays[at] = getIndexKey();
      arrays[at + 1] = RowVersion.copyKey(version);
      arrays[at + 2] = readsValues ? RowVersion.copyValue(version, tables) : EMPTY_VALUE;
      RowVersion.copyRevisions(version, numbers, at);
    }
    return at;
  }

  /** Moves past the next row without copying it, and returns false at the end. */
  boolean skipRow() {
    return view.runAccess(state, () -> nextVersion() != NULL);
  }

  /** Returns the next row's version, or NULL at the end. The caller must have begun an access. */
  long nextVersion() {
    long version = NULL;
    while (version == NULL && hasMembers()) {
      if (batchIndex == batchSize) {
        fetchBatch();
      }
      version = view.getVersionIndex().findVisibleVersion(newestVersions[batchIndex++], revision);
    }
    return version;
  }

  /** Returns the index key of the last row returned. */
  byte[] getIndexKey() {
    return indexKeys[batchIndex - 1];
  }

  private boolean hasMembers() {
    return batchIndex < batchSize || unfetchedCount > 0;
  }

  private void fetchBatch() {
    int size = Math.min(unfetchedCount, newestVersions.length);
    for (int index = 0; index < size; index++) {
      newestVersions[index] = cursor.nextRowId();
      indexKeys[index] = cursor.getIndexKey();
    }
    view.getRowIds().resolveVersions(newestVersions, size);
    RowHashTable hashTable = view.getHashTable();
    for (int index = 0; index < size; index++) {
      hashTable.prefetchVersion(newestVersions[index]);
    }
    unfetchedCount -= size;
    batchSize = size;
    batchIndex = 0;
  }
}
