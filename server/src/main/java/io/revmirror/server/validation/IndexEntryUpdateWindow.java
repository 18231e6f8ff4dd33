package io.revmirror.server.validation;

import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.protocol.commit.ReadRange;
import io.revmirror.server.state.ConflictWindow;
import io.revmirror.server.state.RangeSet;
import io.revmirror.server.state.RecentChange;
import io.revmirror.server.state.WindowSnapshot;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The {@link IndexEntryUpdates} of the latest commits that this leader has accepted, pending ones
 * included. It answers for an {@linkplain ReadRange#getUpdateSpace update space} at the cost of
 * what changed there. An {@link IndexEntryScan} answers for the revisions that it does not cover.
 *
 * <p>Confined to the core loop, except for {@link #coversRevision}.
 */
final class IndexEntryUpdateWindow {
  private static final int CAPACITY_BYTES = 16 << 20;

  private final ConflictWindow window;
  private final Map<Integer, Long> lowerBoundRevisionsByIndexId = new ConcurrentHashMap<>();
  private volatile long lowerBoundRevision;

  IndexEntryUpdateWindow(long lowerBoundRevision) {
    this.window = new ConflictWindow(CAPACITY_BYTES, lowerBoundRevision);
    this.lowerBoundRevision = lowerBoundRevision;
  }

  void recordCommit(ChangeSet commit) {
    window.recordCommit(commit.entryUpdates().getPositions(), commit.revision());
    for (int indexId : commit.entryUpdates().getIncompleteIndexIds()) {
      lowerBoundRevisionsByIndexId.put(indexId, commit.revision());
    }
    if (window.getLowerBoundRevision() > lowerBoundRevision) {
      lowerBoundRevision = window.getLowerBoundRevision();
      lowerBoundRevisionsByIndexId.values().removeIf(revision -> revision <= lowerBoundRevision);
    }
  }

  /** Returns whether the window holds every update of the index after {@code readRevision}. */
  boolean coversRevision(int indexId, long readRevision) {
    return readRevision >= lowerBoundRevisionsByIndexId.getOrDefault(indexId, 0L)
        && readRevision >= lowerBoundRevision;
  }

  WindowSnapshot createSnapshot(long readRevision) {
    return window.createSnapshot(readRevision);
  }

  /** Returns the newest update after {@code readRevision}, which the window must cover. */
  @Nullable RecentChange findUpdate(
      IndexDefinition index, RangeSet positions, long readRevision, Runnable onComparison) {
    RecentChange update = window.findEntryChange(index, positions, readRevision, onComparison);
    return update == null
        ? null
        : new RecentChange(
            ReadRange.getUpdateSpace(index.id()), update.position(), update.revision());
  }
}
