package io.revmirror.server.lease;

import org.jspecify.annotations.Nullable;

/** What one commit request has held and waited for, which decides whom it still yields to. */
public final class LockHistory {
  private final boolean heldLease;

  /** How often it has been checked against the locks, plus one if it has held a lease. */
  private int checkCount;

  private @Nullable Long firstDeferralNanos;

  LockHistory(boolean heldLease) {
    this.heldLease = heldLease;
    this.checkCount = heldLease ? 1 : 0;
  }

  /** Returns whether the request arrived while its lease was current. */
  public boolean heldLease() {
    return heldLease;
  }

  /** Counts a check against the locks, and returns the earlier count. */
  int recordCheck() {
    return checkCount++;
  }

  void recordDeferral(long nowNanos) {
    if (firstDeferralNanos == null) {
      firstDeferralNanos = nowNanos;
    }
  }

  /** Returns the time since the request was first deferred, or 0. */
  long getWaitedNanos(long nowNanos) {
    return firstDeferralNanos == null ? 0 : nowNanos - firstDeferralNanos;
  }
}
