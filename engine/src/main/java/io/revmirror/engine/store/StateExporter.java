package io.revmirror.engine.store;

import static io.revmirror.engine.memory.NativeMemory.NULL;

import io.revmirror.engine.EngineView;
import io.revmirror.engine.compress.CodedValue;
import io.revmirror.engine.compress.StoredTables;
import io.revmirror.engine.memory.NativeMemory;
import io.revmirror.engine.memory.NativeRegions;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.Limits;
import io.revmirror.engine.model.Scope;
import io.revmirror.engine.row.RowBuffer;
import io.revmirror.engine.row.RowSlice;
import io.revmirror.engine.row.RowVersion;
import io.revmirror.engine.tree.TreeCursor;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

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

  /** Receives a row, and its value as the engine stores it if that is coded. */
  @FunctionalInterface
  public interface CodedRowEncoder {
    void encodeRow(RowSlice row, @Nullable CodedValue coded, long digestTerm);
  }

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
    forEachVersion(
        state.rowRoot(),
        fromRank,
        rowCount,
        (_, version) -> encoder.accept(buffer.readVersion(version)));
  }

  /** Like {@link #exportRows}, with the coded values. Returns the digest of the decoded rows. */
  public long exportCodedRows(int fromRank, int rowCount, CodedRowEncoder encoder) {
    RowBuffer buffer = new RowBuffer(view.getTables());
    long[] digest = {0};
    forEachVersion(
        state.rowRoot(),
        fromRank,
        rowCount,
        (_, version) -> {
          RowSlice row = buffer.readVersion(version);
          long digestTerm = Digests.computeRowTerm(Digests.hashKey(row), row);
          digest[0] += digestTerm;
          encoder.encodeRow(row, buffer.readCodedValue(version), digestTerm);
        });
    return digest[0];
  }

  /** Computes the digest of some members of an index. {@code onEntry} runs for each. */
  public long computeMemberDigest(int indexId, int fromRank, int memberCount, Runnable onEntry) {
    byte[] key = new byte[Limits.MAX_KEY_BYTES];
    long[] digest = {0};
    forEachVersion(
        state.findIndexRoot(indexId),
        fromRank,
        memberCount,
        (indexKey, version) -> {
          long keyHash = Digests.hashBytes(key, 0, RowVersion.copyKeyTo(version, key));
          digest[0] += Digests.computeMemberTerm(indexId, Digests.hashBytes(indexKey), keyHash);
          onEntry.run();
        });
    return digest[0];
  }

  /**
   * Returns the section for the coded rows, which have all been exported. The tables are captured
   * only now, because a row may have been recoded with one that is newer than the view.
   *
   * @throws IllegalStateException if the sum of {@code digestsBySpace} is not the view's digest
   */
  public CodedSection createCodedSection(Map<Integer, Long> digestsBySpace) {
    long digest = digestsBySpace.values().stream().mapToLong(Long::longValue).sum();
    if (digest != state.digest()) {
      throw new IllegalStateException(
          "the entries of revision %d have digest %016x, expected %016x"
              .formatted(state.revision(), digest, state.digest()));
    }
    // The access shows that the view still retained its tables when they were captured.
    StoredTables tables = view.engine.getMemory().learner().captureTables();
    return view.runAccess(state, () -> new CodedSection(tables, digestsBySpace));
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
    RowScanner scanner = openRowScanner(fromRank);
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

  /** Passes the index key and the row version of each member of a tree to {@code action}. */
  private void forEachVersion(long root, int fromRank, int count, ObjLongConsumer<byte[]> action) {
    view.runVoidAccess(
        state,
        () -> {
          TreeCursor cursor = TreeCursor.openAtRank(root, fromRank);
          RowScanner scanner = new RowScanner(view, state, cursor, state.revision(), count);
          for (long version = scanner.nextVersion();
              version != NULL;
              version = scanner.nextVersion()) {
            action.accept(scanner.getIndexKey(), version);
          }
        });
  }

  private RowScanner openRowScanner(int fromRank) {
    TreeCursor cursor =
        TreeCursor.openAtRank(state.rowRoot(), fromRank)
            .enablePrefetching(rankTable, Integer.BYTES);
    return new RowScanner(view, state, cursor, state.revision(), Integer.MAX_VALUE);
  }

  private long getRankAddress(int rowId) {
    return rankTable + (long) rowId * Integer.BYTES;
  }
}
