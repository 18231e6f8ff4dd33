package io.revmirror.client.internal.history;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * The clocks of a backup's host. Any wall clock may step, so the local one only checks the leaders'
 * commit times, and a forward step of it counts only once a commit time or a leader's clock agrees.
 * Thread-safe.
 */
public final class BackupClock {
  /** The largest difference at which two hosts' wall clocks agree. */
  static final long MAX_SKEW_MILLIS = 2000;

  private static final long MAX_STEP_MILLIS = 100;
  private static final long AGREEMENT_VALIDITY_MILLIS = 600_000;
  private static final long DISAGREEMENT_VALIDITY_MILLIS = 30_000;

  private final LongSupplier wallClockMillis;
  private final LongSupplier monotonicNanos;
  private final BooleanSupplier localClockVerifier;
  private final long startNanos;
  private boolean isLocalClockVerified;
  private long checkedOffsetMillis;
  private long checkExpiryMillis;
  private long agreementExpiryMillis;

  /** The wall clock less {@link #getElapsedMillis}, at the start or at the last agreement. */
  private volatile long offsetMillis;

  /** {@code localClockVerifier} is as {@link BackupAdmin#verifyLocalClock}. */
  public BackupClock(
      LongSupplier wallClockMillis,
      LongSupplier monotonicNanos,
      BooleanSupplier localClockVerifier) {
    this.localClockVerifier = localClockVerifier;
    this.wallClockMillis = wallClockMillis;
    this.monotonicNanos = monotonicNanos;
    startNanos = monotonicNanos.getAsLong();
    offsetMillis = wallClockMillis.getAsLong();
  }

  public long getElapsedMillis() {
    return toElapsedMillis(monotonicNanos.getAsLong());
  }

  long toElapsedMillis(long nanos) {
    return NANOSECONDS.toMillis(nanos - startNanos);
  }

  /**
   * Returns whether a leader's clock has recently agreed with the local one, since its last step.
   */
  synchronized boolean verifyLocalClock() {
    long currentOffsetMillis = wallClockMillis.getAsLong() - getElapsedMillis();
    if (getElapsedMillis() >= checkExpiryMillis
        || Math.abs(currentOffsetMillis - checkedOffsetMillis) > MAX_STEP_MILLIS) {
      isLocalClockVerified = localClockVerifier.getAsBoolean();
      checkedOffsetMillis = currentOffsetMillis;
      checkExpiryMillis =
          getElapsedMillis()
              + (isLocalClockVerified ? AGREEMENT_VALIDITY_MILLIS : DISAGREEMENT_VALIDITY_MILLIS);
    }
    if (isLocalClockVerified) {
      offsetMillis = currentOffsetMillis;
      agreementExpiryMillis = checkExpiryMillis;
    }
    return isLocalClockVerified;
  }

  /** Returns whether {@link #getTimeMillis}, which ignores an unverified step, cannot be ahead. */
  synchronized boolean verifyNotAhead() {
    return verifyLocalClock() || getElapsedMillis() < agreementExpiryMillis;
  }

  long getTimeMillis() {
    return Math.min(wallClockMillis.getAsLong(), offsetMillis + getElapsedMillis());
  }

  /** Returns whether the local clock agrees with the time of a commit that has just been made. */
  boolean verifyCommitTime(long commitTimeMillis) {
    long nowMillis = wallClockMillis.getAsLong();
    if (Math.abs(commitTimeMillis - nowMillis) > MAX_SKEW_MILLIS) {
      return false;
    }
    offsetMillis = nowMillis - getElapsedMillis();
    return true;
  }
}
