package io.revmirror.etcd.kv;

import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** The keys that a part of a transaction may write. */
final class WriteSet {
  private final NavigableSet<byte[]> putKeys = new TreeSet<>(Keys.ORDER);

  /** By start key. No range encloses another, so a later start also has a later end. */
  private final NavigableMap<byte[], KeyRange> deletedRanges = new TreeMap<>(Keys.ORDER);

  void addPut(byte[] key) {
    putKeys.add(key);
  }

  void addDelete(KeyRange range) {
    Map.Entry<byte[], KeyRange> previous = deletedRanges.floorEntry(range.from());
    if (range.isEmpty() || (previous != null && previous.getValue().encloses(range))) {
      return;
    }
    Iterator<KeyRange> following = deletedRanges.tailMap(range.from(), true).values().iterator();
    while (following.hasNext() && range.encloses(following.next())) {
      following.remove();
    }
    deletedRanges.put(range.from(), range);
  }

  WriteSet addWrites(WriteSet other) {
    putKeys.addAll(other.putKeys);
    other.deletedRanges.values().forEach(this::addDelete);
    return this;
  }

  /** Returns whether either set puts a key that the other puts or deletes. */
  boolean conflictsWith(WriteSet other) {
    return other.putKeys.stream().anyMatch(key -> putKeys.contains(key) || deletesKey(key))
        || other.deletedRanges.values().stream().anyMatch(this::putsKeyIn);
  }

  private boolean deletesKey(byte[] key) {
    Map.Entry<byte[], KeyRange> candidate = deletedRanges.floorEntry(key);
    return candidate != null && candidate.getValue().contains(key);
  }

  private boolean putsKeyIn(KeyRange range) {
    byte[] key = putKeys.ceiling(range.from());
    return key != null && range.contains(key);
  }
}
