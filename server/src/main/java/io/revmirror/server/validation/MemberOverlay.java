package io.revmirror.server.validation;

import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.server.index.MemberChange;
import io.revmirror.server.state.RecentChange;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Index member changes that the engine does not include yet. */
final class MemberOverlay {
  /**
   * The sum of a position's changes, and the revision of the newest. A sum of 0 still conflicts.
   */
  private record NetChange(int delta, long revision) {
    NetChange add(NetChange later) {
      return new NetChange(delta + later.delta, later.revision);
    }
  }

  private final Map<Integer, TreeMap<byte[], NetChange>> changesByIndexId = new HashMap<>();

  void addChange(MemberChange change, long revision) {
    changesByIndexId
        .computeIfAbsent(change.index().id(), _ -> new TreeMap<>(Keys.ORDER))
        .merge(change.buildPosition(), new NetChange(change.delta(), revision), NetChange::add);
  }

  /** Drops a change that the engine has applied. Changes are dropped in the order of addition. */
  void discardChange(MemberChange change, long revision) {
    TreeMap<byte[], NetChange> changes =
        Objects.requireNonNull(changesByIndexId.get(change.index().id()));
    changes.computeIfPresent(
        change.buildPosition(),
        (_, net) ->
            net.revision() > revision
                ? new NetChange(net.delta() - change.delta(), net.revision())
                : null);
    if (changes.isEmpty()) {
      changesByIndexId.remove(change.index().id());
    }
  }

  long sumDeltas(int indexId, KeyRange positions) {
    long sum = 0;
    for (NetChange change : selectChanges(indexId, positions).values()) {
      sum += change.delta();
    }
    return sum;
  }

  @Nullable RecentChange findChange(int indexId, KeyRange positions, long readRevision) {
    RecentChange newest = null;
    for (Map.Entry<byte[], NetChange> entry : selectChanges(indexId, positions).entrySet()) {
      long revision = entry.getValue().revision();
      if (revision > readRevision) {
        newest =
            RecentChange.selectLater(newest, new RecentChange(indexId, entry.getKey(), revision));
      }
    }
    return newest;
  }

  private NavigableMap<byte[], NetChange> selectChanges(int indexId, KeyRange positions) {
    TreeMap<byte[], NetChange> changes = changesByIndexId.get(indexId);
    return changes == null
        ? Collections.emptyNavigableMap()
        : SortedMaps.selectRange(changes, positions);
  }
}
