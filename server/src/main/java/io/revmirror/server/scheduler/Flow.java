package io.revmirror.server.scheduler;

import java.util.ArrayDeque;

/** The waiting items of one client in a {@link FairQueue}, in order. */
final class Flow<T> {
  private record Waiter<T>(T item, long arrivalNanos) {}

  /** The cost that the flow may still use in this round. It is negative after a costly item. */
  long deficitNanos;

  /** The time that the core loop spent on the flow's last expensive operation. */
  long lastDecisionNanos;

  /** The time that the worker spent on it. */
  long lastWorkerNanos;

  boolean isInRotation;
  boolean isSuspended;

  private final ArrayDeque<Waiter<T>> waiters = new ArrayDeque<>();
  private boolean hasBacklog;
  private long backlogStartNanos;
  private long lastUseNanos;
  private long debtNanos;
  private long lastChargeNanos;

  boolean isEmpty() {
    return waiters.isEmpty();
  }

  /** Returns how long the first item has waited. */
  long getWaitNanos(long nowNanos) {
    return nowNanos - waiters.getFirst().arrivalNanos();
  }

  /** Returns the time since this flow was last served until it was empty. */
  long getBacklogNanos(long nowNanos) {
    return nowNanos - backlogStartNanos;
  }

  long getIdleNanos(long nowNanos) {
    return isEmpty() && !isSuspended ? nowNanos - lastUseNanos : 0;
  }

  void markUsed(long nowNanos) {
    lastUseNanos = nowNanos;
  }

  /**
   * Adds {@code costNanos} to a leaky bucket that drains at {@code rate}, and returns its level.
   */
  long addDebt(long costNanos, double rate, long nowNanos) {
    long drainedNanos = (long) (rate * Math.max(0, nowNanos - lastChargeNanos));
    debtNanos = Math.max(0, debtNanos - drainedNanos) + costNanos;
    lastChargeNanos = nowNanos;
    return debtNanos;
  }

  void addItem(T item, boolean isFirst, long nowNanos) {
    if (!hasBacklog) {
      hasBacklog = true;
      backlogStartNanos = nowNanos;
    }
    if (isFirst) {
      waiters.addFirst(new Waiter<>(item, nowNanos));
    } else {
      waiters.addLast(new Waiter<>(item, nowNanos));
    }
  }

  T removeFirst() {
    hasBacklog = waiters.size() > 1;
    return dropFirst();
  }

  /** Removes an item that is refused, which does not end the backlog. */
  T dropFirst() {
    return waiters.removeFirst().item();
  }
}
