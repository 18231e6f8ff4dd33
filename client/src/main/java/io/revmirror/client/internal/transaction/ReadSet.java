package io.revmirror.client.internal.transaction;

import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.protocol.commit.ReadRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** The keys and ranges that an attempt has read, without duplicates or overlapping ranges. */
final class ReadSet {
  /**
   * Up to this many rows from indexes are listed by key. A new leader validates keys at once,
   * whereas it must scan an update space, and a retry locks less.
   */
  static final int MAX_LISTED_ROW_COUNT = 32;

  /** Omits the empty key, which no row has and every range deletion writes. */
  private static final KeyRange ROW_KEYS = new KeyRange(new byte[1], null);

  /** No index entry has this position, so it conflicts only with a change of the whole index. */
  private static final KeyRange UNUSED_POSITION = KeyRange.ofKey(new byte[0]);

  private final NavigableSet<byte[]> keys = new TreeSet<>(Keys.ORDER);
  private final Map<Integer, RangeUnion> rangesBySpace = new TreeMap<>();
  private long listedRowCount;

  void addKey(byte[] key) {
    keys.add(key.clone());
  }

  void addRange(int space, KeyRange range) {
    if (space != Keys.ROW_SPACE && range.isEmpty()) {
      addRange(space, UNUSED_POSITION);
      return;
    }
    rangesBySpace
        .computeIfAbsent(space, _ -> new RangeUnion())
        .addRange(
            space == Keys.ROW_SPACE && range.from().length == 0
                ? range.intersectWith(ROW_KEYS)
                : range);
  }

  /** Adds the unwritten rows of {@code scan}, which are all stored rows at {@code positions}. */
  void addIndexedRows(int indexId, ScanSummary scan, List<KeyRange> positions) {
    if (listedRowCount + scan.getEntryCount() > MAX_LISTED_ROW_COUNT) {
      positions.forEach(range -> addRange(ReadRange.getUpdateSpace(indexId), range));
      return;
    }
    listedRowCount += scan.getEntryCount();
    keys.addAll(scan.getFirstStoredKeys());
  }

  List<byte[]> getKeys() {
    return new ArrayList<>(keys);
  }

  List<ReadRange> getRanges() {
    List<ReadRange> result = new ArrayList<>();
    rangesBySpace.forEach(
        (space, union) ->
            union.getRanges().forEach(range -> result.add(new ReadRange(space, range))));
    return result;
  }
}
