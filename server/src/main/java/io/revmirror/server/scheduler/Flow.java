package io.revmirror.server.scheduler;

import java.util.ArrayDeque;
/** The waiting items of one client in a {@link FairQueue}, in order. */
final class Flow<T> {
  private record Waiter<T>(T item, long arrivalNanos) {}

  /** The cost that the flow may still use in this round. It is negative after a costly item. */
  long deficitNanos;

  boolean isInRotation;
  boolean isSuspended;

  private final ArrayDeque<Waiter<T>> waiters = new ArrayDeque<>();
  private long backlogStartNanos;
  private long lastUseNanos;

  boolean isEmpty() {
    return waiters.isEmpty();
  }

  /** Returns how long the first item has waited. */
  long getWaitNanos(long nowNanos) {
    return nowNanos - waiters.getFirst().arrivalNanos();
  }

  /** Returns the time since this non-empty flow was last empty. */
  long getBacklogNanos(long nowNanos) {
    return nowNanos - backlogStartNanos;
  }

  long getIdleNanos(long nowNanos) {
    return isEmpty() && !isSuspended ? nowNanos - lastUseNanos : 0;
  }

  void markUsed(long nowNanos) {
    lastUseNanos = nowNanos;
  }

  void addItem(T item, boolean isFirst, long nowNanos) {
    if (isEmpty()) {
      backlogStartNanos = nowNanos;
    }
    if (isFirst) {
      waiters.addFirst(new Waiter<>(item, nowNanos));
    } else {
      waiters.addLast(new Waiter<>(item, nowNanos));
    }
  }

  T removeFirst() {
    return waiters.removeFirst().item();
  }
}
