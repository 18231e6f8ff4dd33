package io.revmirror.client.internal.transaction;

import io.revmirror.client.internal.read.RowSource;
import io.revmirror.client.internal.transaction.SpaceOverlay.IndexEntry;
import io.revmirror.engine.IndexEntryVisitor;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.StoredRow;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.function.Predicate;

/**
 * One scan of a {@link SpaceOverlay}. It merges written and stored entries, and retains no stored
 * one.
 */
final class OverlayScan {
  private static final int MAX_FIRST_PAGE_SIZE = 256;

  private final KeyRange range;
  private final boolean reverse;
  private final Comparator<byte[]> order;
  private final Queue<IndexEntry> addedEntries;
  private final Predicate<byte[]> isWrittenKey;
  private final RangeUnion hiddenRanges;
  private final IndexEntryVisitor visitor;

  /** The part of {@code range} after the last stored entry. */
  private KeyRange remainingRange;

  /** The part of {@code range} after the last stored entry that is not hidden. */
  private KeyRange gapRange;

  private long remainingCount;
  private long pageEntryCount;

  /** {@code addedEntries} are in scan order. The scan skips and extends {@code hiddenRanges}. */
  OverlayScan(
      KeyRange range,
      boolean reverse,
      long limit,
      List<IndexEntry> addedEntries,
      Predicate<byte[]> isWrittenKey,
      RangeUnion hiddenRanges,
      IndexEntryVisitor visitor) {
    this.range = range;
    this.reverse = reverse;
    this.addedEntries = new ArrayDeque<>(addedEntries);
    this.isWrittenKey = isWrittenKey;
    this.hiddenRanges = hiddenRanges;
    this.visitor = visitor;
    order = reverse ? Keys.ORDER.reversed() : Keys.ORDER;
    remainingRange = range;
    gapRange = range;
    remainingCount = limit;
  }

  /** Scans {@code base} in growing pages, since one written row can hide any number of entries. */
  void mergeEntries(RowSource base, int space, boolean keysOnly) {
    long firstPageLimit = Math.min(remainingCount, MAX_FIRST_PAGE_SIZE);
    long pageLimit = 0;
    while (remainingCount > 0 && pageEntryCount == pageLimit) {
      KeyRange pageRange = hiddenRanges.skipLeadingPart(remainingRange, reverse);
      pageLimit =
          pageLimit > 0 && pageRange.equals(remainingRange) ? 2 * pageLimit : firstPageLimit;
      pageEntryCount = 0;
      base.scanMembers(space, pageRange, reverse, pageLimit, keysOnly, this::visitStoredEntry);
    }
    addedEntries.forEach(this::visitEntry);
  }

  private boolean visitStoredEntry(byte[] indexKey, StoredRow row) {
    pageEntryCount++;
    IndexEntry entry = new IndexEntry(indexKey, row);
    byte[] position = entry.getPosition();
    remainingRange = range.getRemainingRange(position, reverse);
    if (isWrittenKey.test(row.key())) {
      hiddenRanges.addRange(gapRange.getConsumedRange(position, reverse));
    } else {
      gapRange = remainingRange;
      while (!addedEntries.isEmpty()
          && order.compare(addedEntries.element().getPosition(), position) < 0) {
        visitEntry(addedEntries.remove());
      }
      visitEntry(entry);
    }
    return remainingCount > 0;
  }

  private void visitEntry(IndexEntry entry) {
    if (remainingCount > 0) {
      remainingCount = visitor.visitEntry(entry.indexKey(), entry.row()) ? remainingCount - 1 : 0;
    }
  }
}
