package io.revmirror.server.trace;

import java.util.OptionalLong;

/** The times of the most recent events of one kind, each with a key. Not thread-safe. */
public final class TimestampRing {
  private final long[] keys;
  private final long[] timesNanos;
  private long eventCount;

  public TimestampRing(int capacity) {
    keys = new long[capacity];
    timesNanos = new long[capacity];
  }

  public void addEvent(long key, long timeNanos) {
    int slot = getSlot(eventCount++);
    keys[slot] = key;
    timesNanos[slot] = timeNanos;
  }

  /** Returns the key of the last event, or 0 before the first. */
  public long getLastKey() {
    return keys[getSlot(eventCount - 1)];
  }

  /** Returns the time of the last retained event with {@code key}. */
  public OptionalLong findTime(long key) {
    for (long index = eventCount - 1; index >= getFirstIndex(); index--) {
      if (keys[getSlot(index)] == key) {
        return OptionalLong.of(timesNanos[getSlot(index)]);
      }
    }
    return OptionalLong.empty();
  }

  /** For rising keys, returns when they reached {@code key}, unless that was too long ago. */
  public OptionalLong findTimeOfReaching(long key) {
    long index = eventCount;
    while (index > getFirstIndex() && keys[getSlot(index - 1)] >= key) {
      index--;
    }
    boolean mayBeOverwritten = index > 0 && index == getFirstIndex();
    return index == eventCount || mayBeOverwritten
        ? OptionalLong.empty()
        : OptionalLong.of(timesNanos[getSlot(index)]);
  }

  private long getFirstIndex() {
    return Math.max(0, eventCount - keys.length);
  }

  private int getSlot(long index) {
    return Math.floorMod(index, keys.length);
  }
}
