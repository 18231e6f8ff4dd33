package io.revmirror.server.lease;

import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.KeyRange;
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
import io.revmirror.server.index.MemberChange;
import io.revmirror.server.scheduler.Operation;
import io.revmirror.server.state.RecentChange;
import io.revmirror.server.validation.ChangeSet;
import io.revmirror.server.validation.PendingState;
import io.revmirror.server.validation.RowChange;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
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
 * <p>The holder is sent the withheld conflict reply with a lease. Until the retry arrives or the
 * lease expires, other commits that would change what the holder read are deferred. They run before
 * the next turn, so neither side starves. Leases affect only the order of validation, never its
 * result.
 */
public final class LeaseManager {
  private static final int MAX_WAITER_COUNT = 1 << 16;
  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final TreeMap<ReadRange, LockQueue> queues = new TreeMap<>(LockRanges.BY_START);

  /** The waiters that hold no lock yet. */
  private final Map<Long, LockWaiter> waitersByArrivalIndex = new LinkedHashMap<>();

  private final LeaseTable leases;
  private final PendingState pending;
  private final Batcher batcher;
  private final Environment environment;
  private final Consumer<Operation> priorityQueue;
  private final long startNanos;
  private long arrivalCount;

  /**
   * Creates a scheduler whose {@code priorityQueue} runs operations in order, before new requests.
   */
  public LeaseManager(
      PendingState pending,
      Batcher batcher,
      Environment environment,
      EventLoop coreLoop,
      Consumer<Operation> priorityQueue) {
    this.pending = pending;
    this.batcher = batcher;
    this.environment = environment;
    this.leases = new LeaseTable(coreLoop, this::endLease);
    this.priorityQueue = priorityQueue;
    this.startNanos = environment.nanoTime();
  }

  /** Replies to a conflict once it has locked {@code ranges}, or at once with OVERLOADED. */
  public void scheduleRetry(
      CommitRequest request,
      NavigableSet<ReadRange> ranges,
      RecentChange change,
      ReplyReceiver receiver) {
    ReadRange queuedRange = Collections.max(ranges, Comparator.comparingInt(this::getQueueLength));
    LockQueue queue = queues.get(queuedRange);
    boolean hasWaitedBefore = request.grantToken() != Conflict.NO_GRANT;
    if (waitersByArrivalIndex.size() + leases.getSize() >= MAX_WAITER_COUNT
        || (queue != null && queue.isFull() && !hasWaitedBefore)) {
      receiver.accept(createOverloadFailure(change));
      return;
    }
    long sessionId = request.transactionId().sessionId();
    var waiter =
        new LockWaiter(
            arrivalCount++, getElapsedNanos(), sessionId, ranges, queuedRange, change, receiver);
    waitersByArrivalIndex.put(waiter.arrivalIndex(), waiter);
    queue = getQueue(queuedRange);
    queue.addWaiter(waiter);
    // Only this waiter can begin a turn now, and nothing it read changed after that revision.
    promoteNextWaiter(queue, change.revision());
  }

  /**
   * Returns true once for a current lease, whose retry must not wait behind new requests. The lease
   * then lasts until it is redeemed.
   */
  public boolean tryExpediteRetry(CommitRequest request) {
    return leases.cancelExpiry(request.grantToken());
  }

  /**
   * Ends the lease that {@code request} is the retry of. Returns false if it has no current lease.
   */
  public boolean redeemLease(CommitRequest request) {
    if (request.grantToken() == Conflict.NO_GRANT) {
      return false;
    }
    leases.recordRetry(request, getElapsedNanos());
    return endLease(request.grantToken());
  }

  /** Returns a queue whose holder would conflict with {@code changes}, if there is one. */
  public @Nullable LockQueue findBlockingLock(ChangeSet changes) {
    if (queues.isEmpty()) {
      return null;
    }
    for (RowChange change : changes.rowChanges()) {
      LockQueue queue = findBlockingLock(Keys.ROW_SPACE, change.key());
      if (queue != null) {
        return queue;
      }
    }
    for (MemberChange change : changes.memberChanges()) {
      LockQueue queue = findBlockingLock(change.index().id(), change.buildPosition());
      if (queue != null) {
        return queue;
      }
    }
    return null;
  }

