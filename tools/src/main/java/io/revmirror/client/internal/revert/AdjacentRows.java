package io.revmirror.client.internal.revert;

import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The keys of the existing rows at and nearest to the keys that selected changes delete. A deletion
 * of a key range cannot have extended past a row that still exists. It keeps at most two keys
 * between two deleted ones; an omitted row only widens a result.
 */
final class AdjacentRows {
  private final NavigableSet<byte[]> deletedKeys = new TreeSet<>(Keys.ORDER);
  private final NavigableSet<byte[]> existingKeys = new TreeSet<>(Keys.ORDER);

  /** Call it before {@link #addRow}. */
  void addDeletedKey(byte[] key) {
    deletedKeys.add(key);
  }

  boolean hasDeletedKeys() {
    return !deletedKeys.isEmpty();
  }

  void addRow(byte[] key) {
    byte[] lowerKey = deletedKeys.floor(key);
    if (lowerKey != null && Keys.ORDER.compare(lowerKey, key) == 0) {
      existingKeys.add(lowerKey);
      return;
    }
    byte[] upperKey = deletedKeys.higher(key);
    NavigableSet<byte[]> interval =
        lowerKey == null ? existingKeys : existingKeys.tailSet(lowerKey, false);
    interval = upperKey == null ? interval : interval.headSet(upperKey, false);
    if (interval.add(key) && interval.size() > 2) {
      interval.remove(interval.higher(interval.first()));
    }
  }

  void removeRow(byte[] key) {
    existingKeys.remove(key);
  }

  /** Returns the range from the known row before {@code key} to the one after it, inclusive. */
  KeyRange findEnclosingRange(byte[] key) {
    byte @Nullable [] lowerKey = existingKeys.lower(key);
    byte @Nullable [] upperKey = existingKeys.higher(key);
    return new KeyRange(
        lowerKey == null ? new byte[0] : lowerKey,
        upperKey == null ? null : Keys.getSuccessor(upperKey));
  }

  /**
   * Returns the view of {@code rows} that a deletion of {@code key} may have covered: no known
   * existing row separates them from it, and they share its table or a prefix without such a row.
   */
  <T> NavigableMap<byte[], T> selectAdjacent(NavigableMap<byte[], T> rows, byte[] key) {
    byte @Nullable [] lowerKey = existingKeys.lower(key);
    byte @Nullable [] upperKey = existingKeys.higher(key);
    int prefixLength =
        Math.min(
            getTablePrefixLength(key),
            Math.max(
                getExcludingPrefixLength(key, lowerKey), getExcludingPrefixLength(key, upperKey)));
    return new KeyRange(lowerKey == null ? new byte[0] : Keys.getSuccessor(lowerKey), upperKey)
        .intersectWith(KeyRange.ofPrefix(Arrays.copyOf(key, prefixLength)))
        .selectEntries(rows);
  }

  /** Returns the length up to and including the first slash that is not leading, or 0. */
  private static int getTablePrefixLength(byte[] key) {
    for (int index = 1; index < key.length; index++) {
      if (key[index] == '/') {
        return index + 1;
      }
    }
    return 0;
  }

  /** Returns the length from which no prefix of {@code key} is one of {@code otherKey}. */
  private static int getExcludingPrefixLength(byte[] key, byte @Nullable [] otherKey) {
    return otherKey == null ? 0 : Arrays.mismatch(key, otherKey) + 1;
  }
}
