package io.revmirror.client.internal.transaction;

import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A growing union of ranges. Ranges that overlap or are adjacent are merged. */
final class RangeUnion {
  private final NavigableMap<byte[], KeyRange> rangesByStart = new TreeMap<>(Keys.ORDER);

  void addRange(KeyRange range) {
    if (range.isEmpty()) {
      return;
    }
    Map.Entry<byte[], KeyRange> floor = rangesByStart.floorEntry(range.from());
    KeyRange merged =
        floor != null && reachesKey(floor.getValue(), range.from())
            ? extendRange(floor.getValue(), range)
            : range;
    Map.Entry<byte[], KeyRange> next = rangesByStart.higherEntry(merged.from());
    while (next != null && reachesKey(merged, next.getKey())) {
      merged = extendRange(merged, next.getValue());
      rangesByStart.remove(next.getKey());
      next = rangesByStart.higherEntry(merged.from());
    }
    rangesByStart.put(merged.from(), merged);
  }

  /** Returns disjoint ranges in ascending order. */
  Collection<KeyRange> getRanges() {
    return rangesByStart.values();
  }

  /** Returns {@code range} without the part of this union in which a scan of it would begin. */
  KeyRange skipLeadingPart(KeyRange range, boolean reverse) {
    byte[] end = range.toExclusive();
    if (reverse) {
      var last = end == null ? rangesByStart.lastEntry() : rangesByStart.lowerEntry(end);
      return last != null && last.getValue().encloses(new KeyRange(last.getKey(), end))
          ? new KeyRange(range.from(), last.getKey())
          : range;
    }
    var first = rangesByStart.floorEntry(range.from());
    if (first == null || !first.getValue().contains(range.from())) {
      return range;
    }
    byte[] start = first.getValue().toExclusive();
    return start == null ? new KeyRange(range.from(), range.from()) : new KeyRange(start, end);
  }

  /** Returns the parts of {@code range} that are outside this union. */
  List<KeyRange> subtractFrom(KeyRange range) {
    List<KeyRange> parts = new ArrayList<>();
    KeyRange remaining = skipLeadingPart(range, false);
    while (!remaining.isEmpty()) {
      byte[] nextStart = rangesByStart.higherKey(remaining.from());
      parts.add(remaining.intersectWith(new KeyRange(remaining.from(), nextStart)));
      if (nextStart == null) {
        break;
      }
      remaining = skipLeadingPart(new KeyRange(nextStart, range.toExclusive()), false);
    }
    return parts;
  }

  private static boolean reachesKey(KeyRange range, byte[] key) {
    return range.contains(key) || Arrays.equals(range.toExclusive(), key);
  }

  /** Returns the union of two ranges, where {@code first} reaches the start of {@code second}. */
  private static KeyRange extendRange(KeyRange first, KeyRange second) {
    return first.encloses(second) ? first : new KeyRange(first.from(), second.toExclusive());
  }
}
