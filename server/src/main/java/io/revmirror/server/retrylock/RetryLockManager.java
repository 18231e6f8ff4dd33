package io.revmirror.server.retrylock;

import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.Keys;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.commit.Conflict;
import io.revmirror.protocol.commit.ReadRange;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.server.batch.BatchWaiter;
import io.revmirror.server.batch.Batcher;
import io.revmirror.server.batch.DeferredReply;
import io.revmirror.server.decision.Operation;
import io.revmirror.server.state.RecentChange;
import io.revmirror.server.validation.ChangeSet;
import io.revmirror.server.validation.PendingState;
import io.revmirror.server.validation.SortedReads;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets transactions that conflict on the same key or range retry one at a time, in FIFO order.
 *
 * <p>A transaction waits in the longest queue among its {@linkplain LockRanges ranges}. At its head
 * it requests all of them in one step, and it acquires them when it is first in each. All queues
 * order requests alike, so there is no deadlock. A lock on one range alone would be wasted whenever
 * a second one is busy.
 *
 * <p>The holder is sent the withheld conflict reply with a token, which grants it a <em>retry
 * lock</em> on those ranges. Until the retry arrives or the retry lock expires, other commits that
 * would change what the holder read are deferred. They run before the next turn, so neither side
 * starves. The {@link SlowHolderPolicy} limits long retry locks. Retry locks affect only the order
 * of validation, never its result.
 *
 * <p>Locks on overlapping ranges do not exclude each other, and a commit normally waits for one
 * retry lock at most. So the next retry lock of a holder that has conflicted anyway is
 * <em>escalated</em>: it also defers other holders, which keep their locks meanwhile, and commits
 * that have waited once. Beyond that it defers every commit with a later deadline, so the oldest
 * escalated retry commits.
 */
public final class RetryLockManager {
  private static final int MAX_WAITER_COUNT = 1 << 16;

  /** Below the reply timeout of the client. */
  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final LockTable locks;
  private final SlowHolderPolicy policy = new SlowHolderPolicy();

  /** The waiters that could not acquire their locks at once, and hold none yet. */
  private final Set<LockWaiter> waiters = new LinkedHashSet<>();

  /** The holders whose retry lock has ended and whose ranges are about to be released, by token. */
  private final Map<Long, LockRequest> endedHolders = new HashMap<>();

  private final GrantTable grants;
  private final PendingState pending;
  private final Batcher batcher;
  private final Environment environment;
  private final EventLoop coreLoop;
  private final Consumer<Operation> priorityQueue;
  private final long startNanos;
  private long waiterCount;
  private boolean isClosed;

  /**
   * Creates a scheduler whose {@code priorityQueue} runs operations in order, before new requests.
   */
  public RetryLockManager(
      PendingState pending,
      Batcher batcher,
      Environment environment,
      EventLoop coreLoop,
      Consumer<Operation> priorityQueue) {
    this.pending = pending;
    this.locks = new LockTable(pending::getCatalog);
    this.batcher = batcher;
    this.environment = environment;
    this.coreLoop = coreLoop;
    this.grants = new GrantTable(coreLoop, this::getElapsedNanos, this::endRetryLock);
    this.priorityQueue = priorityQueue;
    this.startNanos = environment.nanoTime();
  }

  /**
   * Replies to a conflict once it has locked {@code reads}, or at once with OVERLOADED. With {@code
   * heldLock}, {@code request} has conflicted although its retry lock was current.
   */
  public void scheduleRetry(
      CommitRequest request,
      NavigableSet<ReadRange> reads,
      @Nullable SortedReads allReads,
      RecentChange change,
      boolean heldLock,
      ReplyReceiver receiver) {
    List<LockRange> unaligned = new ArrayList<>(reads.size());
    for (ReadRange read : reads) {
      unaligned.add(LockRange.of(read));
    }
    List<LockRange> ranges = heldLock ? unaligned : locks.alignRanges(unaligned);
    RetryEstimate estimate = RetryEstimate.fromRequest(request, getElapsedNanos());
    LockQueue slowQueue = policy.hasSlowBody(estimate) ? locks.findSlowRangeQueue(ranges) : null;
    LockQueue queue = slowQueue != null ? slowQueue : locks.openLongestQueue(ranges);
    boolean hasWaitedBefore = request.grantToken() != Conflict.NO_GRANT;
    if (waiters.size() + grants.getSize() >= MAX_WAITER_COUNT
        || (queue.isFull() && !hasWaitedBefore)) {
      locks.removeIfIdle(queue);
      receiver.accept(createOverloadFailure(change));
      return;
    }
    LockWaiter waiter =
        new LockWaiter(
            request, waiterCount++, estimate, ranges, allReads, change, heldLock, receiver, queue);
    queue.addWaiter(waiter);
    // Only this waiter can begin a turn now, and nothing it read changed after that revision.
    promoteNextWaiter(queue, change.revision());
    if (waiter.isWaiting()) {
      waiters.add(waiter);
      waiter.setTimeout(coreLoop.schedule(getMaxWaitNanos(estimate), () -> onWaitTimeout(waiter)));
      receiver.onDeferred();
    }
  }

