package io.revmirror.server.retrylock;

import io.revmirror.engine.model.Keys;
import io.revmirror.server.decision.Operation;
import io.revmirror.server.state.RangeSet;
import io.revmirror.server.validation.SortedReads;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The retries that contend for one key or range. Waiters are promoted one at a time, in {@link
 * LockWaiter#PROMOTION_ORDER}. The lock is granted in the order of the requests, which promoted
 * waiters of any queue make. After a retry lock that delayed others, the queue <em>cools down</em>:
 * slow waiters are parked until that ends.
 */
final class LockQueue {
  /** A burst of this size is admitted before its wait can be estimated. */
  private static final int MIN_CAPACITY = 256;

  private static final int MAX_CAPACITY = 4096;
  private static final long MAX_EXPECTED_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** From this length on, a wait that times out indicates overload instead of a slow holder. */
  private static final int MIN_OVERLOADED_LENGTH = 64;

  private static final int MAX_COOLDOWN_TO_RETRY_RATIO = 12;

  private record DeferredWrite(Operation operation, RetryEstimate estimate) {}

  /** The key of this queue in the {@link LockTable}. */
  final SpaceKey start;

  /** The end of the range that opened this queue, or null if that was a key. */
  final @Nullable SpaceKey end;

  /**
   * The position of the first write that the current range lock has deferred. The writers of a hot
   * key arrive early and then wait, so later writes are of other rows.
   */
  @Nullable SpaceKey deferredPosition;

  /** Where {@link LockedHashes} counts the current lock. */
  int hashSlot = LockedHashes.NO_SLOT;

  private final ArrayDeque<LockWaiter> parkedWaiters = new ArrayDeque<>(0);
  private final PriorityQueue<LockWaiter> waiters =
      new PriorityQueue<>(2, LockWaiter.PROMOTION_ORDER);
  private final ArrayDeque<LockRequest> lockRequests = new ArrayDeque<>(2);
  private final List<DeferredWrite> deferredWrites = new ArrayList<>();
  private long meanServiceNanos = TimeUnit.MILLISECONDS.toNanos(1);
  private boolean hasPromotedWaiter;
  private long promotionNanos;
  private long promotionCount;

  /** No contender has a shorter hold time. The one that set it may have left. */
  private long minHoldNanos = Long.MAX_VALUE;

  /** The durations of the current cooldowns. */
  private final List<Long> cooldownsNanos = new ArrayList<>();

  /** What the lock's holder read, or null while the lock is free. */
  private @Nullable LockRange lockedRange;

  /** Whether the lock's holder has yet to end its retry lock, so that writes can wait for that. */
  private boolean acceptsDeferredWrites;

  LockQueue(SpaceKey start, @Nullable SpaceKey end) {
    this.start = start;
    this.end = end;
  }

  int getLength() {
    return waiters.size() + lockRequests.size();
  }

  boolean isIdle() {
    return getLength() == 0 && !hasPromotedWaiter && parkedWaiters.isEmpty() && !isCoolingDown();
  }

  boolean isOverloaded() {
    return waiters.size() + parkedWaiters.size() >= MIN_OVERLOADED_LENGTH;
  }

  boolean isFull() {
    return waiters.size()
        >= Math.clamp(MAX_EXPECTED_WAIT_NANOS / meanServiceNanos, MIN_CAPACITY, MAX_CAPACITY);
  }

  void addWaiter(LockWaiter waiter) {
    waiters.add(waiter);
    recordContender(waiter.estimate);
  }

  /** Removes the oldest waiter, unless a promoted one has yet to release its locks. */
  @Nullable LockWaiter pollPromotableWaiter() {
    return hasPromotedWaiter ? null : waiters.poll();
  }

  /** Like {@link #pollPromotableWaiter}, for the parked waiters once the cooldown has ended. */
  @Nullable LockWaiter pollParkedWaiter() {
    return hasPromotedWaiter || isCoolingDown() ? null : parkedWaiters.poll();
  }

  /** Returns false if too many waiters are parked. */
  boolean tryParkWaiter(LockWaiter waiter) {
    waiter.queue = this;
    return parkedWaiters.size() < MIN_CAPACITY && parkedWaiters.add(waiter);
  }

  /** Returns false if {@code waiter} has been promoted. */
  boolean removeWaiter(LockWaiter waiter) {
    return waiters.remove(waiter) || parkedWaiters.remove(waiter);
  }

  boolean isCoolingDown() {
    return !cooldownsNanos.isEmpty();
  }

  /** A retry is not parked for the cooldown of a much longer retry lock. */
  boolean hasCooldownFor(RetryEstimate estimate) {
    return isCoolingDown()
        && Collections.min(cooldownsNanos) < MAX_COOLDOWN_TO_RETRY_RATIO * estimate.getRetryNanos();
  }

  void beginCooldown(long cooldownNanos) {
    cooldownsNanos.add(cooldownNanos);
  }

  void endCooldown(long cooldownNanos) {
    cooldownsNanos.remove(Long.valueOf(cooldownNanos));
  }

  /**
   * Returns the requests that wait for the lock's holder, and whose own retry lock would be shorter
   * than {@code holdNanos}. Usually there is none, and then it does not pass over the queue.
   */
  List<RetryEstimate> listFasterContenders(long holdNanos) {
    if (holdNanos <= minHoldNanos) {
      return List.of();
    }
    List<RetryEstimate> contenders = new ArrayList<>();
    deferredWrites.forEach(write -> contenders.add(write.estimate()));
    waiters.forEach(waiter -> contenders.add(waiter.estimate));
    lockRequests.stream().skip(1).forEach(request -> contenders.add(request.waiter().estimate));
    minHoldNanos = Long.MAX_VALUE;
    contenders.forEach(this::recordContender);
    contenders.removeIf(contender -> contender.getHoldNanos() >= holdNanos);
    return contenders;
  }

  long getPromotionCount() {
    return promotionCount;
  }

  void beginPromotion(long nowNanos) {
    promotionCount++;
    hasPromotedWaiter = true;
    promotionNanos = nowNanos;
  }

  void endPromotion(long nowNanos) {
    hasPromotedWaiter = false;
    meanServiceNanos += (nowNanos - promotionNanos - meanServiceNanos) / 32;
  }

  void addRequest(LockRequest lockRequest) {
    lockRequests.add(lockRequest);
    recordContender(lockRequest.waiter().estimate);
  }

  /** Returns the oldest request, unless it already holds the lock. */
  @Nullable LockRequest findNextHolder() {
    return lockedRange == null ? lockRequests.peek() : null;
  }

  void acquireLock(LockRange readRange) {
    lockedRange = readRange;
    acceptsDeferredWrites = true;
  }

  /** Returns the deadline of the holder of the lock, which must have one. */
  long getHolderDeadlineNanos() {
    return lockRequests.element().waiter().estimate.deadlineNanos();
  }

  boolean hasRangeLock() {
    return lockedRange != null && !lockedRange.isSingleKey();
  }

  boolean hasEscalatedHolder() {
    return lockedRange != null && lockRequests.element().waiter().isEscalated;
  }

  /** Returns whether a change at {@code position} would make the holder conflict again. */
  boolean isLocked(byte[] position) {
    return lockedRange != null && lockedRange.range().contains(position);
  }

  /** Returns the reads of the holder of {@link LockRanges#ALL_READS}, or null if it has none. */
  @Nullable SortedReads findLockedReads() {
    return lockedRange == null ? null : lockRequests.element().waiter().allReads;
  }

  /** Returns the row keys that the holder has locked, or null if there are none. */
  @Nullable RangeSet findLockedRowKeys() {
    if (lockedRange != null && start.space() == Keys.ROW_SPACE) {
      return new RangeSet(List.of(lockedRange.range()));
    }
    SortedReads reads = start.space() == LockRanges.ALL_READS.space() ? findLockedReads() : null;
    return reads == null ? null : reads.rangesBySpace().get(Keys.ROW_SPACE);
  }

  /** Returns whether the holder's retry lock is current, and cannot last {@code maxWaitNanos}. */
  boolean canDeferWrite(long maxWaitNanos) {
    return acceptsDeferredWrites
        && lockRequests.element().waiter().estimate.getHoldNanos() < maxWaitNanos;
  }

  void deferWrite(Operation write, RetryEstimate estimate) {
    deferredWrites.add(new DeferredWrite(write, estimate));
    recordContender(estimate);
  }

  /** Returns false if {@code write} no longer waits here. */
  boolean removeDeferredWrite(Operation write) {
    return deferredWrites.removeIf(deferred -> deferred.operation().equals(write));
  }

  /** No write is deferred from now until the next holder acquires the lock. */
  List<Operation> drainDeferredWrites() {
    acceptsDeferredWrites = false;
    if (deferredWrites.isEmpty()) {
      return List.of();
    }
    List<Operation> released = new ArrayList<>(deferredWrites.size());
    deferredWrites.forEach(write -> released.add(write.operation()));
    deferredWrites.clear();
    return released;
  }

  void releaseLock() {
    lockedRange = null;
    deferredPosition = null;
    lockRequests.remove();
  }

  private void recordContender(RetryEstimate estimate) {
    minHoldNanos = Math.min(minHoldNanos, estimate.getHoldNanos());
  }
}
