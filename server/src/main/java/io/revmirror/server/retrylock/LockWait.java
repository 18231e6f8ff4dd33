package io.revmirror.server.retrylock;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.protocol.runtime.Cancellable;

/**
 * How long a write that is no commit request yields to retry locks. Its deadlines are absolute
 * readings of the monotonic clock, so no sequence of locks can extend them.
 */
public final class LockWait {
  /** The longest that an expiry yields to escalated retries, which would otherwise starve. */
  public static final long MAX_ESCALATED_EXPIRY_WAIT_NANOS = SECONDS.toNanos(1);

  /** With the 250 ms by which the majority's clock can lag, this keeps an expiry within 0.5 s. */
  private static final long MAX_EXPIRY_WAIT_NANOS = MILLISECONDS.toNanos(200);

  final long deadlineNanos;
  final long escalatedDeadlineNanos;

  /** A caller is not kept waiting for a lock that may outlast it, and slow holders yield to it. */
  final boolean hasCaller;

  boolean hasWaited;
  Cancellable timer = () -> {};

  private LockWait(long deadlineNanos, long escalatedDeadlineNanos, boolean hasCaller) {
    this.deadlineNanos = deadlineNanos;
    this.escalatedDeadlineNanos = escalatedDeadlineNanos;
    this.hasCaller = hasCaller;
  }

  /** Returns the wait of a write that must be decided at {@code deadlineNanos} for its caller. */
  public static LockWait forCaller(long deadlineNanos) {
    return new LockWait(deadlineNanos, deadlineNanos, /* hasCaller= */ true);
  }

  /** Returns the wait of a background step that starts at {@code startNanos}, and is not urgent. */
  public static LockWait forStep(long startNanos) {
    long deadlineNanos = startNanos + RetryEstimate.MAX_HOLD_NANOS;
    return new LockWait(deadlineNanos, deadlineNanos, /* hasCaller= */ false);
  }

  /** Returns the wait of a deletion that could have been found due from {@code startNanos} on. */
  public static LockWait forExpiry(long startNanos) {
    return new LockWait(
        startNanos + MAX_EXPIRY_WAIT_NANOS,
        startNanos + MAX_ESCALATED_EXPIRY_WAIT_NANOS,
        /* hasCaller= */ false);
  }

  /** Returns a wait that yields to escalated retries no longer than to others. */
  public LockWait withoutEscalation() {
    return new LockWait(deadlineNanos, deadlineNanos, hasCaller);
  }

  /** Call it once the write has been decided. */
  public void cancelTimer() {
    timer.cancel();
  }
}
