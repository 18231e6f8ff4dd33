package io.revmirror.server.validation;

import io.revmirror.engine.model.Keys;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.server.index.IndexEntryChange;
import io.revmirror.server.state.RecentChange;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * The rows and index entries that the recent commits of one leader removed. It proves that the
 * ranges of a request with {@link CommitRequest#validatesOnlyRemovals} need no validation. It
 * records nothing before the first such request. Only the core loop uses it.
 */
final class RemovalWindow {
  // These bound the work for one commit or request.
  private static final int MAX_BYTES = 512 << 10;
  private static final int ENTRY_OVERHEAD_BYTES = 64;
  private static final int MAX_RANGE_COUNT = 4096;

  private final Deque<RecentChange> removals = new ArrayDeque<>();
  private int byteCount;

  /** The window holds the removals of all later revisions. */
  private long lowerBoundRevision = Long.MAX_VALUE;

  void recordCommit(ChangeSet commit) {
    long revision = commit.revision();
    if (revision <= lowerBoundRevision) {
      return;
    }
    for (RowChange change : commit.rowChanges()) {
      if (revision <= lowerBoundRevision) {
        return;
      }
      if (change.deletesRow()) {
        addRemoval(new RecentChange(Keys.ROW_SPACE, change.key(), revision));
      }
    }
    for (IndexEntryChange change : commit.entryChanges()) {
      if (revision <= lowerBoundRevision) {
        return;
      }
      if (change.delta() < 0) {
        addRemoval(new RecentChange(change.index().id(), change.buildPosition(), revision));
      }
    }
  }

  /**
   * Returns {@code request} without its ranges if it validates only removals, and they have had
   * none up to {@code currentRevision}. Otherwise, also if that is unknown, returns {@code
   * request}.
   */
  CommitRequest omitRangesWithoutRemovals(CommitRequest request, long currentRevision) {
    if (!request.validatesOnlyRemovals()
        || !request.readsCatalog()
        || request.readRanges().isEmpty()
        || request.readRanges().size() > MAX_RANGE_COUNT) {
      return request;
    }
    lowerBoundRevision = Math.min(lowerBoundRevision, currentRevision);
    if (request.readRevision() < lowerBoundRevision) {
      return request;
    }
    SortedReads ranges = SortedReads.of(request.readRanges(), List.of());
    boolean hasRemoval =
        removals.reversed().stream()
            .takeWhile(removal -> removal.revision() > request.readRevision())
            .anyMatch(removal -> ranges.containsPosition(removal.space(), removal.position()));
    return hasRemoval ? request : request.withoutReadRanges();
  }

  private void addRemoval(RecentChange removal) {
    removals.add(removal);
    byteCount += ENTRY_OVERHEAD_BYTES + removal.position().length;
    while (byteCount > MAX_BYTES) {
      RecentChange oldest = removals.remove();
      byteCount -= ENTRY_OVERHEAD_BYTES + oldest.position().length;
      lowerBoundRevision = oldest.revision();
    }
  }
}
