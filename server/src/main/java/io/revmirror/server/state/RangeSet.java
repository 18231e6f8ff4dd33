package io.revmirror.server.state;

import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A union of key ranges with logarithmic lookup. */
public final class RangeSet {
  private static final Comparator<KeyRange> BY_START =
      Comparator.comparing(KeyRange::from, Keys.ORDER);

  private final List<KeyRange> ranges;

  public RangeSet(List<KeyRange> unsortedRanges) {
    ranges =
        unsortedRanges.size() == 1 && !unsortedRanges.getFirst().isEmpty()
            ? List.of(unsortedRanges.getFirst())
            : mergeRanges(unsortedRanges);
  }

  private static List<KeyRange> mergeRanges(List<KeyRange> unsortedRanges) {
    List<KeyRange> sorted = new ArrayList<>(unsortedRanges);
    sorted.sort(BY_START);
    List<KeyRange> ranges = new ArrayList<>(sorted.size());
    for (KeyRange range : sorted) {
      if (range.isEmpty()) {
        continue;
      }
      if (ranges.isEmpty() || !ranges.getLast().contains(range.from())) {
        ranges.add(range);
      } else if (!ranges.getLast().encloses(range)) {
        ranges.add(new KeyRange(ranges.removeLast().from(), range.toExclusive()));
      }
    }
    return List.copyOf(ranges);
  }

  /** Returns disjoint, non-empty ranges in ascending order. */
  public List<KeyRange> getRanges() {
    return ranges;
  }

  /** Returns the lowest key of the set that is in {@code range}, or null. */
  public byte @Nullable [] findFirstKey(KeyRange range) {
    if (contains(range.from(), 0, range.from().length)) {
      return range.isEmpty() ? null : range.from();
    }
    // No range starts at range.from(), so the search gives the insertion point.
    int nextIndex = -Collections.binarySearch(ranges, range, BY_START) - 1;
    return nextIndex < ranges.size() && range.contains(ranges.get(nextIndex).from())
        ? ranges.get(nextIndex).from()
        : null;
  }

  /** Returns whether the set holds the key at [start, end) of {@code buffer}. */
  public boolean contains(byte[] buffer, int start, int end) {
    int low = 0;
    int high = ranges.size() - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      byte[] from = ranges.get(middle).from();
      byte[] to = ranges.get(middle).toExclusive();
      if (Arrays.compareUnsigned(buffer, start, end, from, 0, from.length) < 0) {
        high = middle - 1;
      } else if (to != null && Arrays.compareUnsigned(buffer, start, end, to, 0, to.length) >= 0) {
        low = middle + 1;
      } else {
        return true;
      }
    }
    return false;
  }
}
