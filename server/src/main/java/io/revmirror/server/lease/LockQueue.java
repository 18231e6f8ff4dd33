package io.revmirror.server.lease;

import io.revmirror.engine.model.KeyRange;
import io.revmirror.server.scheduler.Operation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The retries that contend for one key or range. Waiters are promoted one at a time, in arrival
 * order. The lock is granted in the order of the requests, which promoted waiters of any queue
 * make.
 */
public final class LockQueue {
  /** A burst of this size is admitted before its wait can be estimated. */
  private static final int MIN_CAPACITY = 256;

  private static final int MAX_CAPACITY = 4096;
  private static final long MAX_EXPECTED_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ArrayDeque<LockWaiter> waiters = new ArrayDeque<>(2);
  private final ArrayDeque<LockRequest> lockRequests = new ArrayDeque<>(2);
  private final List<Operation> deferredWrites = new ArrayList<>();
  private long meanServiceNanos = TimeUnit.MILLISECONDS.toNanos(1);
  private boolean hasPromotedWaiter;
  private long promotionNanos;

  /** What the lock's holder read, or null while the lock is free. */
  private @Nullable KeyRange lockedRange;

  int getLength() {
    return waiters.size() + lockRequests.size();
  }

  public boolean isFull() {
    return waiters.size()
        >= Math.clamp(MAX_EXPECTED_WAIT_NANOS / meanServiceNanos, MIN_CAPACITY, MAX_CAPACITY);
  }

  void addWaiter(LockWaiter waiter) {
    waiters.add(waiter);
  }

  /** Removes the oldest waiter, unless a promoted one has yet to release its locks. */
  @Nullable LockWaiter pollPromotableWaiter() {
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

  void addRequest(LockRequest lockRequest) {
    lockRequests.add(lockRequest);
  }

  /** Returns the oldest request, unless it already holds the lock. */
  @Nullable LockRequest findNextHolder() {
    return lockedRange == null ? lockRequests.peek() : null;
  }

  void acquireLock(KeyRange range) {
    lockedRange = range;
  }

  /** Returns whether a change at {@code position} would make the holder conflict again. */
  boolean isLocked(byte[] position) {
    return lockedRange != null && lockedRange.contains(position);
  }

  public void deferWrite(Operation write) {
    deferredWrites.add(write);
  }

  List<Operation> drainDeferredWrites() {
    List<Operation> released = List.copyOf(deferredWrites);
    deferredWrites.clear();
    return released;
  }

  void releaseLock() {
    lockedRange = null;
    lockRequests.remove();
  }
}
