package io.revmirror.server.validation;

import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.Keys;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.commit.Conflict;
import io.revmirror.protocol.commit.Guard;
import io.revmirror.protocol.commit.ReadRange;
import io.revmirror.protocol.commit.Write;
import io.revmirror.protocol.read.SkippedRange;
import io.revmirror.server.state.ConflictWindow;
import io.revmirror.server.state.RangeSet;
import io.revmirror.server.state.RecentChange;
import io.revmirror.server.state.ReplicatedState;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether anything that a transaction read has changed since its read revision (P3). The
 * conflict window holds both the applied and the accepted changes, so it ends at the revision that
 * the commit would follow.
 */
public final class ReadValidator {
  private static final int MAX_READ_COUNT = 100_000;

  /** The core loop looks up this many keys in about 0.4 ms. */
  private static final int MAX_INLINE_KEY_COUNT = 2048;

  private static final List<byte[]> RANGE_DELETION_KEYS =
      List.of(Write.DeleteAbsentKeys.getConflictKey());

  private final ReplicatedState state;
  private final PendingState pending;

  public ReadValidator(ReplicatedState state, PendingState pending) {
    this.state = state;
    this.pending = pending;
  }

  /** Returns the scan for a worker to run, or null if the core loop decides the reads quickly. */
  public @Nullable ReadScan createScan(CommitRequest fullRequest) {
    CommitRequest request = omitRangesWithoutRemovals(fullRequest);
    List<ConflictWindow> windows = state.findConflictWindows(request.readRevision());
    boolean needsScan =
        !request.readRanges().isEmpty()
            || request.readKeys().size() > MAX_INLINE_KEY_COUNT
            || (!request.readKeys().isEmpty() && hasRangeDeletion(request.readRevision(), windows));
    // A rebuilt window may be attached later, and the scan would then lack its changes.
    return needsScan && !windows.isEmpty() ? new ReadScan(state, pending, request) : null;
  }

  /**
   * Returns the newest change that invalidates the request's reads, or null if there is none.
   *
   * @param prepared its preparation, if any
   * @param scan the scan that a worker made for {@code request}, if any
   * @param searchMeter is charged for the changes that ranges are compared with
   * @throws CommitException if the reads cannot be validated
   * @throws CostLimitException if they need such a scan, or exceed {@code searchMeter}
   */
  public @Nullable RecentChange findConflict(
      CommitRequest fullRequest,
      @Nullable PreparedWrites prepared,
      @Nullable ReadScan scan,
      CostMeter searchMeter) {
    CommitRequest request = omitRangesWithoutRemovals(fullRequest);
    long readRevision = request.readRevision();
    if (readRevision > pending.getRevision()) {
      throw new CommitException(
          ErrorCode.FUTURE_REVISION,
          "the client has seen revision %d, but the store is at revision %d; it was replaced or has lost commits"
              .formatted(readRevision, pending.getRevision()));
    }
    if (SkippedRange.isLost(readRevision, state.getSkippedRanges())) {
      throw new CommitException(
          ErrorCode.FUTURE_REVISION, SkippedRange.createRefusal(readRevision).message());
    }
    RecentChange catalogChange = findCatalogChange(request);
    if (catalogChange != null) {
      return catalogChange;
    }
    if (prepared != null && areReadHashesUnchanged(prepared, readRevision)) {
      return null;
    }
    int readCount = request.readKeys().size() + request.readRanges().size();
    if (readCount == 0) {
      return null;
    }
    if (readCount > MAX_READ_COUNT) {
      throw new CommitException(
          ErrorCode.LIMIT_EXCEEDED,
          "the transaction read " + readCount + " keys and ranges, limit " + MAX_READ_COUNT);
    }
    List<ConflictWindow> windows = requireWindows(readRevision);
    // A removal after the creation of the scan brings back the ranges that it omitted.
    if (scan != null && (scan.hasRanges() || request.readRanges().isEmpty())) {
      return completeScan(scan);
    }
    RecentChange newest = findKeyChange(request.readKeys(), readRevision, windows);
    Runnable onComparison = () -> searchMeter.chargeChangeVisits(1);
    if (hasRangeDeletion(readRevision, windows)) {
      newest = RecentChange.selectLater(newest, findRangeDeletion(request, windows, onComparison));
    }
    for (Map.Entry<Integer, RangeSet> reads :
        SortedReads.of(request.readRanges(), List.of()).rangesBySpace().entrySet()) {
      int space = reads.getKey();
      RangeSet ranges = reads.getValue();
      RecentChange change;
      if (space == Keys.ROW_SPACE) {
        change = findRowChange(ranges, readRevision, windows, onComparison);
      } else if (isDropped(ReadRange.getIndexId(space))) {
        change = createCatalogChange(space);
      } else if (ReadRange.isUpdateSpace(space)) {
        change =
            pending
                .getUpdateWindow()
                .findUpdate(
                    requireUpdates(space, readRevision), ranges, readRevision, onComparison);
      } else {
        change = findEntryChange(space, ranges, readRevision, windows, onComparison);
      }
      newest = RecentChange.selectLater(newest, change);
    }
    return newest;
  }

  /**
   * Returns whether no row at {@code keys} has changed after {@code revision}; false if unknown.
   */
  public boolean areRowsUnchanged(List<byte[]> keys, long revision) {
    List<ConflictWindow> windows = state.findConflictWindows(revision);
    return !windows.isEmpty() && findKeyChange(keys, revision, windows) == null;
  }

