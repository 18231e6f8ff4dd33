package io.revmirror.client.internal.revert;

import io.revmirror.engine.batch.ChangeCursor;
import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexKeyBuilder;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.IndexState;
import io.revmirror.engine.model.IndexTrees;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.row.RowSlice;
import io.revmirror.protocol.commit.ReadRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Marks the pending rows that a later commit may have revoked, had the selected changes not hidden
 * them from it. Only a native prefix deletion is known to consist of its recorded range, so the
 * scope of any other commit is inferred from what it removed:
 *
 * <ul>
 *   <li>A deleted row stands for every prefix of its key, and every key range around it within its
 *       table, that no row survived.
 *   <li>A removed index entry stands for all entries with its first field. If the commit deletes
 *       rows and that field is an integer or an instant, which queries select by range, it stands
 *       for the whole index.
 * </ul>
 *
 * <p>Guarded by its {@link RevertPlan}.
 */
final class RevocationDetector {
  private record Removal(WatchedIndex index, byte[] position) {}

  private final Collection<RevertedRow> rows;
  private final AdjacentRows adjacentRows = new AdjacentRows();
  private final NavigableMap<byte[], RevertedRow> absentRows = new TreeMap<>(Keys.ORDER);
  private final Map<Integer, WatchedIndex> indexesById = new HashMap<>();

  // The changes of the current commit.
  private final List<byte[]> createdKeys = new ArrayList<>();
  private final List<byte[]> deletedKeys = new ArrayList<>();
  private final List<Removal> removals = new ArrayList<>();
  private boolean hasRecordedRange;

  /** {@code rows} is a view of all rows of the plan. */
  RevocationDetector(Collection<RevertedRow> rows) {
    this.rows = rows;
  }

  /** Takes a key that a selected change deletes. Call it before {@link #loadSnapshotRow}. */
  void addDeletedKey(byte[] key) {
    adjacentRows.addDeletedKey(key);
  }

  void loadSnapshotRow(RowSlice stored) {
    if (adjacentRows.hasDeletedKeys()) {
      adjacentRows.addRow(
          Arrays.copyOfRange(
              stored.buffer(), stored.keyOffset(), stored.keyOffset() + stored.keyLength()));
    }
  }

  void putIndex(IndexDefinition definition) {
    WatchedIndex previous = indexesById.get(definition.id());
    if (previous != null && previous.spec.equals(definition.spec())) {
      previous.state = definition.getQueryState();
    } else if (!IndexTrees.isNullTreeId(definition.id())) {
      WatchedIndex index = new WatchedIndex(definition);
      indexesById.put(definition.id(), index);
      rows.stream().filter(RevertedRow::needsWrite).forEach(index::watchRow);
    }
  }

  /** Takes {@code row} after each of its selected changes. */
  void watchRow(RevertedRow row) {
    absentRows.remove(row.key);
    if (row.needsWrite()) {
      if (row.currentValue == null) {
        absentRows.put(row.key, row);
      }
      indexesById.values().forEach(index -> index.watchRow(row));
    }
  }

  /**
   * Returns ranges from one of which a commit must remove a row or an index entry to mark the row
   * of {@code restore}, unless it follows a change of the index catalog. The leader validates only
   * indexes that serve queries.
   */
  List<ReadRange> listWatchedRanges(RowRestore restore) {
    List<ReadRange> ranges = new ArrayList<>();
    if (restore.expectedValue == null) {
      ranges.add(new ReadRange(Keys.ROW_SPACE, adjacentRows.findEnclosingRange(restore.row.key)));
    }
    indexesById.forEach(
        (indexId, index) -> {
          if (index.state == IndexState.READY) {
            index
                .finder
                .findJoinedEntries(restore)
                .map(entry -> index.getWatchedRange(entry.values().getFirst()))
                .forEach(range -> ranges.add(new ReadRange(indexId, range)));
          }
        });
    return ranges;
  }

  /** Takes every change of the current commit, whether selected or not. */
  void addChange(ChangeCursor cursor) {
    switch (cursor.getType()) {
      case PUT_ROW -> {
        if (cursor.getVersion() == 1 && adjacentRows.hasDeletedKeys()) {
          createdKeys.add(cursor.copyKey());
        }
      }
      case DELETE_ROW -> deletedKeys.add(cursor.copyKey());
      case REMOVE_INDEX_ENTRY -> addRemoval(cursor);
      case DELETE_ABSENT_RANGE -> hasRecordedRange = true;
      case PUT_INDEX -> putIndex(cursor.getIndexDefinition());
      case DROP_INDEX -> indexesById.remove(cursor.getIndexId());
      case ADD_INDEX_ENTRY, DELETE_ABSENT_KEY, ETCD_DELETION, PUT_PREFIX_ENTRY, LEASE_CHANGE -> {}
    }
  }

