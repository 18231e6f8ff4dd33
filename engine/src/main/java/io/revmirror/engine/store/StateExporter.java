package io.revmirror.engine.store;

import static io.revmirror.engine.memory.NativeMemory.NULL;

import io.revmirror.engine.EngineView;
import io.revmirror.engine.memory.NativeMemory;
import io.revmirror.engine.memory.NativeRegions;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.Scope;
import io.revmirror.engine.row.RowBuffer;
import io.revmirror.engine.row.RowSlice;
import io.revmirror.engine.row.RowVersion;
import io.revmirror.engine.tree.TreeCursor;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;

/**
 * Reads a view by rank, for a snapshot. Row ids differ between replicas, so index entries are
 * exported with the rank of their row in key order instead.
 *
 * <p>{@link #delimitChunk} records those ranks, and so must have covered all rows before any member
 * is exported. Exports may run in parallel.
 */
public final class StateExporter {
  /** Upper bounds on the encoded size of an entry beyond its keys and value. */
  private static final int ROW_OVERHEAD_BYTES = 36;

  private static final int MEMBER_OVERHEAD_BYTES = 8;

  /** Bounds how long a scan keeps its view from expiring. */
  private static final int ROWS_PER_ACCESS = 1024;

  private final AbstractView view;
  private final EngineState state;

  /** An off-heap int array: by row id, the row's rank plus one, or 0 if the row is absent. */
  private final long rankTable;

  public StateExporter(EngineView view) {
    this.view = (AbstractView) view;
    this.state = this.view.getState();
    long tableBytes = (long) state.rowIdLimit() * Integer.BYTES;
    rankTable = NativeRegions.allocateRegion(tableBytes);
  }

  /**
   * Returns how many entries of {@code space}, from {@code fromRank} on, fill the target size.
   * {@code onEntry} runs for each.
   *
   * @param endRowRank the rank at which a chunk of rows ends at the latest
   */
  public int delimitChunk(
      int space, int fromRank, int endRowRank, int targetBytes, Runnable onEntry) {
    return view.runAccess(
        state,
        () ->
            space == Keys.ROW_SPACE
                ? delimitRows(
                    fromRank, Math.min(endRowRank, state.rowCount()), targetBytes, onEntry)
                : delimitMembers(state.findIndexRoot(space), fromRank, targetBytes, onEntry));
  }

  /**
   * Returns the digest of a keyspace and of the indexes inside it. Unless the engine knows it, this
   * reads the keyspace's rows, calls {@code onProgress} between runs of them, and tells the engine
   * the result.
   */
  public long computeKeyspaceDigest(
      byte[] prefix, int fromRank, int rowCount, Runnable onProgress) {
    KeyspaceDigests digests = state.keyspaceDigests();
    long rowDigest =
        digests
            .findRowDigest(prefix)
            .orElseGet(() -> computeRowDigest(fromRank, rowCount, onProgress));
    digests.recordRowDigest(prefix, rowDigest);
    return rowDigest + state.sumIndexDigests(Scope.of(List.of(prefix)));
  }

  /** Passes rows to {@code encoder}, which must neither block nor keep a slice. */
  public void exportRows(int fromRank, int rowCount, Consumer<RowSlice> encoder) {
    RowBuffer buffer = new RowBuffer(view.getTables());
    view.runVoidAccess(
        state,
        () -> {
          RowScanner scanner = openRowScanner(fromRank, rowCount);
          for (long version = scanner.nextVersion();
              version != NULL;
              version = scanner.nextVersion()) {
            encoder.accept(buffer.readVersion(version));
          }
        });
  }

  /** Passes the index key and the row's rank of each member to {@code encoder}. */
  public void exportMembers(
      int indexId, int fromRank, int memberCount, ObjIntConsumer<byte[]> encoder) {
    view.runVoidAccess(
        state,
        () -> {
          TreeCursor cursor =
              TreeCursor.openAtRank(state.findIndexRoot(indexId), fromRank)
                  .enablePrefetching(rankTable, Integer.BYTES);
          for (int count = 0; count < memberCount; count++) {
            int rowRank = NativeMemory.getInt(getRankAddress(cursor.nextRowId())) - 1;
            if (rowRank < 0) {
              throw new IllegalStateException("index " + indexId + " has a member without a row");
            }
            encoder.accept(cursor.getIndexKey(), rowRank);
          }
        });
  }

  /**
   * Returns the action that frees the memory, to run once when no method is running. It does not
   * refer to the view, through which a cleaner would keep the engine's whole owner reachable.
   */
  public Runnable createReleaser() {
    long address = rankTable;
    long tableBytes = (long) state.rowIdLimit() * Integer.BYTES;
    return () -> NativeRegions.freeRegion(address, tableBytes);
  }

  private long computeRowDigest(int fromRank, int rowCount, Runnable onProgress) {
    long[] digest = {0};
    for (int offset = 0; offset < rowCount; offset += ROWS_PER_ACCESS) {
      exportRows(
          fromRank + offset,
          Math.min(ROWS_PER_ACCESS, rowCount - offset),
          row -> digest[0] += Digests.computeRowTerm(Digests.hashKey(row), row));
      onProgress.run();
    }
    return digest[0];
  }

  private int delimitRows(int fromRank, int endRank, int targetBytes, Runnable onEntry) {
    if (fromRank == 0) {
      NativeMemory.clearBytes(rankTable, getRankAddress(state.rowIdLimit()) - rankTable);
    }
    RowScanner scanner = openRowScanner(fromRank, Integer.MAX_VALUE);
    int rank = fromRank;
    for (int totalBytes = 0; totalBytes < targetBytes && rank < endRank; rank++) {
      long version = scanner.nextVersion();
      NativeMemory.putInt(getRankAddress(RowVersion.getRowId(version)), rank + 1);
      totalBytes += RowVersion.getDataBytes(version) + ROW_OVERHEAD_BYTES;
      onEntry.run();
    }
    return rank - fromRank;
  }

  private static int delimitMembers(long root, int fromRank, int targetBytes, Runnable onEntry) {
    if (root == NULL) {
      return 0;
    }
    TreeCursor cursor = TreeCursor.openAtRank(root, fromRank);
    byte[] previousKey = null;
    int count = 0;
    for (int totalBytes = 0; totalBytes < targetBytes && cursor.getRemainingCount() > 0; count++) {
      cursor.nextRowId();
      byte[] key = cursor.getIndexKey();
      totalBytes += MEMBER_OVERHEAD_BYTES + (Arrays.equals(key, previousKey) ? 0 : key.length);
      previousKey = key;
      onEntry.run();
    }
    return count;
  }

  private RowScanner openRowScanner(int fromRank, int maxRows) {
    TreeCursor cursor =
        TreeCursor.openAtRank(state.rowRoot(), fromRank)
            .enablePrefetching(rankTable, Integer.BYTES);
    return new RowScanner(view, state, cursor, state.revision(), maxRows);
  }

  private long getRankAddress(int rowId) {
    return rankTable + (long) rowId * Integer.BYTES;
  }
}
