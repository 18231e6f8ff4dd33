package io.revmirror.bench.hot;

/** A kind of contention. Each but {@link #GUARDED} reads an entry and then changes it. */
public enum HotCase {
  LIGHT(0.3),
  SATURATED(1),
  OVERLOAD(10),
  /** The hot entry changes every second. */
  MOVING(2),
  /** Eight entries, each saturated. */
  SEVERAL(8),
  /** Each attempt of the first mirror takes 20 ms longer. */
  DISTANT(2),
  /** A direct writer also changes the entry, without reading it, at the rate of the fleet. */
  BLIND_WRITERS(2),
  /** The first mirror never sends its retries, like a client that dies after a conflict. */
  ABANDONED(2),
  /** 20 transactions a second, and in the first mirror one of 300 ms about every 2 s. */
  SLOW_BODY(0),
  /** Writes under a count guard, at the rate of the fleet. */
  GUARDED(0);

  private static final int SLOW_BODY_RATE = 20;

  /** The offered read-modify-write rate, as a multiple of 1 / (uncontended latency). */
  private final double loadFactor;

  HotCase(double loadFactor) {
    this.loadFactor = loadFactor;
  }

  int getReadModifyWriteRate(double saturationRate) {
    return this == SLOW_BODY ? SLOW_BODY_RATE : (int) Math.ceil(loadFactor * saturationRate);
  }

  int getEntryCount() {
    return this == SEVERAL ? (int) loadFactor : 1;
  }
}
