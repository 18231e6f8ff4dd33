package io.revmirror.server.retrylock;

import org.jspecify.annotations.Nullable;

/** What one commit request has held and waited for, which decides whom it still yields to. */
public final class LockHistory {
  private final boolean heldLock;

  /** How often it has been checked against the locks, plus one if it has held a retry lock. */
  private int checkCount;

  private @Nullable Long firstDeferralNanos;

  LockHistory(boolean heldLock) {
    this.heldLock = heldLock;
    this.checkCount = heldLock ? 1 : 0;
  }

  /** Returns whether the request arrived while its retry lock was current. */
  public boolean heldLock() {
    return heldLock;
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
