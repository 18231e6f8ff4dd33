package io.revmirror.server.validation;

import io.revmirror.engine.RowReader;
import io.revmirror.engine.RowVisitor;
import io.revmirror.engine.model.IndexTrees;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.server.index.IndexEntryChange;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An index of the changes of one expensive commit, hashed and sorted by a worker. The pending state
 * adds and drops it in constant time, whatever its size. Immutable.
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

  private final Map<HashedKey, Integer> changeIndexesByKey;
  private final SortedPositions keys;
  private final Map<Integer, IndexChanges> changesByIndexId;

  /** The changes whose keys an older write in the row overlay would hide. */
  private final int[] shadowedIndexes;

  ChangeLayer(ChangeSet changes, RowOverlay overlay) {
    List<RowChange> rowChanges = changes.rowChanges();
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

  /** Replaces the older writes in {@code overlay}, which readers consult before any layer. */
  void overwriteOlderWrites(ChangeSet commit, RowOverlay overlay) {
    for (int index : shadowedIndexes) {
      RowChange change = commit.getRowChange(index);
      overlay.writeRow(change.key(), change.row(), commit.revision());
    }
  }

  /** Returns the index of the row change with {@code key}, or -1. */
  int findChangeIndex(HashedKey key) {
    return changeIndexesByKey.getOrDefault(key, -1);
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

  /** Returns the rows of {@code base} after {@code commit}, which has this layer. */
  RowReader applyTo(ChangeSet commit, RowReader base) {
    return new RowReader() {
      @Override
      public long getRevision() {
        return commit.revision();
      }

      @Override
      public @Nullable StoredRow getRow(byte[] key) {
        int index = findChangeIndex(new HashedKey(key));
        return index >= 0 ? commit.getRowChange(index).row() : base.getRow(key);
      }

      @Override
      public void scanRows(KeyRange range, boolean reverse, long limit, RowVisitor visitor) {
        new MergingScan(selectRows(commit, range, reverse), reverse, limit, visitor)
            .scanRows(base, range, keys.getSize());
      }

      @Override
      public long countRows(KeyRange range) {
        return MergingScan.countRows(base, range, selectRows(commit, range, false));
      }
    };
  }

  private Iterator<RowChange> selectRows(ChangeSet commit, KeyRange range, boolean reverse) {
    int startRank = keys.findStartRank(range);
    int endRank = keys.findEndRank(range);
    return IntStream.range(0, endRank - startRank)
        .map(offset -> reverse ? endRank - 1 - offset : startRank + offset)
        .mapToObj(rank -> commit.getRowChange(keys.getChangeIndex(rank)))
        .iterator();
  }
}
