package io.revmirror.server.validation;

import io.revmirror.engine.EngineView;
import io.revmirror.engine.IndexEntryVisitor;
import io.revmirror.engine.model.Keys;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.commit.ReadRange;
import io.revmirror.server.state.RecentChange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Validates the update spaces of a request by reading their rows, on a worker. It serves read
 * revisions that precede the {@link IndexEntryUpdateWindow}, as after a leader change.
 *
 * <p>Safety: the scanned view is at or after the read revision. If its entries differ from those
 * that were read, the request conflicts in the index's own space.
 */
final class IndexEntryScan {
  /** A larger read is rerun instead, at a revision that the window covers. */
  private static final long MAX_ENTRY_COUNT = 1_000_000;

  private @Nullable RecentChange newestUpdate;

  private IndexEntryScan() {}

  /** Returns null if {@code request} needs no scan, or if {@code snapshot} cannot validate it. */
  static @Nullable IndexEntryScan scanIfNeeded(PendingState snapshot, CommitRequest request) {
    long readRevision = request.readRevision();
    List<ReadRange> reads =
        request.readRanges().stream()
            .filter(read -> ReadRange.isUpdateSpace(read.space()))
            .toList();
    EngineView view = snapshot.getView();
    boolean isCovered = true;
    long entryCount = 0;
    for (ReadRange read : reads) {
      int indexId = ReadRange.getIndexId(read.space());
      isCovered &= snapshot.getUpdateWindow().coversRevision(indexId, readRevision);
      entryCount += view.countIndex(indexId, read.range());
    }
    if (isCovered || view.getRevision() < readRevision || entryCount > MAX_ENTRY_COUNT) {
      return null;
    }
    IndexEntryScan scan = new IndexEntryScan();
    reads.forEach(read -> scan.scanRange(snapshot, read, readRevision));
    return scan;
  }

  @Nullable RecentChange getNewestUpdate() {
    return newestUpdate;
  }

  private void scanRange(PendingState snapshot, ReadRange read, long readRevision) {
    IndexEntryVisitor visitor =
        (indexKey, row) -> {
          snapshot.getMeter().chargeRowRead(row);
          long modRevision =
              Math.max(row.modRevision(), snapshot.getChanges().findChangeRevision(row.key()));
          if (modRevision > readRevision) {
            var update =
                new RecentChange(read.space(), Keys.concat(indexKey, row.key()), modRevision);
            newestUpdate = RecentChange.selectLater(newestUpdate, update);
          }
          return true;
        };
    snapshot.getView().scanIndex(ReadRange.getIndexId(read.space()), read.range(), false, visitor);
  }
}
