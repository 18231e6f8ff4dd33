package io.revmirror.server.lease;

import io.revmirror.protocol.runtime.Cancellable;
import io.revmirror.protocol.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The current leases of a {@link LeaseManager}, with their expiry timers. A token is the time at
 * which it was issued, so that even a late retry tells how long it took.
 */
final class LeaseTable {
  private final Map<Long, LockRequest> holdersByToken = new HashMap<>();
  private final Map<Long, Cancellable> expiriesByToken = new HashMap<>();
  private final EventLoop coreLoop;
  private final LongConsumer onExpired;
  private long lastToken;

  /** Creates a table that passes the token of each expired lease to {@code onExpired}. */
  LeaseTable(EventLoop coreLoop, LongConsumer onExpired) {
    this.coreLoop = coreLoop;
    this.onExpired = onExpired;
  }

  int getSize() {
    return holdersByToken.size();
  }

  /**
   * Adds a lease for {@code holder} and returns its token. It does not expire before {@link
   * #startExpiry}.
   */
  long addLease(LockRequest holder, long elapsedNanos) {
    long token = Math.max(lastToken + 1, elapsedNanos);
    lastToken = token;
    expiriesByToken.put(token, () -> {});
    holdersByToken.put(token, holder);
    return token;
  }

  /** Starts the timer of a lease, unless its retry has already arrived. */
  void startExpiry(long token, RetryEstimate estimate, long elapsedNanos) {
    long usableNanos = estimate.deadlineNanos() - elapsedNanos + estimate.getRetryNanos();
    long leaseNanos =
        Math.clamp(usableNanos, RetryEstimate.MIN_LEASE_NANOS, estimate.getLeaseNanos());
    expiriesByToken.computeIfPresent(
        token, (_, _) -> coreLoop.schedule(leaseNanos, () -> onExpired.accept(token)));
  }

  /** Makes the lease last until it is removed. Returns false if it has no expiry timer. */
  boolean cancelExpiry(long token) {
    Cancellable expiry = expiriesByToken.remove(token);
    if (expiry != null) {
      expiry.cancel();
    }
    return expiry != null;
  }

  /** Removes the lease and returns its holder, or null if {@code token} is not current. */
  @Nullable LockRequest removeLease(long token) {
    cancelExpiry(token);
    return holdersByToken.remove(token);
  }

  void clear() {
    expiriesByToken.values().forEach(Cancellable::cancel);
    expiriesByToken.clear();
    holdersByToken.clear();
  }
}
