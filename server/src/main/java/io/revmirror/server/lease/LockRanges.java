package io.revmirror.server.lease;

import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.commit.ReadRange;
import io.revmirror.server.validation.ChangeSet;
import io.revmirror.server.validation.CommitException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Supplier;

/**
 * Selects the ranges that a retry locks: the read that conflicted, and every read that the
 * transaction also changes. Other reads are left out, or a row that all transactions read would
 * serialize all retries.
 */
public final class LockRanges {
  /** Limited scans of one entry differ only in their ends, so they are one range. */
  static final Comparator<ReadRange> BY_START =
      (first, second) ->
          first.space() != second.space()
              ? Integer.compare(first.space(), second.space())
              : Arrays.compareUnsigned(first.range().from(), second.range().from());

  /** A larger transaction locks only the read that conflicted, which bounds the work per retry. */
  private static final int MAX_OPERATION_COUNT = 64;

  private LockRanges() {}

  public static NavigableSet<ReadRange> selectRanges(
      CommitRequest request, ReadRange changedRead, Supplier<ChangeSet> changes) {
    NavigableSet<ReadRange> ranges = new TreeSet<>(BY_START);
    ranges.add(changedRead);
    int readCount = request.readKeys().size() + request.readRanges().size();
    if (readCount > 1 && readCount + request.writes().size() <= MAX_OPERATION_COUNT) {
      try {
        addChangedReads(request, changes.get(), ranges);
      } catch (CommitException _) {
        // The writes came from stale reads. If the retry's are invalid too, it is rejected then.
      }
    }
    return ranges;
  }

  private static void addChangedReads(
      CommitRequest request, ChangeSet changes, NavigableSet<ReadRange> ranges) {
    List<ReadRange> reads = new ArrayList<>(request.readRanges());
    for (byte[] key : request.readKeys()) {
      reads.add(new ReadRange(Keys.ROW_SPACE, KeyRange.ofKey(key)));
    }
    reads.removeIf(read -> !isChangedBy(changes, read));
    ranges.addAll(reads);
  }

  private static boolean isChangedBy(ChangeSet changes, ReadRange read) {
    return read.space() == Keys.ROW_SPACE
        ? changes.rowChanges().stream().anyMatch(change -> read.range().contains(change.key()))
        : changes.memberChanges().stream()
            .anyMatch(
                change ->
                    change.index().id() == read.space()
                        && read.range().contains(change.buildPosition()));
  }
}