  /** Replies to a conflict as soon as {@code change} has committed. */
  public void replyWithoutRetryLock(RecentChange change, ReplyReceiver receiver) {
    replyAfterChange(change, Conflict.NO_GRANT, receiver);
  }

  /**
   * Returns true once for a current retry lock, whose retry must not wait behind new requests. The
   * retry lock then lasts until it is redeemed.
   */
  public boolean tryExpediteRetry(CommitRequest request) {
    return request.grantToken() != Conflict.NO_GRANT && grants.cancelExpiry(request.grantToken());
  }

  /** Ends the retry lock that {@code request} is the retry of, if it has a current one. */
  public LockHistory endLockOfRetry(CommitRequest request) {
    return new LockHistory(
        request.grantToken() != Conflict.NO_GRANT && endRetryLock(request.grantToken()));
  }

  /**
   * Returns true if {@code changes} would waste a retry lock. {@code write} then runs when that
   * ends.
   */
  public boolean tryDeferWrite(
      CommitRequest request, ChangeSet changes, Operation write, LockHistory history) {
    long nowNanos = getElapsedNanos();
    long waitedNanos = history.getWaitedNanos(nowNanos);
    int checkCount = history.recordCheck();
    RetryEstimate estimate = RetryEstimate.fromRequest(request, nowNanos);
    if (checkCount == 0) {
      policy.recordCommit(estimate);
    }
    if (!locks.mayDeferWrite(changes)) {
      return false;
    }
    LockRequest holder = endedHolders.get(request.grantToken());
    boolean yieldsToAnyAge = checkCount == 1 && (holder == null || !holder.waiter().isEscalated);
    long deadlineNanos = estimate.deadlineNanos() - waitedNanos;
    long maxWaitNanos = getMaxWaitNanos(estimate) - waitedNanos;
    return locks.tryDeferWrite(
        changes,
        queue -> {
          boolean hasPriority =
              checkCount == 0
                  || (queue.hasEscalatedHolder()
                      && (yieldsToAnyAge || queue.getHolderDeadlineNanos() < deadlineNanos));
          if (!hasPriority || !queue.canDeferWrite(maxWaitNanos)) {
            return false;
          }
          queue.deferWrite(write, estimate);
          history.recordDeferral(nowNanos);
          if (holder != null) {
            endedHolders.remove(request.grantToken());
            queue.deferWrite(Operation.of(() -> releaseLocks(holder), _ -> {}), estimate);
          }
          return true;
        });
  }

  /** Returns false only if no retry lock covers {@code changes}. It costs no search. */
  public boolean mayDeferWrite(ChangeSet changes) {
    return locks.mayDeferWrite(changes);
  }

  /** Returns whether {@code changes} would invalidate the reads of an escalated retry. */
  public boolean isLockedByEscalatedRetry(ChangeSet changes) {
    return locks.tryDeferWrite(
        changes, queue -> queue.hasEscalatedHolder() && queue.canDeferWrite(Long.MAX_VALUE));
  }

