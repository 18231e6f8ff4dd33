package io.revmirror.server.retrylock;

import io.revmirror.protocol.runtime.Cancellable;
import io.revmirror.protocol.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The current retry locks of a {@link RetryLockManager}, with their expiry timers. A token is the
 * time at which it was issued, so that even a late retry tells how long it took.
 */
final class GrantTable {
  private final Map<Long, LockRequest> holdersByToken = new HashMap<>();
  private final Map<Long, Cancellable> expiriesByToken = new HashMap<>();
  private final EventLoop coreLoop;
  private final LongConsumer onExpired;
  private long lastToken;

  /** Creates a table that passes the token of each expired retry lock to {@code onExpired}. */
  GrantTable(EventLoop coreLoop, LongConsumer onExpired) {
    this.coreLoop = coreLoop;
    this.onExpired = onExpired;
  }

  int getSize() {
    return holdersByToken.size();
  }

  /**
   * Adds a retry lock for {@code holder} and returns its token. It does not expire before {@link
   * #startExpiry}.
   */
  long addGrant(LockRequest holder, long elapsedNanos) {
    long token = Math.max(lastToken + 1, elapsedNanos);
    lastToken = token;
    expiriesByToken.put(token, () -> {});
    holdersByToken.put(token, holder);
    return token;
  }

  /** Starts the timer of a retry lock, unless its retry has already arrived. */
  void startExpiry(long token, RetryEstimate estimate, long elapsedNanos) {
    long usableNanos = estimate.deadlineNanos() - elapsedNanos + estimate.getRetryNanos();
    long holdNanos = Math.clamp(usableNanos, RetryEstimate.MIN_HOLD_NANOS, estimate.getHoldNanos());
    expiriesByToken.computeIfPresent(
        token, (_, _) -> coreLoop.schedule(holdNanos, () -> onExpired.accept(token)));
  }

  /** Makes the retry lock last until it is removed. Returns false if it has no expiry timer. */
  boolean cancelExpiry(long token) {
    Cancellable expiry = expiriesByToken.remove(token);
    if (expiry != null) {
      expiry.cancel();
    }
    return expiry != null;
  }

  /** Removes the retry lock and returns its holder, or null if {@code token} is not current. */
  @Nullable LockRequest removeGrant(long token) {
    cancelExpiry(token);
    return holdersByToken.remove(token);
  }

  void clear() {
    expiriesByToken.values().forEach(Cancellable::cancel);
    expiriesByToken.clear();
    holdersByToken.clear();
  }
}
