package io.revmirror.server.commit;

import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.commit.Conflict;
import io.revmirror.protocol.commit.ReadRange;
import io.revmirror.protocol.runtime.Cancellable;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.server.index.MemberChange;
import io.revmirror.server.state.RecentChange;
import io.revmirror.server.validation.ChangeSet;
import io.revmirror.server.validation.PendingState;
import io.revmirror.server.validation.RowChange;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets transactions that conflict on the same key or range retry one at a time, in FIFO order.
 *
 * <p>A turn begins by sending the withheld conflict reply with a grant. Until the retry arrives or
 * the grant expires, other commits that would change what the holder read are deferred. They run
 * before the next turn, so neither side starves. Grants affect only the order of validation, never
 * its result.
 */
final class RetryScheduler {
  private static final int MAX_WAITER_COUNT = 1 << 16;
  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Limited scans of one entry differ only in their ends, so they share a queue. */
  private static final Comparator<ReadRange> BY_START =
      Comparator.comparingInt(ReadRange::space)
          .thenComparing(read -> read.range().from(), Keys.ORDER);

  private record Grant(ReadRange read, RetryQueue queue, Cancellable expiry) {}

  private final TreeMap<ReadRange, RetryQueue> queues = new TreeMap<>(BY_START);
  private final Map<Long, Grant> grantsByToken = new TreeMap<>();
  private final GrantDurations durations = new GrantDurations();
  private final PendingState pending;
  private final Batcher batcher;
  private final Environment environment;
  private final EventLoop coreLoop;
  private final Consumer<Operation> priorityLane;
  private final long startNanos;
  private long lastToken;
  private int waiterCount;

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
    this.coreLoop = coreLoop;
    this.priorityLane = priorityLane;
    this.startNanos = environment.nanoTime();
  }

  /** Replies to a conflict on {@code read} when its turn comes, or at once with OVERLOADED. */
  void scheduleRetry(
      CommitRequest request, ReadRange read, RecentChange change, Consumer<Message> receiver) {
    RetryQueue queue = queues.get(read);
    boolean hasWaitedBefore = request.grantToken() != Conflict.NO_GRANT;
    if (waiterCount >= MAX_WAITER_COUNT || (queue != null && queue.isFull() && !hasWaitedBefore)) {
      receiver.accept(createOverloadFailure(change));
      return;
    }
    waiterCount++;
    var waiter =
        new RetryQueue.Waiter(
            request.transactionId().sessionId(), read, change, getElapsedNanos(), receiver);
    if (queue != null) {
      queue.addWaiter(waiter);
    } else {
      beginTurn(queues.computeIfAbsent(read, _ -> new RetryQueue()), waiter, change.revision());
    }
  }

  /**
   * Ends the turn that {@code request} is the retry of. Returns false if it has no current grant.
   */
  boolean redeemGrant(CommitRequest request) {
    if (request.grantToken() == Conflict.NO_GRANT) {
      return false;
    }
    durations.recordAttempt(
        request.transactionId().sessionId(), getElapsedNanos() - request.grantToken());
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
    grantsByToken.values().forEach(grant -> grant.expiry().cancel());
    grantsByToken.clear();
    for (RetryQueue queue : queues.values()) {
      queue.endTurn(getElapsedNanos()).forEach(write -> write.refuse(refusal));
      for (var waiter = queue.pollWaiter(); waiter != null; waiter = queue.pollWaiter()) {
        waiter.receiver().accept(refusal);
      }
    }
  }

  private void beginTurn(RetryQueue queue, RetryQueue.Waiter waiter, long revision) {
    queue.beginTurn(waiter, getElapsedNanos());
    batcher.awaitRevision(
        revision, BatchWaiter.of(() -> sendGrant(queue, waiter, revision), waiter.receiver()));
  }

  /** The token is the time of the grant, so that even a late retry tells how long it took. */
  private void sendGrant(RetryQueue queue, RetryQueue.Waiter waiter, long revision) {
    long token = Math.max(lastToken + 1, getElapsedNanos());
    lastToken = token;
    Cancellable expiry =
        coreLoop.schedule(durations.getGrantNanos(waiter.sessionId()), () -> endTurn(token));
    grantsByToken.put(token, new Grant(waiter.read(), queue, expiry));
    RecentChange change = waiter.change();
    waiter.receiver().accept(new Conflict(change.space(), change.position(), revision, token));
  }

  private boolean endTurn(long token) {
    Grant grant = grantsByToken.remove(token);
    if (grant == null) {
      return false;
    }
    waiterCount--;
    grant.expiry().cancel();
    grant.queue().endTurn(getElapsedNanos()).forEach(priorityLane);
    priorityLane.accept(Operation.of(() -> beginNextTurn(grant.read(), grant.queue()), _ -> {}));
    return true;
  }

  private void beginNextTurn(ReadRange read, RetryQueue queue) {
    for (var waiter = queue.pollWaiter(); waiter != null; waiter = queue.pollWaiter()) {
      if (getElapsedNanos() - waiter.arrivalNanos() <= MAX_WAIT_NANOS) {
        beginTurn(queue, waiter, pending.getRevision());
        return;
      }
      waiterCount--;
      waiter.receiver().accept(createOverloadFailure(waiter.change()));
    }
    queues.remove(read);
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
