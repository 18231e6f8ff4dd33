package io.revmirror.server.validation;

import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.protocol.commit.ReadRange;
import io.revmirror.server.state.RangeSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Reads, sorted for lookup by position. */
public record SortedReads(Map<Integer, RangeSet> rangesBySpace) {
  public static SortedReads of(List<ReadRange> readRanges, List<byte[]> readKeys) {
    if (readRanges.size() == 1 && readKeys.isEmpty()) {
      ReadRange read = readRanges.getFirst();
      return new SortedReads(Map.of(read.space(), new RangeSet(List.of(read.range()))));
    }
    Map<Integer, List<KeyRange>> unsorted = new TreeMap<>();
    for (ReadRange read : readRanges) {
      unsorted.computeIfAbsent(read.space(), _ -> new ArrayList<>()).add(read.range());
    }
    for (byte[] key : readKeys) {
      unsorted.computeIfAbsent(Keys.ROW_SPACE, _ -> new ArrayList<>()).add(KeyRange.ofKey(key));
    }
    Map<Integer, RangeSet> sorted = new TreeMap<>();
    unsorted.forEach((space, ranges) -> sorted.put(space, new RangeSet(ranges)));
    return new SortedReads(sorted);
  }

  public boolean containsPosition(int space, byte[] position) {
    RangeSet ranges = rangesBySpace.get(space);
    return ranges != null && ranges.contains(position, 0, position.length);
  }
}