  /** Returns whether the effect of {@code prepared} on the pending state is still the same. */
  public boolean isCurrent(PreparedWrites prepared) {
    long baseRevision = prepared.baseRevision();
    return baseRevision >= pending.getPrefixCatalogRevision()
        && (pending.isCatalogUnchanged(baseRevision) || prepared.isValidFor(pending.getCatalog()))
        && (state.getConflictWindow().areHashesUnchanged(prepared.keyHashes(), baseRevision)
            || areRowsUnchanged(prepared.keys(), baseRevision));
  }

  /** The hashes are those of queryable indexes only while the catalog is the same. */
  private boolean areReadHashesUnchanged(PreparedWrites prepared, long readRevision) {
    int[] hashes = prepared.readHashes();
    return hashes != null
        && pending.getCatalogRevision() <= prepared.baseRevision()
        && state.getConflictWindow().areHashesUnchanged(hashes, readRevision);
  }

  private CommitRequest omitRangesWithoutRemovals(CommitRequest request) {
    return pending.getRemovalWindow().omitRangesWithoutRemovals(request, pending.getRevision());
  }

  /**
   * A count guard depends on the catalog too: the client took its index id from the read revision,
   * and another index may have that name by now.
   */
  private @Nullable RecentChange findCatalogChange(CommitRequest request) {
    if (request.readsCatalog() && pending.getCatalogRevision() > request.readRevision()) {
      return createCatalogChange(Conflict.CATALOG_SPACE);
    }
    for (Guard guard : request.guards()) {
      if (guard instanceof Guard.IndexCountAtMost atMost && isDropped(atMost.indexId())) {
        return createCatalogChange(atMost.indexId());
      }
      if (guard instanceof Guard.IndexCountAtLeast atLeast && isDropped(atLeast.indexId())) {
        return createCatalogChange(atLeast.indexId());
      }
    }
    return null;
  }

  private @Nullable RecentChange findKeyChange(
      List<byte[]> keys, long readRevision, List<ConflictWindow> windows) {
    RecentChange newest = null;
    for (byte[] key : keys) {
      for (ConflictWindow window : windows) {
        newest = RecentChange.selectLater(newest, window.findKeyChange(key, readRevision));
      }
    }
    return newest;
  }

  private boolean hasRangeDeletion(long readRevision, List<ConflictWindow> windows) {
    return findKeyChange(RANGE_DELETION_KEYS, readRevision, windows) != null;
  }

  private @Nullable RecentChange findRangeDeletion(
      CommitRequest request, List<ConflictWindow> windows, Runnable onComparison) {
    RangeSet keys =
        SortedReads.of(request.readRanges(), request.readKeys())
            .rangesBySpace()
            .get(Keys.ROW_SPACE);
    if (keys == null) {
      return null;
    }
    RecentChange newest = null;
    for (ConflictWindow window : windows) {
      newest =
          RecentChange.selectLater(
              newest, window.findRangeDeletion(keys, request.readRevision(), onComparison));
    }
    return newest;
  }

  private List<ConflictWindow> requireWindows(long readRevision) {
    List<ConflictWindow> windows = state.findConflictWindows(readRevision);
    if (windows.isEmpty()) {
      throw createTooOldFailure(readRevision);
    }
    return windows;
  }

  private @Nullable RecentChange findRowChange(
      RangeSet keys, long readRevision, List<ConflictWindow> windows, Runnable onComparison) {
    RecentChange newest = null;
    for (ConflictWindow window : windows) {
      newest =
          RecentChange.selectLater(newest, window.findRowChange(keys, readRevision, onComparison));
    }
    return newest;
  }

  private boolean isDropped(int indexId) {
    IndexCatalog catalog = pending.getCatalog();
    return indexId != Keys.ROW_SPACE
        && indexId < catalog.nextIndexId()
        && catalog.findById(indexId) == null;
  }

  private @Nullable RecentChange completeScan(ReadScan scan) {
    RecentChange drop = null;
    for (int space : scan.getSpaces()) {
      if (space == Keys.ROW_SPACE) {
        continue;
      }
      if (isDropped(ReadRange.getIndexId(space))) {
        drop = createCatalogChange(space);
      } else if (ReadRange.isUpdateSpace(space)) {
        requireUpdates(space, scan.getUpdateRevision());
      } else {
        pending.requireReadyIndex(space);
      }
    }
    return drop != null ? drop : scan.findNewestChange();
  }

  private RecentChange createCatalogChange(int space) {
    return new RecentChange(space, new byte[0], pending.getRevision());
  }

  /** Returns the index of {@code space}, whose updates after {@code revision} must be known. */
  private IndexDefinition requireUpdates(int space, long revision) {
    IndexDefinition index = pending.requireReadyIndex(ReadRange.getIndexId(space));
    if (!pending.getUpdateWindow().coversRevision(index.id(), revision)) {
      // This throws, and so moves the request to a worker, unless it has been there.
      pending.getMeter().markExpensive();
      throw createTooOldFailure(revision);
    }
    return index;
  }

  private static CommitException createTooOldFailure(long readRevision) {
    return new CommitException(
        ErrorCode.REVISION_TOO_OLD,
        "readRevision " + readRevision + " precedes the conflict window");
  }

  private @Nullable RecentChange findEntryChange(
      int indexId,
      RangeSet positions,
      long readRevision,
      List<ConflictWindow> windows,
      Runnable onComparison) {

    IndexDefinition index = pending.requireReadyIndex(indexId);
    RecentChange newest = null;
    for (ConflictWindow window : windows) {
      RecentChange change = window.findEntryChange(index, positions, readRevision, onComparison);
      newest = RecentChange.selectLater(newest, change);
    }
    return newest;
  }
}