  /**
   * Returns true if {@code changes} would waste a retry lock. {@code write} then runs when that
   * ends, or at a deadline of {@code wait}. It yields to one lock, and then only to escalated ones.
   */
  public boolean tryDeferWrite(ChangeSet changes, Operation write, LockWait wait) {
    return locks.tryDeferWrite(
        changes,
        queue -> {
          boolean isEscalated = queue.hasEscalatedHolder();
          long waitNanos =
              (isEscalated ? wait.escalatedDeadlineNanos : wait.deadlineNanos)
                  - environment.nanoTime();
          if (waitNanos <= 0
              || (wait.hasWaited && !isEscalated)
              || !queue.canDeferWrite(wait.hasCaller ? waitNanos : Long.MAX_VALUE)) {
            return false;
          }
          queue.deferWrite(write, RetryEstimate.ofBlindWrite(getElapsedNanos(), wait.hasCaller));
          wait.hasWaited = true;
          wait.cancelTimer();
          wait.timer =
              coreLoop.schedule(
                  waitNanos,
                  () -> {
                    if (queue.removeDeferredWrite(write)) {
                      priorityQueue.accept(write);
                    }
                  });
          return true;
        });
  }

  /** Refuses every waiting transaction and deferred write. */
  public void close(Failure refusal) {
    isClosed = true;
    grants.clear();
    for (LockWaiter waiter : List.copyOf(waiters)) {
      endWait(waiter);
      waiter.receiver.accept(refusal);
    }
    locks.refuseDeferredWrites(refusal);
  }

  private void promoteNextWaiter(LockQueue queue, long revision) {
    for (var parked = queue.pollParkedWaiter(); parked != null; parked = queue.pollParkedWaiter()) {
      requestLocks(parked, revision);
    }
    for (var waiter = queue.pollPromotableWaiter();
        waiter != null;
        waiter = queue.pollPromotableWaiter()) {
      LockQueue cooling = policy.isSlow(waiter.estimate) ? locks.findCoolingQueue(waiter) : null;
      if (!policy.tryAdmitWaiter(waiter, getElapsedNanos())) {
        denyRetryLock(waiter, /* isOverloaded= */ false);
      } else if (cooling == null) {
        requestLocks(waiter, revision);
      } else if (!cooling.tryParkWaiter(waiter)) {
        denyRetryLock(waiter, /* isOverloaded= */ true);
      }
    }
    locks.removeIfIdle(queue);
  }

  private void onWaitTimeout(LockWaiter waiter) {
    if (!waiter.queue.removeWaiter(waiter)) {
      return;
    }
    if (getMaxWaitNanos(waiter.estimate) < MAX_WAIT_NANOS) {
      denyRetryLock(waiter, waiter.queue.isOverloaded());
    } else {
      // Only the reply is due, not the transaction. The token returns its retry to the front.
      endWait(waiter);
      replyAfterChange(waiter.change, grants.issueToken(getElapsedNanos()), waiter.receiver);
    }
    locks.removeIfIdle(waiter.queue);
  }

  private void denyRetryLock(LockWaiter waiter, boolean isOverloaded) {
    endWait(waiter);
    if (isOverloaded) {
      waiter.receiver.accept(createOverloadFailure(waiter.change));
    } else {
      replyWithoutRetryLock(waiter.change, waiter.receiver);
    }
  }

  private void replyAfterChange(RecentChange change, long token, ReplyReceiver receiver) {
    Conflict reply = createConflict(change, change.revision(), token);
    batcher.awaitRevision(change.revision(), new DeferredReply(receiver, reply, false));
  }

  private void endWait(LockWaiter waiter) {
    if (waiter.endWait()) {
      waiters.remove(waiter);
    }
  }

  private void requestLocks(LockWaiter waiter, long revision) {
    if (!policy.tryAddHolder(waiter, getElapsedNanos())) {
      denyRetryLock(waiter, /* isOverloaded= */ false);
      return;
    }
    waiter.queue.beginPromotion(getElapsedNanos());
    var lockRequest = new LockRequest(waiter, new ArrayList<>(waiter.ranges.size()));
    for (LockRange range : waiter.ranges) {
      LockQueue queue = locks.openQueue(range);
      lockRequest.queues().add(queue);
      queue.addRequest(lockRequest);
    }
    tryAcquireLocks(lockRequest, revision);
  }

