package io.revmirror.server.scheduler;

import java.util.ArrayDeque;

/** The waiting items of one client in a {@link FairQueue}, in order. */
final class Flow<T> {
  private record Waiter<T>(T item, long arrivalNanos) {}

  /** The cost that the flow may still use in this round. It is negative after a costly item. */
  long deficitNanos;

  long previousRoundCostNanos;
  boolean isInRotation;
  boolean isSuspended;

  private final ArrayDeque<Waiter<T>> waiters = new ArrayDeque<>();

  private long lastUseNanos;
  private long roundStartNanos;
  private long roundCostNanos;

  boolean isEmpty() {
    return waiters.isEmpty();
  }

  /** Returns how long the first item has waited. */
  long getWaitNanos(long nowNanos) {
    return nowNanos - waiters.getFirst().arrivalNanos();
  }

  long getIdleNanos(long nowNanos) {
    return isEmpty() && !isSuspended ? nowNanos - lastUseNanos : 0;
  }

  void markUsed(long nowNanos) {
    lastUseNanos = nowNanos;
  }

  /** Adds {@code costNanos}, and returns the flow's cost in its current round of the pacer. */
  long addRoundCost(long costNanos, long nowNanos) {
    if (roundCostNanos == 0 || getRemainingRoundNanos(nowNanos) <= 0) {
      roundStartNanos = nowNanos;
      previousRoundCostNanos = roundCostNanos;
      roundCostNanos = 0;
    }
    roundCostNanos += costNanos;
    return roundCostNanos;
  }

  long getRemainingRoundNanos(long nowNanos) {
    return roundStartNanos + Pacer.ROUND_NANOS - nowNanos;
  }

  void addItem(T item, long nowNanos) {
    waiters.add(new Waiter<>(item, nowNanos));
  }

  T removeFirst() {
    return waiters.removeFirst().item();
  }
}
