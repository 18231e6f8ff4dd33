package io.revmirror.client.internal.transaction;

import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * A growing multiset of positions that counts a range in polylogarithmic time, which a {@code
 * TreeSet} does in linear time. It consists of sorted runs whose lengths are distinct powers of
 * two.
 */
final class PositionCounter {
  private final List<List<byte[]>> runs = new ArrayList<>();

  void addPosition(byte[] position) {
    List<byte[]> run = new ArrayList<>(List.of(position));
    while (!runs.isEmpty() && runs.getLast().size() == run.size()) {
      run.addAll(runs.removeLast());
    }
    run.sort(Keys.ORDER);
    runs.add(run);
  }

  long countPositions(KeyRange range) {
    byte[] end = range.toExclusive();
    long count = 0;
    for (List<byte[]> run : runs) {
      count +=
          Math.max(
              0, (end == null ? run.size() : countBelow(run, end)) - countBelow(run, range.from()));
    }
    return count;
  }

  /** The comparator never reports equality, so the search ends before the first duplicate. */
  private static int countBelow(List<byte[]> run, byte[] bound) {
    return -1
        - Collections.binarySearch(
            run, bound, (position, key) -> Keys.ORDER.compare(position, key) | 1);
  }
}
