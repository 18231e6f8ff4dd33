package io.revmirror.server.retrylock;

import io.revmirror.engine.model.KeyRange;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.commit.Conflict;
import io.revmirror.protocol.commit.ReadRange;
import io.revmirror.server.validation.ChangeSet;
import io.revmirror.server.validation.ReadValidator;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Supplier;

/**
 * Selects the ranges that a retry locks: the reads that have changed, and every read that the
 * transaction also changes. Other reads are left out until a retry lock has failed, or a row that
 * all transactions read would serialize all retries.
 */
public final class LockRanges {
  /** Stands for all reads of one large transaction. No index has this space. */
  static final ReadRange ALL_READS = new ReadRange(Integer.MAX_VALUE, KeyRange.ofKey(new byte[0]));

  /** Limited scans of one entry differ only in their ends, so they are one range. */
  static final Comparator<ReadRange> BY_START =
      (first, second) ->
          first.space() != second.space()
              ? Integer.compare(first.space(), second.space())
              : Arrays.compareUnsigned(first.range().from(), second.range().from());

  // These bound the work per retry.
  private static final int MAX_OPERATION_COUNT = 64;
  private static final int MAX_CHECKED_KEY_COUNT = 4096;

  private LockRanges() {}

  /** Returns whether {@code request} has conflicted again, and has too many reads to lock each. */
  public static boolean needsAllReads(CommitRequest request) {
    return request.grantToken() != Conflict.NO_GRANT
        && request.readKeys().size() + request.readRanges().size() > MAX_OPERATION_COUNT;
  }

  /** With {@code heldLock}, {@code request} has conflicted although its retry lock was current. */
  public static NavigableSet<ReadRange> selectRanges(
      CommitRequest request,
      ReadRange changedRead,
      Supplier<ChangeSet> changes,
      ReadValidator validator,
      boolean heldLock) {
    NavigableSet<ReadRange> ranges = new TreeSet<>(BY_START);
    if (needsAllReads(request)) {
      ranges.add(ALL_READS);
    }
    ranges.add(changedRead);
    addRanges(request, changedRead, heldLock, ranges);
    addKeys(request, validator, heldLock, ranges);
    int readCount = request.readKeys().size() + request.readRanges().size();
    if (readCount > 1 && readCount + request.writes().size() <= MAX_OPERATION_COUNT) {
      addChangedReads(request, changes.get(), ranges);
    }
    return ranges;
  }

  private static void addRanges(
      CommitRequest request,
      ReadRange changedRead,
      boolean heldLock,
      NavigableSet<ReadRange> ranges) {
    int addedCount = 0;
    for (int index = 0;
        index < request.readRanges().size() && addedCount < MAX_OPERATION_COUNT;
        index++) {
      ReadRange read = request.readRanges().get(index);
      if (heldLock || isSameQuery(read, changedRead)) {
        ranges.add(read);
        addedCount++;
      }
    }
  }

  private static void addKeys(
      CommitRequest request,
      ReadValidator validator,
      boolean heldLock,
      NavigableSet<ReadRange> ranges) {
    List<byte[]> keys = request.readKeys();
    boolean locksAllKeys = heldLock && keys.size() <= MAX_OPERATION_COUNT;
    int endIndex = Math.min(keys.size(), MAX_CHECKED_KEY_COUNT);
    int addedCount = 0;
    for (int index = 0; index < endIndex && addedCount < MAX_OPERATION_COUNT; index++) {
      byte[] key = keys.get(index);
      if (locksAllKeys || !validator.areRowsUnchanged(List.of(key), request.readRevision())) {
        ranges.add(ReadRange.ofKey(key));
        addedCount++;
      }
    }
  }

  /** A query of the rows of an index reads the same positions in both of its spaces. */
  private static boolean isSameQuery(ReadRange first, ReadRange second) {
    return ReadRange.getIndexId(first.space()) == ReadRange.getIndexId(second.space())
        && !first.range().intersectWith(second.range()).isEmpty();
  }

  private static void addChangedReads(
      CommitRequest request, ChangeSet changes, NavigableSet<ReadRange> ranges) {
    for (ReadRange read : request.readRanges()) {
      if (changes.changesRange(read)) {
        ranges.add(read);
      }
    }
    for (byte[] key : request.readKeys()) {
      if (changes.positions().findKeyIndex(key) >= 0) {
        ranges.add(ReadRange.ofKey(key));
      }
    }
  }
}
