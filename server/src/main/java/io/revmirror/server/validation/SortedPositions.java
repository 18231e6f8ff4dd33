package io.revmirror.server.validation;

import io.revmirror.engine.model.KeyRange;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/** The order of a list of changes by position. Immutable. */
final class SortedPositions {
  private record Element(byte[] position, int changeIndex) {}

  private static final Comparator<Element> ORDER =
      (first, second) -> Arrays.compareUnsigned(first.position(), second.position());

  private final Element[] elements;

  /** Sorts {@code changes}, whose positions must be distinct. */
  <T> SortedPositions(List<T> changes, Function<T, byte[]> positionGetter) {
    elements = new Element[changes.size()];
    Arrays.setAll(elements, index -> new Element(positionGetter.apply(changes.get(index)), index));
    Arrays.sort(elements, ORDER);
  }

  int getSize() {
    return elements.length;
  }

  int getChangeIndex(int rank) {
    return elements[rank].changeIndex();
  }

  int findStartRank(KeyRange range) {
    return countBelow(range.from());
  }

  /** Returns the rank after the last position in {@code range}, and at least the start rank. */
  int findEndRank(KeyRange range) {
    byte[] end = range.isEmpty() ? range.from() : range.toExclusive();
    return end == null ? elements.length : countBelow(end);
  }

  private int countBelow(byte[] position) {
    int rank = Arrays.binarySearch(elements, new Element(position, 0), ORDER);
    return rank >= 0 ? rank : ~rank;
  }
}
