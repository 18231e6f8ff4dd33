package io.revmirror.server.validation;

import io.revmirror.engine.model.KeyRange;
import java.util.NavigableMap;

/** Range views of maps whose keys are in {@code Keys.ORDER}. */
final class SortedMaps {
  private SortedMaps() {}

  static <V> NavigableMap<byte[], V> selectRange(NavigableMap<byte[], V> map, KeyRange range) {
    byte[] end = range.isEmpty() ? range.from() : range.toExclusive();
    return end == null
        ? map.tailMap(range.from(), true)
        : map.subMap(range.from(), true, end, false);
  }
}
