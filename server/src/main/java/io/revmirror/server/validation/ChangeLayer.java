package io.revmirror.server.validation;

import io.revmirror.engine.RowReader;
import io.revmirror.engine.RowVisitor;
import io.revmirror.engine.model.IndexTrees;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.server.index.IndexEntryChange;
import io.revmirror.server.state.RecentChange;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The changes of one expensive commit, hashed and sorted by a worker. The pending state adds and
 * drops it in constant time, whatever its size. Immutable.
 */
public final class ChangeLayer {
  /** One index's changes, with the running sums of their deltas in position order. */
  private record IndexChanges(SortedPositions positions, int[] sums, int[] nonNullSums) {
    static IndexChanges of(List<IndexEntryChange> changes) {
      SortedPositions positions = new SortedPositions(changes, IndexEntryChange::buildPosition);
      int[] sums = new int[changes.size() + 1];
      int[] nonNullSums = new int[sums.length];
      for (int rank = 0; rank < changes.size(); rank++) {
        IndexEntryChange change = changes.get(positions.getChangeIndex(rank));
        sums[rank + 1] = sums[rank] + change.delta();
        nonNullSums[rank + 1] = nonNullSums[rank] + (change.hasNullField() ? 0 : change.delta());
      }
      return new IndexChanges(positions, sums, nonNullSums);
    }
  }

  private final long revision;
  private final List<RowChange> rowChanges;
  private final Map<HashedKey, Integer> changeIndexesByKey;
  private final SortedPositions keys;
  private final Map<Integer, IndexChanges> changesByIndexId;

  /** The changes whose keys an older write in the row overlay would hide. */
  private final int[] shadowedIndexes;

  ChangeLayer(ChangeSet changes, RowOverlay overlay) {
    revision = changes.revision();
    rowChanges = changes.rowChanges();
    keys = new SortedPositions(rowChanges, RowChange::key);
    changeIndexesByKey = HashMap.newHashMap(rowChanges.size());
    IntStream.Builder shadowed = IntStream.builder();
    for (int index = 0; index < rowChanges.size(); index++) {
      HashedKey key = new HashedKey(rowChanges.get(index).key());
      changeIndexesByKey.put(key, index);
      if (overlay.hasWrite(key)) {
        shadowed.add(index);
      }
    }
    shadowedIndexes = shadowed.build().toArray();
    changesByIndexId =
        changes.entryChanges().stream()
            .collect(
                Collectors.groupingBy(
                    change -> change.index().id(),
                    Collectors.collectingAndThen(Collectors.toList(), IndexChanges::of)));
  }

  private ChangeLayer(ChangeLayer source, long revision, List<RowChange> rowChanges) {
    this.revision = revision;
    this.rowChanges = rowChanges;
    changeIndexesByKey = source.changeIndexesByKey;
    keys = source.keys;
    changesByIndexId = source.changesByIndexId;
    shadowedIndexes = source.shadowedIndexes;
  }

  ChangeLayer withRevision(long newRevision, List<RowChange> renumberedChanges) {
    return new ChangeLayer(this, newRevision, renumberedChanges);
  }

  long getRevision() {
    return revision;
  }

  /** Replaces the older writes in {@code overlay}, which readers consult before any layer. */
  void overwriteOlderWrites(RowOverlay overlay) {
    for (int index : shadowedIndexes) {
      overlay.writeRow(rowChanges.get(index).key(), rowChanges.get(index).row(), revision);
    }
  }

  boolean changesKey(HashedKey key) {
    return changeIndexesByKey.containsKey(key);
  }

  @Nullable RecentChange findChange(int space, KeyRange range) {
    IndexChanges entries = changesByIndexId.get(IndexTrees.getIndexId(space));
    SortedPositions positions =
        space == Keys.ROW_SPACE ? keys : entries == null ? null : entries.positions();
    byte[] position = positions == null ? null : positions.findFirstPosition(range);
    return position == null ? null : new RecentChange(space, position, revision);
  }

  long sumDeltas(int indexId, KeyRange range) {
    IndexChanges entries = changesByIndexId.get(IndexTrees.getIndexId(indexId));
    if (entries == null) {
      return 0;
    }
    int[] sums = IndexTrees.isNonNullId(indexId) ? entries.nonNullSums() : entries.sums();
    return (long) sums[entries.positions().findEndRank(range)]
        - sums[entries.positions().findStartRank(range)];
  }

  /** Returns the rows of {@code base} after this commit. */
  RowReader applyTo(RowReader base) {
    return new RowReader() {
      @Override
      public long getRevision() {
        return revision;
      }

      @Override
      public @Nullable StoredRow getRow(byte[] key) {
        Integer index = changeIndexesByKey.get(new HashedKey(key));
        return index != null ? rowChanges.get(index).row() : base.getRow(key);
      }

      @Override
      public void scanRows(KeyRange range, boolean reverse, long limit, RowVisitor visitor) {
        new MergingScan(selectRows(range, reverse), reverse, limit, visitor)
            .scanRows(base, range, rowChanges.size());
      }

      @Override
      public long countRows(KeyRange range) {
        return MergingScan.countRows(base, range, selectRows(range, false));
      }
    };
  }

  private Iterator<RowChange> selectRows(KeyRange range, boolean reverse) {
    int startRank = keys.findStartRank(range);
    int endRank = keys.findEndRank(range);
    return IntStream.range(0, endRank - startRank)
        .map(offset -> reverse ? endRank - 1 - offset : startRank + offset)
        .mapToObj(rank -> rowChanges.get(keys.getChangeIndex(rank)))
        .iterator();
  }
}
