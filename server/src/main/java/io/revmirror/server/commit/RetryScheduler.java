package io.revmirror.server.commit;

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
import io.revmirror.server.index.MemberChange;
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
 * <p>A transaction waits in the longest queue among its {@linkplain RetryClaims claims}. At its
 * head it reserves all of them in one step, and its turn begins when it is first in each. All
 * queues order reservations alike, so there is no deadlock. A turn on one claim alone would be
 * wasted whenever a second one is busy.
 *
 * <p>A turn begins by sending the withheld conflict reply with a grant. Until the retry arrives or
 * the grant expires, other commits that would change what the holder read are deferred. They run
 * before the next turn, so neither side starves. Grants affect only the order of validation, never
 * its result.
 */
final class RetryScheduler {
  private static final int MAX_WAITER_COUNT = 1 << 16;
  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final TreeMap<ReadRange, RetryQueue> queues = new TreeMap<>(RetryClaims.BY_START);

  /** The waiters whose turn has not begun. */
  private final Map<Long, RetryWaiter> waitersByArrivalIndex = new LinkedHashMap<>();

  private final GrantTable grants;
  private final PendingState pending;
  private final Batcher batcher;
  private final Environment environment;
  private final Consumer<Operation> priorityLane;
  private final long startNanos;
  private long arrivalCount;

  /**
   * Creates a scheduler whose {@code priorityLane} runs operations in order, before new requests.
   */
  RetryScheduler(
      PendingState pending,
      Batcher batcher,
      Environment environment,
      EventLoop coreLoop,
      Consumer<Operation> priorityLane) {
    this.pending = pending;
    this.batcher = batcher;
    this.environment = environment;
    this.grants = new GrantTable(coreLoop, this::endTurn);
    this.priorityLane = priorityLane;
    this.startNanos = environment.nanoTime();
  }

  /** Replies to a conflict when its turn on {@code claims} comes, or at once with OVERLOADED. */
  void scheduleRetry(
      CommitRequest request,
      NavigableSet<ReadRange> claims,
      RecentChange change,
      ReplyReceiver receiver) {
    ReadRange queuedClaim = Collections.max(claims, Comparator.comparingInt(this::getQueueLength));
    RetryQueue queue = queues.get(queuedClaim);
    boolean hasWaitedBefore = request.grantToken() != Conflict.NO_GRANT;
    if (waitersByArrivalIndex.size() + grants.getSize() >= MAX_WAITER_COUNT
        || (queue != null && queue.isFull() && !hasWaitedBefore)) {
      receiver.accept(createOverloadFailure(change));
      return;
    }
    long sessionId = request.transactionId().sessionId();
    var waiter =
        new RetryWaiter(
            arrivalCount++, getElapsedNanos(), sessionId, claims, queuedClaim, change, receiver);
    waitersByArrivalIndex.put(waiter.arrivalIndex(), waiter);
    queue = getQueue(queuedClaim);
    queue.addWaiter(waiter);
    // Only this waiter can begin a turn now, and nothing it read changed after that revision.
    promoteNextWaiter(queue, change.revision());
  }

  /**
   * Returns true once for a current grant, whose retry must not wait behind new requests. The grant
   * then lasts until it is redeemed.
   */
  boolean tryExpediteRetry(CommitRequest request) {
    return grants.cancelExpiry(request.grantToken());
  }

  /**
   * Ends the turn that {@code request} is the retry of. Returns false if it has no current grant.
   */
  boolean redeemGrant(CommitRequest request) {
    if (request.grantToken() == Conflict.NO_GRANT) {
      return false;
    }
    grants.recordRetry(request, getElapsedNanos());
    return endTurn(request.grantToken());
  }

  /** Returns a queue whose holder would conflict with {@code changes}, if there is one. */
  @Nullable RetryQueue findProtectingQueue(ChangeSet changes) {
    if (queues.isEmpty()) {
      return null;
    }
    for (RowChange change : changes.rowChanges()) {
      RetryQueue queue = findProtectingQueue(Keys.ROW_SPACE, change.key());
      if (queue != null) {
        return queue;
      }
    }
    for (MemberChange change : changes.memberChanges()) {
      RetryQueue queue = findProtectingQueue(change.index().id(), change.buildPosition());
      if (queue != null) {
        return queue;
      }
    }
    return null;
  }

