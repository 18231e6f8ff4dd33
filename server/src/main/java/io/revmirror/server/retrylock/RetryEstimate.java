package io.revmirror.server.retrylock;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.commit.Conflict;
import io.revmirror.protocol.commit.RetryTiming;

/**
 * How long the retry of a request would take. Times are relative to the start of the term.
 *
 * @param arrivalNanos when the request began to wait
 * @param latencyNanos its client's recent median commit latency
 * @param lastRetryNanos the time from its previous retry lock until this request, or 0
 * @param deadlineNanos after this time the client would not retry
 */
record RetryEstimate(
    long arrivalNanos,
    long bodyNanos,
    long latencyNanos,
    long lastRetryNanos,
    long deadlineNanos,
    boolean acceptsPendingRevision) {
  /** Covers the scheduling jitter of a healthy client. */
  static final long MIN_HOLD_NANOS = MILLISECONDS.toNanos(10);

  /** A deferred write must be answered well before the client's reply timeout of 4 s. */
  static final long MAX_HOLD_NANOS = SECONDS.toNanos(2);

  static RetryEstimate fromRequest(CommitRequest request, long nowNanos) {
    RetryTiming timing = request.timing();
    long bodyNanos = MICROSECONDS.toNanos(timing.bodyMicros());
    long lastRetryNanos =
        request.grantToken() > Conflict.NO_GRANT ? Math.max(0, nowNanos - request.grantToken()) : 0;
    return new RetryEstimate(
        nowNanos,
        bodyNanos,
        MICROSECONDS.toNanos(timing.latencyMicros()),
        lastRetryNanos,
        nowNanos + MILLISECONDS.toNanos(timing.retryWindowMillis()),
        timing.acceptsPendingRevision());
  }

  /**
   * Returns the estimate of a write without a transaction body. One without a caller tolerates any
   * lock, so it starts no cooldown.
   */
  static RetryEstimate ofBlindWrite(long nowNanos, boolean hasCaller) {
    return new RetryEstimate(nowNanos, 0, hasCaller ? 0 : MAX_HOLD_NANOS, 0, nowNanos, false);
  }

  long getRetryNanos() {
    return Math.max(bodyNanos + latencyNanos, lastRetryNanos);
  }

  long getHoldNanos() {
    return Math.clamp(2 * getRetryNanos(), MIN_HOLD_NANOS, MAX_HOLD_NANOS);
  }
}
