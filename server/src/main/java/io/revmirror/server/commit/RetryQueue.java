package io.revmirror.server.commit;

import io.revmirror.engine.model.KeyRange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The retries that contend for one key or range. Waiters are promoted one at a time, in arrival
 * order. Turns follow the reservations, which promoted waiters of any queue make.
 */
final class RetryQueue {
  /** A burst of this size is admitted before its wait can be estimated. */
  private static final int MIN_CAPACITY = 256;

  private static final int MAX_CAPACITY = 4096;
  private static final long MAX_EXPECTED_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ArrayDeque<RetryWaiter> waiters = new ArrayDeque<>(2);
  private final ArrayDeque<Reservation> reservations = new ArrayDeque<>(2);
  private final List<Operation> deferredWrites = new ArrayList<>();
  private long meanServiceNanos = TimeUnit.MILLISECONDS.toNanos(1);
  private boolean hasPromotedWaiter;
  private long promotionNanos;

  /** What the holder of the current turn read, or null between turns. */
  private @Nullable KeyRange protectedRange;

  int getLength() {
    return waiters.size() + reservations.size();
  }

  boolean isFull() {
    return waiters.size()
        >= Math.clamp(MAX_EXPECTED_WAIT_NANOS / meanServiceNanos, MIN_CAPACITY, MAX_CAPACITY);
  }

  void addWaiter(RetryWaiter waiter) {
    waiters.add(waiter);
  }

  /** Removes the oldest waiter, unless the turn of a promoted one has yet to end. */
  @Nullable RetryWaiter pollPromotableWaiter() {
    return hasPromotedWaiter ? null : waiters.poll();
  }

  void beginPromotion(long nowNanos) {
    hasPromotedWaiter = true;
    promotionNanos = nowNanos;
  }

  void endPromotion(long nowNanos) {
    hasPromotedWaiter = false;
    meanServiceNanos += (nowNanos - promotionNanos - meanServiceNanos) / 32;
  }

  void addReservation(Reservation reservation) {
    reservations.add(reservation);
  }

  /** Returns the oldest reservation, unless its turn has already begun. */
  @Nullable Reservation findNextHolder() {
    return protectedRange == null ? reservations.peek() : null;
  }

  void beginTurn(KeyRange range) {
    protectedRange = range;
  }

  /** Returns whether a change at {@code position} would make the holder conflict again. */
  boolean isProtected(byte[] position) {
    return protectedRange != null && protectedRange.contains(position);
  }

  void deferWrite(Operation write) {
    deferredWrites.add(write);
  }

  List<Operation> drainDeferredWrites() {
    List<Operation> released = List.copyOf(deferredWrites);
    deferredWrites.clear();
    return released;
  }

  void endTurn() {
    protectedRange = null;
    reservations.remove();
  }
}
