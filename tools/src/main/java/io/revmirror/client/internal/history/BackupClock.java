package io.revmirror.client.internal.history;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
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
  private final LongPredicate memberClockVerifier;
  private final BooleanSupplier localClockVerifier;
  private final long startNanos;
  private boolean isLocalClockVerified;
  private long surveyedOffsetMillis;
  private long surveyExpiryMillis;
  private long agreementExpiryMillis;

  /** The wall clock less {@link #getElapsedMillis}, at the start or at the last agreement. */
  private volatile long offsetMillis;

  /**
   * The verifiers are as {@link ClockSurvey#verifyClocks} and {@link ClockSurvey#verifyLocalClock}.
   */
  public BackupClock(
      LongSupplier wallClockMillis,
      LongSupplier monotonicNanos,
      LongPredicate memberClockVerifier,
      BooleanSupplier localClockVerifier) {
    this.localClockVerifier = localClockVerifier;
    this.memberClockVerifier = memberClockVerifier;
    this.wallClockMillis = wallClockMillis;
    this.monotonicNanos = monotonicNanos;
    startNanos = monotonicNanos.getAsLong();
    offsetMillis = wallClockMillis.getAsLong();
  }

  public long getElapsedMillis() {
    return NANOSECONDS.toMillis(monotonicNanos.getAsLong() - startNanos);
  }

  /**
   * Returns whether a leader's clock has recently agreed with the local one, since its last step.
   */
  synchronized boolean verifyLocalClock() {
    long currentOffsetMillis = wallClockMillis.getAsLong() - getElapsedMillis();
    if (getElapsedMillis() >= surveyExpiryMillis
        || Math.abs(currentOffsetMillis - surveyedOffsetMillis) > MAX_STEP_MILLIS) {
      isLocalClockVerified = localClockVerifier.getAsBoolean();
      surveyedOffsetMillis = currentOffsetMillis;
      surveyExpiryMillis =
          getElapsedMillis()
              + (isLocalClockVerified ? AGREEMENT_VALIDITY_MILLIS : DISAGREEMENT_VALIDITY_MILLIS);
    }
    if (isLocalClockVerified) {
      offsetMillis = currentOffsetMillis;
      agreementExpiryMillis = surveyExpiryMillis;
    }
    return isLocalClockVerified;
  }

  /** Returns whether {@link #toTimeMillis}, which ignores an unverified step, cannot be ahead. */
  synchronized boolean verifyNotAhead() {
    return verifyLocalClock() || getElapsedMillis() < agreementExpiryMillis;
  }

  long getTimeMillis() {
    return toTimeMillis(monotonicNanos.getAsLong());
  }

  /** Returns the wall-clock time of {@code nanos}, an earlier reading of the monotonic clock. */
  long toTimeMillis(long nanos) {
    long ageMillis = Math.ceilDiv(monotonicNanos.getAsLong() - nanos, 1_000_000);
    return Math.min(wallClockMillis.getAsLong(), offsetMillis + getElapsedMillis()) - ageMillis;
  }

  /**
   * Returns whether {@code commitTimeMillis} is right for the commit of {@code revision}, which
   * followed {@code earliestMillis}. The local clock cannot check a commit that may have arrived
   * late, so the members' clocks must have agreed before and after it.
   */
  boolean verifyCommitTime(
      long revision, long commitTimeMillis, long earliestMillis, boolean isPreviousVerified) {
    long nowMillis = wallClockMillis.getAsLong();
    if (Math.abs(commitTimeMillis - nowMillis) <= MAX_SKEW_MILLIS) {
      offsetMillis = nowMillis - getElapsedMillis();
      return nowMillis - earliestMillis <= MAX_SKEW_MILLIS || memberClockVerifier.test(revision);
    }
    return commitTimeMillis < nowMillis
        && commitTimeMillis >= earliestMillis - MAX_SKEW_MILLIS
        && isPreviousVerified
        && memberClockVerifier.test(revision);
  }
}
