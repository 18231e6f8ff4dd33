package io.revmirror.server.validation;

import io.revmirror.engine.model.Keys;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.commit.ReadRange;
import io.revmirror.server.state.RangeSet;
import io.revmirror.server.state.RecentChange;
import io.revmirror.server.state.ReplicatedState;
import io.revmirror.server.state.WindowSnapshot;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Validates reads that would take too long on the core loop. A worker sorts them and looks up each
 * change since the read revision. The core loop then looks up only the changes made meanwhile. Each
 * hand-off orders the two threads' accesses.
 */
public final class ReadScan {
  /** The changes and the updates within index entries after some revision. */
  private record Changes(List<WindowSnapshot> windows, WindowSnapshot updates) {}

  private final ReplicatedState state;
  private final PendingState pending;
  private final CommitRequest request;
  private final Changes initialChanges;
  private final long initialRevision;
  private SortedReads reads = new SortedReads(Map.of());
  private boolean hasScannedEntries;
  private @Nullable RecentChange newestChange;

  /** Captures the changes so far, on the core loop. */
  ReadScan(ReplicatedState state, PendingState pending, CommitRequest request) {
    this.state = state;
    this.pending = pending;
    this.request = request;
    initialChanges = captureChanges(request.readRevision());
    initialRevision = pending.getRevision();
  }

  /** Runs on a worker. No commit may lie between this scan's creation and {@code snapshot}. */
  public void searchInitialChanges(PendingState snapshot) {
    snapshot.getMeter().chargeValidation(request);
    reads = SortedReads.of(request.readRanges(), request.readKeys());
    IndexEntryScan entryScan = IndexEntryScan.scanIfNeeded(snapshot, request);
    if (entryScan != null) {
      hasScannedEntries = true;
      newestChange = entryScan.getNewestUpdate();
    }
    searchChanges(initialChanges);
  }

  public SortedReads getReads() {
    return reads;
  }

  boolean hasRanges() {
    return !request.readRanges().isEmpty();
  }

  Set<Integer> getSpaces() {
    return reads.rangesBySpace().keySet();
  }

  /** Returns the revision that the {@link IndexEntryUpdateWindow} must cover. */
  long getUpdateRevision() {
    return hasScannedEntries ? initialRevision : request.readRevision();
  }

  /** Completes the search on the core loop, and returns the newest change of what was read. */
  @Nullable RecentChange findNewestChange() {
    searchChanges(captureChanges(Math.max(initialRevision, request.readRevision())));
    return newestChange;
  }

  private Changes captureChanges(long revision) {
    return new Changes(
        state.findConflictWindows(revision).stream()
            .map(window -> window.createSnapshot(revision))
            .toList(),
        pending.getUpdateWindow().createSnapshot(revision));
  }

  private void searchChanges(Changes changes) {
    reads.rangesBySpace().forEach((space, ranges) -> searchSpace(changes, space, ranges));
    RangeSet keys = reads.rangesBySpace().get(Keys.ROW_SPACE);
    if (keys != null) {
      changes
          .windows()
          .forEach(window -> recordChange(Keys.ROW_SPACE, window.findRangeDeletion(keys)));
    }
  }

  private void searchSpace(Changes changes, int space, RangeSet ranges) {
    for (WindowSnapshot window :
        ReadRange.isUpdateSpace(space) ? List.of(changes.updates()) : changes.windows()) {
      recordChange(space, window.findChange(ReadRange.getIndexId(space), ranges));
    }
  }

  private void recordChange(int space, @Nullable RecentChange change) {
    if (change != null) {
      newestChange =
          RecentChange.selectLater(
              newestChange, new RecentChange(space, change.position(), change.revision()));
    }
  }
}