  private @Nullable RetryQueue findProtectingQueue(int space, byte[] position) {
    var nearest = queues.floorEntry(new ReadRange(space, new KeyRange(position, null)));
    return nearest != null
            && nearest.getKey().space() == space
            && nearest.getValue().isProtected(position)
        ? nearest.getValue()
        : null;
  }

  /** Refuses every waiting transaction and deferred write. */
  void close(Failure refusal) {
    grants.clear();
    waitersByArrivalIndex.values().forEach(waiter -> waiter.receiver().accept(refusal));
    for (RetryQueue queue : queues.values()) {
      queue.drainDeferredWrites().forEach(write -> write.refuse(refusal));
    }
  }

  private void promoteNextWaiter(RetryQueue queue, long revision) {
    for (var waiter = queue.pollPromotableWaiter();
        waiter != null;
        waiter = queue.pollPromotableWaiter()) {
      if (getElapsedNanos() - waiter.arrivalNanos() > MAX_WAIT_NANOS) {
        waitersByArrivalIndex.remove(waiter.arrivalIndex());
        waiter.receiver().accept(createOverloadFailure(waiter.change()));
        continue;
      }
      queue.beginPromotion(getElapsedNanos());
      var reservation =
          new Reservation(waiter, queue, waiter.claims().stream().map(this::getQueue).toList());
      reservation.queues().forEach(claimed -> claimed.addReservation(reservation));
      beginTurnIfFirst(reservation, revision);
    }
  }

  private void beginTurnIfFirst(Reservation reservation, long revision) {
    RetryWaiter waiter = reservation.waiter();
    for (RetryQueue queue : reservation.queues()) {
      Reservation nextHolder = queue.findNextHolder();
      if (nextHolder == null || nextHolder.waiter().arrivalIndex() != waiter.arrivalIndex()) {
        return;
      }
    }
    waitersByArrivalIndex.remove(waiter.arrivalIndex());
    Iterator<ReadRange> claims = waiter.claims().iterator();
    reservation.queues().forEach(queue -> queue.beginTurn(claims.next().range()));
    if (!batcher.isApplied(revision)) {
      waiter.receiver().announceRetry(revision);
    }
    batcher.awaitRevision(
        revision, BatchWaiter.of(() -> sendGrant(reservation, revision), waiter.receiver()));
  }

  private void sendGrant(Reservation reservation, long revision) {
    RetryWaiter waiter = reservation.waiter();
    long token = grants.addGrant(reservation, getElapsedNanos());
    RecentChange change = waiter.change();
    waiter.receiver().accept(new Conflict(change.space(), change.position(), revision, token));
  }

  private boolean endTurn(long token) {
    Reservation holder = grants.removeGrant(token);
    if (holder == null) {
      return false;
    }
    for (RetryQueue queue : holder.queues()) {
      queue.drainDeferredWrites().forEach(priorityLane);
    }
    // No new request runs before the priority lane is empty, so none is deferred in between.
    priorityLane.accept(Operation.of(() -> releaseClaims(holder), _ -> {}));
    return true;
  }

  private void releaseClaims(Reservation holder) {
    holder.queues().forEach(RetryQueue::endTurn);
    for (RetryQueue queue : holder.queues()) {
      Reservation nextHolder = queue.findNextHolder();
      if (nextHolder != null) {
        beginTurnIfFirst(nextHolder, pending.getRevision());
      }
    }
    holder.sourceQueue().endPromotion(getElapsedNanos());
    promoteNextWaiter(holder.sourceQueue(), pending.getRevision());
    Iterator<RetryQueue> claimedQueues = holder.queues().iterator();
    for (ReadRange claim : holder.waiter().claims()) {
      if (claimedQueues.next().getLength() == 0) {
        queues.remove(claim);
      }
    }
  }

  private RetryQueue getQueue(ReadRange claim) {
    return queues.computeIfAbsent(claim, _ -> new RetryQueue());
  }

  private int getQueueLength(ReadRange claim) {
    RetryQueue queue = queues.get(claim);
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
