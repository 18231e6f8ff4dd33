package io.revmirror.client.internal.cluster;

/** Limits the mean rate of an action, and allows a burst. It starts full. Not thread-safe. */
final class TokenBucket {
  private final int capacity;
  private final long refillIntervalNanos;

  /** When the bucket is full again. */
  private long fullNanos;

  TokenBucket(int capacity, long refillIntervalNanos, long nowNanos) {
    this.capacity = capacity;
    this.refillIntervalNanos = refillIntervalNanos;
    fullNanos = nowNanos;
  }

  /** Takes one token, unless fewer than {@code reservedCount} would remain. */
  boolean tryTakeToken(int reservedCount, long nowNanos) {
    long deficitNanos = Math.max(0, fullNanos - nowNanos) + refillIntervalNanos;
    if (deficitNanos > (capacity - reservedCount) * refillIntervalNanos) {
      return false;
    }
    fullNanos = nowNanos + deficitNanos;
    return true;
  }
}
