package io.revmirror.server.retrylock;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Bounds what slow retry lock holders cost the others (journal/slow-lease-holders.md).
 *
 * <p>A retry is <em>slow</em> if its body and its client's median latency outlast the retry lock of
 * the median commit. One late retry does not count, or a stall would deny the retry locks that end
 * its backlog. A request is <em>delayed</em> if it waits for one holder longer than its own retry
 * lock would last. Both are relative, so neither a slow network nor a key whose writers are all
 * slow is limited.
 */
final class SlowHolderPolicy {
  /** Slow holders delay the requests of one range for at most a quarter of the time. */
  private static final int COOLDOWN_FACTOR = 3;

  /**
   * Slow clients get one retry lock at a time, and none for this long after one has delayed a
   * request.
   */
  private static final long SLOW_CLIENT_PAUSE_NANOS = SECONDS.toNanos(1);

  /**
   * For this long after a slow body has delayed a request, each client has one such retry lock at a
   * time.
   */
  private static final long HOLDER_LIMIT_DURATION_NANOS = SECONDS.toNanos(10);

  private static final int MIN_STANDING_QUEUE_LENGTH = 8;
  private static final int MEDIAN_STEP_DIVISOR = 32;

  private final Map<Long, Set<LockWaiter>> slowHoldersBySessionId = new HashMap<>();
  private long holderLimitEndNanos;
  private long medianHoldNanos = RetryEstimate.MIN_HOLD_NANOS;

  private long nextSlowClientNanos;

  /** Moves the estimate of the median one step toward a valid request. */
  void recordCommit(RetryEstimate estimate) {
    long stepNanos = medianHoldNanos / MEDIAN_STEP_DIVISOR;
    medianHoldNanos += Math.clamp(estimate.getHoldNanos() - medianHoldNanos, -stepNanos, stepNanos);
  }

  boolean isSlow(RetryEstimate estimate) {
    return estimate.bodyNanos() + estimate.latencyNanos() > medianHoldNanos;
  }

  /**
   * Returns false if the waiter must retry without a retry lock. That is cheap for a slow client,
   * but not for a slow body, which therefore waits for its retry lock. A waiter in a standing queue
   * adds little to the wait of those behind it.
   */
  boolean tryAdmitWaiter(LockWaiter waiter, long nowNanos) {
    RetryEstimate estimate = waiter.estimate;
    if (estimate.getRetryNanos() > RetryEstimate.MAX_HOLD_NANOS) {
      return false;
    }
    boolean isInStandingQueue =
        waiter.countPredecessors() >= MIN_STANDING_QUEUE_LENGTH
            && nowNanos - estimate.arrivalNanos() > estimate.getHoldNanos();
    if (!hasSlowClient(estimate) || isInStandingQueue) {
      return true;
    }
    if (nowNanos < nextSlowClientNanos) {
      return false;
    }
    nextSlowClientNanos = nowNanos + estimate.getRetryNanos();
    return true;
  }

  /**
   * Returns false if the waiter must retry without a retry lock. Cooldowns alone would let one
   * client block every busy key for a quarter of the time.
   */
  boolean tryAddHolder(LockWaiter waiter, long nowNanos) {
    if (!hasSlowBody(waiter.estimate)) {
      return true;
    }
    Set<LockWaiter> holders =
        slowHoldersBySessionId.computeIfAbsent(waiter.sessionId, _ -> new HashSet<>());
    return (holders.isEmpty() || nowNanos >= holderLimitEndNanos) && holders.add(waiter);
  }

  void removeHolder(LockWaiter holder) {
    Set<LockWaiter> holders = slowHoldersBySessionId.get(holder.sessionId);
    if (holders != null && holders.remove(holder) && holders.isEmpty()) {
      slowHoldersBySessionId.remove(holder.sessionId);
    }
  }

  /**
   * Charges a retry lock for the {@code contenders} of one range, and returns the range's cooldown.
   */
  long chargeHoldTime(
      RetryEstimate holder, long startNanos, long endNanos, List<RetryEstimate> contenders) {

    long maxExcessNanos = 0;
    for (RetryEstimate contender : contenders) {
      if (endNanos - Math.max(startNanos, contender.arrivalNanos()) > contender.getHoldNanos()) {

        maxExcessNanos = Math.max(maxExcessNanos, endNanos - startNanos - contender.getHoldNanos());
      }
    }
    if (hasSlowBody(holder) && maxExcessNanos > 0) {
      holderLimitEndNanos = endNanos + HOLDER_LIMIT_DURATION_NANOS;
    }
    if (hasSlowClient(holder) && maxExcessNanos > 0) {
      nextSlowClientNanos = endNanos + SLOW_CLIENT_PAUSE_NANOS;
    }
    return COOLDOWN_FACTOR * maxExcessNanos;
  }

  boolean hasSlowBody(RetryEstimate estimate) {
    return estimate.bodyNanos() > medianHoldNanos;
  }

  private boolean hasSlowClient(RetryEstimate estimate) {
    return estimate.latencyNanos() > Math.max(medianHoldNanos, estimate.bodyNanos());
  }
}
