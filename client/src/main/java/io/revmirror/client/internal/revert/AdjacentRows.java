package io.revmirror.client.internal.revert;

import io.revmirror.engine.model.Keys;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The keys of the existing rows nearest to the keys that selected changes delete. A deletion of a
 * key range cannot have extended past a row that still exists. It keeps at most two keys between
 * two deleted ones; an omitted row only widens a result.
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

  /** Returns the view of {@code rows} that no known existing row separates from {@code key}. */
  <T> NavigableMap<byte[], T> selectAdjacent(NavigableMap<byte[], T> rows, byte[] key) {
    byte @Nullable [] lowerKey = existingKeys.lower(key);
    byte @Nullable [] upperKey = existingKeys.higher(key);
    NavigableMap<byte[], T> tail = lowerKey == null ? rows : rows.tailMap(lowerKey, false);
    return upperKey == null ? tail : tail.headMap(upperKey, false);
  }
}
