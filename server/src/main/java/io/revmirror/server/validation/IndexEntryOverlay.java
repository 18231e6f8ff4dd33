package io.revmirror.server.validation;

import io.revmirror.engine.model.IndexTrees;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.server.index.IndexEntryChange;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Index entry changes that the engine does not include yet. An index's changes are sorted only when
 * a guard or a unique check counts its entries. Otherwise they cost a queue alone.
 */
final class IndexEntryOverlay {
  private record QueuedChange(IndexEntryChange change, long revision) {}

  private record SortedChange(byte[] position, int delta, long revision) {}

  /** The sum of a position's changes, and the revision of the newest. */
  private record NetChange(int delta, long revision, boolean hasNullField) {
    NetChange add(NetChange later) {
      return new NetChange(delta + later.delta, later.revision, hasNullField);
    }

    @Nullable NetChange subtract(SortedChange oldest) {
      return revision > oldest.revision()
          ? new NetChange(delta - oldest.delta(), revision, hasNullField)
          : null;
    }
  }

  /** The changes of one index in revision order: first the sorted ones, then the unsorted. */
  private static final class IndexChanges {
    final ArrayDeque<SortedChange> sorted = new ArrayDeque<>();
    final ArrayDeque<QueuedChange> unsorted = new ArrayDeque<>();
    final TreeMap<byte[], NetChange> netChanges = new TreeMap<>(Keys.ORDER);

    NavigableMap<byte[], NetChange> sortChanges() {
      for (QueuedChange queued = unsorted.poll(); queued != null; queued = unsorted.poll()) {
        NetChange net =
            new NetChange(
                queued.change().delta(), queued.revision(), queued.change().hasNullField());
        byte[] position = queued.change().buildPosition();
        netChanges.merge(position, net, NetChange::add);
        sorted.add(new SortedChange(position, net.delta(), net.revision()));
      }
      return netChanges;
    }

    /** Drops the changes up to {@code revision} and returns whether none is left. */
    boolean discardThrough(long revision) {
      while (!sorted.isEmpty() && sorted.getFirst().revision() <= revision) {
        SortedChange oldest = sorted.removeFirst();
        netChanges.computeIfPresent(oldest.position(), (_, net) -> net.subtract(oldest));
      }
      while (!unsorted.isEmpty() && unsorted.getFirst().revision() <= revision) {
        unsorted.removeFirst();
      }
      return sorted.isEmpty() && unsorted.isEmpty();
    }
  }

  private final Map<Integer, IndexChanges> changesByIndexId = new HashMap<>();

  /** Adds a change whose revision is at least that of every earlier one. */
  void addChange(IndexEntryChange change, long revision) {
    IndexChanges changes =
        changesByIndexId.computeIfAbsent(change.index().id(), _ -> new IndexChanges());
    changes.unsorted.add(new QueuedChange(change, revision));
  }

  void discardThrough(long appliedRevision) {
    changesByIndexId.values().removeIf(changes -> changes.discardThrough(appliedRevision));
  }

  long sumDeltas(int indexId, KeyRange positions, CostMeter meter) {
    long sum = 0;
    for (NetChange change : selectChanges(indexId, positions).values()) {
      meter.chargeChangeVisits(1);
      if (!change.hasNullField() || !IndexTrees.isNonNullId(indexId)) {
        sum += change.delta();
      }
    }
    return sum;
  }

  private Map<byte[], NetChange> selectChanges(int indexId, KeyRange positions) {
    IndexChanges changes = changesByIndexId.get(IndexTrees.getIndexId(indexId));
    byte[] firstPosition =
        changes == null ? null : changes.sortChanges().ceilingKey(positions.from());
    // Most ranges have no pending change, which one search proves.
    return changes == null || firstPosition == null || !positions.contains(firstPosition)
        ? Collections.emptyMap()
        : positions.selectEntries(changes.netChanges);
  }
}