  private void tryAcquireLocks(LockRequest lockRequest, long revision) {
    LockWaiter waiter = lockRequest.waiter();
    for (LockQueue queue : lockRequest.queues()) {
      LockRequest nextHolder = queue.findNextHolder();
      if (nextHolder == null || !nextHolder.waiter().equals(waiter)) {
        return;
      }
    }
    endWait(waiter);
    for (int index = 0; index < waiter.ranges.size(); index++) {
      locks.acquireLock(lockRequest.queues().get(index), waiter.ranges.get(index));
    }
    if (waiter.estimate.acceptsPendingRevision() || batcher.isApplied(revision)) {
      grantRetryLock(lockRequest, revision);
      return;
    }

    batcher.awaitRevision(
        revision, BatchWaiter.of(() -> grantRetryLock(lockRequest, revision), waiter.receiver));
  }

  private void grantRetryLock(LockRequest lockRequest, long revision) {
    LockWaiter waiter = lockRequest.waiter();
    long token = grants.addGrant(lockRequest, getElapsedNanos());
    waiter.receiver.accept(createConflict(waiter.change, revision, token));
    batcher.awaitRevision(
        revision,
        BatchWaiter.of(
            () -> grants.startExpiry(token, waiter.estimate, getElapsedNanos()), _ -> {}));
  }

  private boolean endRetryLock(long token) {
    LockRequest holder = grants.removeGrant(token);
    if (holder == null) {
      return false;
    }
    policy.removeHolder(holder.waiter());
    RetryEstimate estimate = holder.waiter().estimate;
    long endNanos = Math.min(getElapsedNanos(), token + estimate.getHoldNanos());
    for (LockQueue queue : holder.queues()) {
      if (endNanos - token > RetryEstimate.MIN_HOLD_NANOS) {
        long cooldownNanos =
            policy.chargeHoldTime(
                estimate, token, endNanos, queue.listFasterContenders(endNanos - token));
        startCooldown(queue, cooldownNanos);
        SpaceKey position = queue.deferredPosition;
        if (cooldownNanos > 0 && position != null) {
          startCooldown(locks.openSlowRangeQueue(holder.waiter().ranges, position), cooldownNanos);
        }
      }
      locks.drainDeferredWrites(queue).forEach(priorityQueue);
    }
    endedHolders.put(token, holder);
    priorityQueue.accept(Operation.of(() -> releaseUnlessDeferred(token), _ -> {}));
    return true;
  }

  private void releaseUnlessDeferred(long token) {
    LockRequest holder = endedHolders.remove(token);
    if (holder != null) {
      releaseLocks(holder);
    }
  }

  private static long getMaxWaitNanos(RetryEstimate estimate) {
    return Math.min(MAX_WAIT_NANOS, estimate.deadlineNanos() - estimate.arrivalNanos());
  }

  private void startCooldown(LockQueue queue, long cooldownNanos) {
    if (cooldownNanos > 0) {
      queue.beginCooldown(cooldownNanos);
      coreLoop.schedule(cooldownNanos, () -> endCooldown(queue, cooldownNanos));
    }
  }

  private void endCooldown(LockQueue queue, long cooldownNanos) {
    if (!isClosed) {
      queue.endCooldown(cooldownNanos);
      promoteNextWaiter(queue, pending.getRevision());
    }
  }

  private void releaseLocks(LockRequest holder) {
    holder.queues().forEach(locks::releaseLock);
    for (LockQueue queue : holder.queues()) {
      LockRequest nextHolder = queue.findNextHolder();
      if (nextHolder != null) {
        tryAcquireLocks(nextHolder, pending.getRevision());
      }
    }
    holder.waiter().queue.endPromotion(getElapsedNanos());
    promoteNextWaiter(holder.waiter().queue, pending.getRevision());
    holder.queues().forEach(locks::removeIfIdle);
  }

  private static Conflict createConflict(RecentChange change, long revision, long token) {
    return new Conflict(ReadRange.getIndexId(change.space()), change.position(), revision, token);
  }

  private Failure createOverloadFailure(RecentChange change) {
    IndexDefinition index = pending.getCatalog().findById(ReadRange.getIndexId(change.space()));
    String subject = index == null ? "key" : "index " + index.spec().name() + " at";
    return new Failure(
        ErrorCode.OVERLOADED,
        "too many transactions conflict on "
            + subject
            + " "
            + Keys.toDisplayString(change.position()));
  }

  private long getElapsedNanos() {
    return environment.nanoTime() - startNanos;
  }
}
