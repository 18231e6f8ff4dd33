package io.revmirror.server.commit;

import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.runtime.Cancellable;
import io.revmirror.protocol.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The current grants of a {@link RetryScheduler}, with their expiry timers. A token is the time of
 * its grant, so that even a late retry tells how long it took.
 */
final class GrantTable {
  private final Map<Long, Reservation> holdersByToken = new HashMap<>();
  private final Map<Long, Cancellable> expiriesByToken = new HashMap<>();
  private final GrantDurations durations = new GrantDurations();
  private final EventLoop coreLoop;
  private final LongConsumer onExpired;
  private long lastToken;

  /** Creates a table that passes the token of each expired grant to {@code onExpired}. */
  GrantTable(EventLoop coreLoop, LongConsumer onExpired) {
    this.coreLoop = coreLoop;
    this.onExpired = onExpired;
  }

  int getSize() {
    return holdersByToken.size();
  }

  /** Adds a grant for {@code holder} and returns its token. */
  long addGrant(Reservation holder, long elapsedNanos) {
    long token = Math.max(lastToken + 1, elapsedNanos);
    lastToken = token;
    long grantNanos = durations.getGrantNanos(holder.waiter().sessionId());
    expiriesByToken.put(token, coreLoop.schedule(grantNanos, () -> onExpired.accept(token)));
    holdersByToken.put(token, holder);
    return token;
  }

  /** Records how long {@code retry} took after its grant, which may have expired. */
  void recordRetry(CommitRequest retry, long elapsedNanos) {
    durations.recordAttempt(retry.transactionId().sessionId(), elapsedNanos - retry.grantToken());
  }

  /** Makes the grant last until it is removed. Returns false if it has no expiry timer. */
  boolean cancelExpiry(long token) {
    Cancellable expiry = expiriesByToken.remove(token);
    if (expiry != null) {
      expiry.cancel();
    }
    return expiry != null;
  }

  /** Removes the grant and returns its holder, or null if {@code token} is not current. */
  @Nullable Reservation removeGrant(long token) {
    cancelExpiry(token);
    return holdersByToken.remove(token);
  }

  void clear() {
    expiriesByToken.values().forEach(Cancellable::cancel);
    expiriesByToken.clear();
    holdersByToken.clear();
  }
}
