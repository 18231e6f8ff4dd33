package io.revmirror.bench.hot;

/** A kind of contention. Each but {@link #GUARDED} counts an entry and then changes it. */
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
  /** Writes under a count guard, at the rate of the fleet. */
  GUARDED(0);

  /** The offered read-modify-write rate, as a multiple of 1 / (uncontended latency). */
  final double loadFactor;

  HotCase(double loadFactor) {
    this.loadFactor = loadFactor;
  }
}
