package io.revmirror.client.internal.transaction;

import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.protocol.commit.ReadRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The keys and ranges that an attempt has read, without duplicates or overlapping ranges. */
final class ReadSet {
  private final NavigableSet<byte[]> keys = new TreeSet<>(Keys.ORDER);

  /** For each space, disjoint ranges by their lower bound. */
  private final Map<Integer, NavigableMap<byte[], KeyRange>> rangesBySpace = new TreeMap<>();

  void addKey(byte[] key) {
    keys.add(key.clone());
  }

  void addRange(int space, KeyRange range) {
    if (range.isEmpty()) {
      return;
    }
    NavigableMap<byte[], KeyRange> ranges =
        rangesBySpace.computeIfAbsent(space, _ -> new TreeMap<>(Keys.ORDER));
    KeyRange preceding = findRange(ranges, range.from());
    KeyRange merged = preceding == null ? range : extendRange(preceding, range);
    Map.Entry<byte[], KeyRange> next = ranges.ceilingEntry(merged.from());
    while (next != null && merged.contains(next.getKey())) {
      merged = extendRange(merged, next.getValue());
      ranges.remove(next.getKey());
      next = ranges.ceilingEntry(merged.from());
    }
    ranges.put(merged.from(), merged);
  }

  List<byte[]> getKeys() {
    return new ArrayList<>(keys);
  }

  List<ReadRange> getRanges() {
    List<ReadRange> result = new ArrayList<>();
    rangesBySpace.forEach(
        (space, ranges) ->
            ranges.values().forEach(range -> result.add(new ReadRange(space, range))));
    return result;
  }

  private static @Nullable KeyRange findRange(NavigableMap<byte[], KeyRange> ranges, byte[] key) {
    Map.Entry<byte[], KeyRange> floor = ranges.floorEntry(key);
    return floor != null && floor.getValue().contains(key) ? floor.getValue() : null;
  }

  /** Returns the union of two ranges, where {@code second} starts inside {@code first}. */
  private static KeyRange extendRange(KeyRange first, KeyRange second) {
    return first.encloses(second) ? first : new KeyRange(first.from(), second.toExclusive());
  }
}
