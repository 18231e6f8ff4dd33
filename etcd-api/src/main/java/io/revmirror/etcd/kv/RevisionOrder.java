package io.revmirror.etcd.kv;

import io.revmirror.engine.model.StoredRow;
import io.revmirror.etcd.api.RangeRequest;
import io.revmirror.etcd.api.RangeRequest.SortTarget;
import io.revmirror.etcd.call.EtcdErrors;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.read.SkippedRange;
import io.revmirror.server.validation.CommitException;
import java.util.List;
import java.util.function.Consumer;

/**
 * Refuses a range that would compare revisions from before a renumbering with those after it.
 * etcd's locks and elections find their holder with such ranges.
 */
final class RevisionOrder {
  private RevisionOrder() {}

  /** Checks the bounds of {@code request}, and returns the check for each row that it scans. */
  static Consumer<StoredRow> createRowCheck(
      RangeRequest request, long viewRevision, List<SkippedRange> ranges) {
    requireCurrentBound(request.getMaxCreateRevision(), ranges);
    requireCurrentBound(request.getMaxModRevision(), ranges);
    boolean comparesRevisions =
        request.getSortTarget() == SortTarget.CREATE
            || request.getSortTarget() == SortTarget.MOD
            || request.getMinCreateRevision() != 0
            || request.getMaxCreateRevision() != 0
            || request.getMinModRevision() != 0
            || request.getMaxModRevision() != 0;
    if (ranges.isEmpty()) {
      return _ -> {};
    }
    // Any other range is refused only between two batches, since its client may compare the rows.
    long comparedRevision = comparesRevisions ? Long.MAX_VALUE : viewRevision;
    return row -> {
      if (SkippedRange.isPartlyRenumbered(row.modRevision(), comparedRevision, ranges)
          || SkippedRange.isPartlyRenumbered(row.createRevision(), comparedRevision, ranges)) {
        // The leader renumbers the row before it accepts commits, so a retry passes unless it
        // names the same revision.
        EtcdErrors.requireCondition(request.getRevision() > 0, EtcdErrors.NO_LEADER);
        throw new CommitException(
            ErrorCode.COMPACTED, "revision " + viewRevision + " precedes the end of a renumbering");
      }
    };
  }

  /** A waiter that asks for the keys before its old revision would miss the renumbered holder. */
  private static void requireCurrentBound(long maxRevision, List<SkippedRange> ranges) {
    for (SkippedRange range : ranges) {
      if (range.hasRenumberedTail()
          && maxRevision > range.tail().committedRevision()
          && maxRevision < range.beforeRevision()) {
        throw new CommitException(
            ErrorCode.COMPACTED,
            "a recovery has renumbered the rows up to revision " + maxRevision);
      }
    }
  }
}