  /**
   * Ends the current commit.
   *
   * @param isOtherWriter whether the commit is neither selected, nor the store's, nor this revert's
   * @param description the revision and the identity of the commit
   */
  void endCommit(BooleanSupplier isOtherWriter, Supplier<String> description) {
    deletedKeys.forEach(adjacentRows::removeRow);
    boolean hasCandidates =
        !removals.isEmpty() || (!deletedKeys.isEmpty() && !absentRows.isEmpty());
    if (hasCandidates && !hasRecordedRange && isOtherWriter.getAsBoolean()) {
      markRows("possibly revoked " + description.get());
    }
    createdKeys.forEach(adjacentRows::addRow);
    createdKeys.clear();
    deletedKeys.clear();
    removals.clear();
    hasRecordedRange = false;
  }

  /** Takes the keys of an etcd delete that is not selected. */
  void applyEtcdDeletion(KeyRange range, String message) {
    markAbsentRows(range.selectEntries(absentRows).values(), message);
  }

  /** Takes a range of unknown commits, after which {@code currentIndexes} exist. */
  void applyGap(List<IndexDefinition> currentIndexes) {
    currentIndexes.forEach(this::putIndex);
    for (WatchedIndex index : indexesById.values()) {
      index.markAllRows("possibly revoked in a gap of the history");
    }
  }

  private void addRemoval(ChangeCursor cursor) {
    WatchedIndex index = indexesById.get(IndexTrees.getIndexId(cursor.getIndexId()));
    if (index != null && !index.rowsByFirstField.isEmpty()) {
      int offset = cursor.getPositionOffset();
      removals.add(
          new Removal(
              index,
              Arrays.copyOfRange(cursor.getBuffer(), offset, offset + cursor.getPositionLength())));
    }
  }

  private void markRows(String message) {
    for (Removal removal : removals) {
      removal.index.markRows(removal.position, !deletedKeys.isEmpty(), message);
    }
    for (byte[] key : deletedKeys) {
      Collection<RevertedRow> adjacent = adjacentRows.selectAdjacent(absentRows, key).values();
      if (!adjacent.isEmpty()) {
        markAbsentRows(
            adjacent, message + ", which deleted the adjacent key " + Keys.toDisplayString(key));
      }
    }
  }

  /** {@code selectedRows} is a view of {@code absentRows}. */
  private static void markAbsentRows(Collection<RevertedRow> selectedRows, String message) {
    selectedRows.forEach(row -> row.markPossiblyRevoked(message));
    selectedRows.clear();
  }

  /** The unmarked rows that a restore would add to entries of one index. */
  private static final class WatchedIndex {
    private final IndexSpec spec;
    private final EntryFinder finder;
    private final Map<@Nullable Object, List<RevertedRow>> rowsByFirstField = new HashMap<>();
    private IndexState state;

    WatchedIndex(IndexDefinition definition) {
      state = definition.getQueryState();
      spec = definition.spec();
      finder = new EntryFinder(definition);
    }

    void watchRow(RevertedRow row) {
      finder
          .findJoinedEntries(new RowRestore(row))
          .forEach(
              entry ->
                  rowsByFirstField
                      .computeIfAbsent(entry.values().getFirst(), _ -> new ArrayList<>(1))
                      .add(row));
    }

    void markRows(byte[] removedPosition, boolean deletesRows, String message) {
      if (deletesRows && isQueriedByRange()) {
        markAllRows(message);
      } else {
        Object firstField = IndexKeyBuilder.decodeValues(spec, removedPosition).getFirst();
        markJoiningRows(rowsByFirstField.remove(firstField), message);
      }
    }

    void markAllRows(String message) {
      if (!rowsByFirstField.isEmpty()) {
        rowsByFirstField.values().forEach(joiningRows -> markJoiningRows(joiningRows, message));
        rowsByFirstField.clear();
      }
    }

    /** Returns the positions whose removal may mark the rows that join {@code firstField}. */
    KeyRange getWatchedRange(@Nullable Object firstField) {
      return switch (firstField) {
        case String text when !isQueriedByRange() ->
            KeyRange.ofPrefix(new IndexKeyBuilder().appendString(text).build());
        case Boolean flag -> KeyRange.ofPrefix(new IndexKeyBuilder().appendBoolean(flag).build());
        case null, default -> KeyRange.ALL;
      };
    }

    private boolean isQueriedByRange() {
      FieldType type = spec.fields().getFirst().type();
      return type == FieldType.INTEGER || type == FieldType.INSTANT;
    }

    private void markJoiningRows(@Nullable List<RevertedRow> joiningRows, String message) {
      if (joiningRows != null) {
        String cause = message + ", through the index " + spec.name();
        joiningRows.forEach(row -> row.markPossiblyRevoked(cause));
      }
    }
  }
}
