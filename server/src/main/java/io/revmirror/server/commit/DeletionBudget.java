package io.revmirror.server.commit;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.LongSupplier;

/**
 * Limits the bytes that expiry deletes while change feeds read previous rows. A deletion costs the
 * leader and the mirrors only its key, but such a feed must transfer the whole row before the row
 * history drops it. A token bucket that holds one second. Confined to the core loop.
 */
final class DeletionBudget {
  static final long BYTES_PER_SECOND = 32 << 20;

  /** The tombstone and the headers in the row history. */
  static final int ROW_OVERHEAD_BYTES = 128;

  private static final long SECOND_NANOS = SECONDS.toNanos(1);

  private final LongSupplier nanoClock;

  /** When the bucket is full again. */
  private long refillNanos;

  private boolean isEnabled;

  DeletionBudget(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    refillNanos = nanoClock.getAsLong();
  }

  boolean isEnabled() {
    return isEnabled;
  }

  void setEnabled(boolean value) {
    isEnabled = value;
  }

  /** {@code dataBytes} is the total length of the keys and values of the deleted rows. */
  void chargeRows(int rowCount, long dataBytes) {
    if (isEnabled) {
      long nowNanos = nanoClock.getAsLong();
      long byteCount = dataBytes + (long) ROW_OVERHEAD_BYTES * rowCount;
      refillNanos =
          nowNanos
              + Math.max(0, refillNanos - nowNanos)
              + (long) ((double) byteCount / BYTES_PER_SECOND * SECOND_NANOS);
    }
  }

  boolean isExhausted() {
    return isEnabled && refillNanos - nanoClock.getAsLong() > SECOND_NANOS;
  }
}
