package io.revmirror.server.retrylock;

import io.revmirror.protocol.runtime.Cancellable;
import io.revmirror.protocol.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The current retry locks of a {@link RetryLockManager}, which share one expiry timer. A token is
 * the time at which it was issued, so that even a late retry tells how long it took.
 */
final class GrantTable {
  private static final class Grant {
    final LockRequest holder;
    boolean canExpire = true;

    Grant(LockRequest holder) {
      this.holder = holder;
    }
  }

  private record Expiry(long token, long dueNanos) {}

  private final Map<Long, Grant> grantsByToken = new HashMap<>();

  /** Also holds canceled expiries, which are dropped when they reach its head. */
  private final PriorityQueue<Expiry> expiries =
      new PriorityQueue<>(
          (first, second) ->
              first.dueNanos() != second.dueNanos()
                  ? Long.compare(first.dueNanos(), second.dueNanos())
                  : Long.compare(first.token(), second.token()));

  private final EventLoop coreLoop;
  private final LongSupplier elapsedClock;
  private final LongConsumer onExpired;
  private Cancellable timer = () -> {};
  private long timerNanos = Long.MAX_VALUE;
  private long lastToken;

  /** Creates a table that passes the token of each expired retry lock to {@code onExpired}. */
  GrantTable(EventLoop coreLoop, LongSupplier elapsedClock, LongConsumer onExpired) {
    this.coreLoop = coreLoop;
    this.elapsedClock = elapsedClock;
    this.onExpired = onExpired;
  }

  int getSize() {
    return grantsByToken.size();
  }

  /**
   * Adds a retry lock for {@code holder} and returns its token. It does not expire before {@link
   * #startExpiry}.
   */
  long addGrant(LockRequest holder, long elapsedNanos) {
    long token = issueToken(elapsedNanos);
    grantsByToken.put(token, new Grant(holder));
    return token;
  }

  /** Returns a new token. Unless it is that of a grant, it acts like one that has expired. */
  long issueToken(long elapsedNanos) {
    lastToken = Math.max(lastToken + 1, elapsedNanos);
    return lastToken;
  }

  /** Starts the timer of a retry lock, unless its retry has already arrived. */
  void startExpiry(long token, RetryEstimate estimate, long elapsedNanos) {
    long usableNanos = estimate.deadlineNanos() - elapsedNanos + estimate.getRetryNanos();
    long holdNanos = Math.clamp(usableNanos, RetryEstimate.MIN_HOLD_NANOS, estimate.getHoldNanos());
    if (canExpire(token)) {
      expiries.add(new Expiry(token, elapsedNanos + holdNanos));
      scheduleTimer(elapsedNanos + holdNanos, elapsedNanos);
    }
  }

  /** Makes the retry lock last until it is removed. Returns false if it could not expire anyway. */
  boolean cancelExpiry(long token) {
    Grant grant = grantsByToken.get(token);
    if (grant == null || !grant.canExpire) {
      return false;
    }
    grant.canExpire = false;
    return true;
  }

  /** Removes the retry lock and returns its holder, or null if {@code token} is not current. */
  @Nullable LockRequest removeGrant(long token) {
    Grant grant = grantsByToken.remove(token);
    return grant == null ? null : grant.holder;
  }

  void clear() {
    timer.cancel();
    expiries.clear();
    grantsByToken.clear();
  }

  private boolean canExpire(long token) {
    Grant grant = grantsByToken.get(token);
    return grant != null && grant.canExpire;
  }

  /** Makes the timer run at {@code dueNanos} or earlier. */
  private void scheduleTimer(long dueNanos, long elapsedNanos) {
    if (dueNanos < timerNanos) {
      timer.cancel();
      timerNanos = dueNanos;
      timer = coreLoop.schedule(dueNanos - elapsedNanos, this::expireDueGrants);
    }
  }

  private void expireDueGrants() {
    timerNanos = Long.MAX_VALUE;
    long elapsedNanos = elapsedClock.getAsLong();
    for (Expiry next = expiries.peek(); next != null; next = expiries.peek()) {
      boolean isCurrent = canExpire(next.token());
      if (isCurrent && next.dueNanos() > elapsedNanos) {
        scheduleTimer(next.dueNanos(), elapsedNanos);
        return;
      }
      expiries.remove();
      if (isCurrent) {
        onExpired.accept(next.token());
      }
    }
  }
}
