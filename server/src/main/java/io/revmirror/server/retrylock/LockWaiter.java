package io.revmirror.server.retrylock;

import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.commit.Conflict;
import io.revmirror.protocol.runtime.Cancellable;
import io.revmirror.server.state.RecentChange;
import io.revmirror.server.validation.SortedReads;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A transaction whose conflict reply is withheld until it holds its locks. */
final class LockWaiter {
  /**
   * Transactions that have waited before go first, by their deadlines. The others follow in the
   * order of their conflicts.
   */
  static final Comparator<LockWaiter> PROMOTION_ORDER =
      (first, second) -> {
        int order = Long.compare(first.priorityDeadlineNanos, second.priorityDeadlineNanos);
        return order != 0 ? order : Long.compare(first.sequenceNumber, second.sequenceNumber);
      };

  final long sessionId;
  final RetryEstimate estimate;

  /** The keys and ranges that it locks, by their starts. */
  final List<LockRange> ranges;

  /** What {@link LockRanges#ALL_READS} stands for, if it locks that. */
  final @Nullable SortedReads allReads;

  /** The change that it conflicted with. */
  final RecentChange change;

  /** Whether it has conflicted although its last retry lock was current. */
  final boolean isEscalated;

  final ReplyReceiver receiver;

  /** The queue in which it waits to be promoted. */
  LockQueue queue;

  /** Whether it has neither acquired its locks nor been answered. */
  private boolean isWaiting = true;

  private final long priorityDeadlineNanos;
  private final long sequenceNumber;
  private final long initialPromotionCount;
  private @Nullable Cancellable timeout;

  LockWaiter(
      CommitRequest request,
      long sequenceNumber,
      RetryEstimate estimate,
      List<LockRange> ranges,
      @Nullable SortedReads allReads,
      RecentChange change,
      boolean isEscalated,
      ReplyReceiver receiver,
      LockQueue queue) {
    this.sessionId = request.transactionId().sessionId();
    this.priorityDeadlineNanos =
        request.grantToken() == Conflict.NO_GRANT ? Long.MAX_VALUE : estimate.deadlineNanos();
    this.sequenceNumber = sequenceNumber;
    this.estimate = estimate;
    this.ranges = ranges;
    this.allReads = allReads;
    this.change = change;
    this.isEscalated = isEscalated;
    this.receiver = receiver;
    this.queue = queue;
    this.initialPromotionCount = queue.getPromotionCount();
  }

  /** Returns how many waiters were promoted while this one, which is not parked, has waited. */
  long countPredecessors() {
    return queue.getPromotionCount() - initialPromotionCount;
  }

  void setTimeout(Cancellable timeout) {
    this.timeout = timeout;
  }

  boolean isWaiting() {
    return isWaiting;
  }

  /** Ends the wait, and returns whether it had a timeout. */
  boolean endWait() {
    isWaiting = false;
    if (timeout != null) {
      timeout.cancel();
    }
    return timeout != null;
  }
}