  private @Nullable LockQueue findBlockingLock(int space, byte[] position) {
    var nearest = queues.floorEntry(new ReadRange(space, new KeyRange(position, null)));
    return nearest != null
            && nearest.getKey().space() == space
            && nearest.getValue().isLocked(position)
        ? nearest.getValue()
        : null;
  }

  /** Refuses every waiting transaction and deferred write. */
  public void close(Failure refusal) {
    leases.clear();
    waitersByArrivalIndex.values().forEach(waiter -> waiter.receiver().accept(refusal));
    for (LockQueue queue : queues.values()) {
      queue.drainDeferredWrites().forEach(write -> write.refuse(refusal));
    }
  }

  private void promoteNextWaiter(LockQueue queue, long revision) {
    for (var waiter = queue.pollPromotableWaiter();
        waiter != null;
        waiter = queue.pollPromotableWaiter()) {
      if (getElapsedNanos() - waiter.arrivalNanos() > MAX_WAIT_NANOS) {
        waitersByArrivalIndex.remove(waiter.arrivalIndex());
        waiter.receiver().accept(createOverloadFailure(waiter.change()));
        continue;
      }
      queue.beginPromotion(getElapsedNanos());
      var lockRequest =
          new LockRequest(waiter, queue, waiter.ranges().stream().map(this::getQueue).toList());
      lockRequest.queues().forEach(requested -> requested.addRequest(lockRequest));
      tryAcquireLocks(lockRequest, revision);
    }
  }

  private void tryAcquireLocks(LockRequest lockRequest, long revision) {
    LockWaiter waiter = lockRequest.waiter();
    for (LockQueue queue : lockRequest.queues()) {
      LockRequest nextHolder = queue.findNextHolder();
      if (nextHolder == null || nextHolder.waiter().arrivalIndex() != waiter.arrivalIndex()) {
        return;
      }
    }
    waitersByArrivalIndex.remove(waiter.arrivalIndex());
    Iterator<ReadRange> ranges = waiter.ranges().iterator();
    lockRequest.queues().forEach(queue -> queue.acquireLock(ranges.next().range()));
    if (!batcher.isApplied(revision)) {
      waiter.receiver().announceRetry(revision);
    }
    batcher.awaitRevision(
        revision, BatchWaiter.of(() -> grantLease(lockRequest, revision), waiter.receiver()));
  }

  private void grantLease(LockRequest lockRequest, long revision) {
    LockWaiter waiter = lockRequest.waiter();
    long token = leases.addLease(lockRequest, getElapsedNanos());
    RecentChange change = waiter.change();
    waiter.receiver().accept(new Conflict(change.space(), change.position(), revision, token));
  }

  private boolean endLease(long token) {
    LockRequest holder = leases.removeLease(token);
    if (holder == null) {
      return false;
    }
    for (LockQueue queue : holder.queues()) {
      queue.drainDeferredWrites().forEach(priorityQueue);
    }
    // No new request runs before the priority queue is empty, so none is deferred in between.
    priorityQueue.accept(Operation.of(() -> releaseLocks(holder), _ -> {}));
    return true;
  }

  private void releaseLocks(LockRequest holder) {
    holder.queues().forEach(LockQueue::releaseLock);
    for (LockQueue queue : holder.queues()) {
      LockRequest nextHolder = queue.findNextHolder();
      if (nextHolder != null) {
        tryAcquireLocks(nextHolder, pending.getRevision());
      }
    }
    holder.sourceQueue().endPromotion(getElapsedNanos());
    promoteNextWaiter(holder.sourceQueue(), pending.getRevision());
    Iterator<LockQueue> lockedQueues = holder.queues().iterator();
    for (ReadRange range : holder.waiter().ranges()) {
      if (lockedQueues.next().getLength() == 0) {
        queues.remove(range);
      }
    }
  }

  private LockQueue getQueue(ReadRange range) {
    return queues.computeIfAbsent(range, _ -> new LockQueue());
  }

  private int getQueueLength(ReadRange range) {
    LockQueue queue = queues.get(range);
    return queue == null ? 0 : queue.getLength();
  }

  private Failure createOverloadFailure(RecentChange change) {
    IndexDefinition index = pending.getCatalog().findById(change.space());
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
