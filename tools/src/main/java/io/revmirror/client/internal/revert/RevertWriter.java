package io.revmirror.client.internal.revert;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.client.Client;
import io.revmirror.client.CommitResult;
import io.revmirror.client.ConflictException;
import io.revmirror.client.RejectedException;
import io.revmirror.client.TransactionOptions;
import io.revmirror.client.UnavailableException;
import io.revmirror.client.View;
import io.revmirror.client.internal.Futures;
import io.revmirror.client.internal.transaction.ReadRevisionSource;
import io.revmirror.protocol.ErrorCode;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;

/**
 * Commits the pending rows of a {@link RevertPlan}. A rejected commit is repeated as two halves.
 *
 * <p>Commits that validate ranges would conflict with each other, so each of them starts once the
 * plan has seen the previous one.
 */
public final class RevertWriter {
  private static final int TARGET_COMMIT_BYTES = 32 << 10;
  private static final int MAX_COMMITS_IN_FLIGHT = 16;
  private static final long RETRY_DELAY_MILLIS = 500;
  private static final int MAX_OVERLOAD_RETRIES = 120;
  private static final int MAX_CONFLICT_RETRIES = 5;
  private static final long STREAM_TIMEOUT_NANOS = SECONDS.toNanos(1);

  /** The rejections that depend on single rows. */
  private static final Set<ErrorCode> ROW_REJECTIONS =
      Set.of(
          ErrorCode.UNIQUE_VIOLATION,
          ErrorCode.INVALID_VALUE,
          ErrorCode.COMMIT_TOO_LARGE,
          ErrorCode.LIMIT_EXCEEDED,
          ErrorCode.GUARD_FAILED);

  private final Client client;
  private final TransactionOptions options;
  private final RevertPlan plan;
  private final Runnable streamCheck;
  private final AtomicLong revision = new AtomicLong();

  /** {@code streamCheck} throws if the stream that advances {@code plan} has ended. */
  public RevertWriter(
      Client client, TransactionOptions options, RevertPlan plan, Runnable streamCheck) {
    this.streamCheck = streamCheck;
    this.client = client;
    this.options = options;
    this.plan = plan;
  }

  /**
   * Returns the revision of the last commit, or 0. No commit is in flight when it returns or
   * throws.
   *
   * @param progressListener receives the number of rows processed so far
   */
  public long writeRows(LongConsumer progressListener) {
    List<RowRestore> restores = plan.listRestores();
    RestoreOrder order =
        RestoreOrder.computeOrder(restores, client.readFresh(View::listIndexes).value());
    AtomicLong processedCount = new AtomicLong();
    IntConsumer onCommit = rowCount -> progressListener.accept(processedCount.addAndGet(rowCount));
    int maxInFlight = plan.hasWatchedRanges(restores) ? 1 : MAX_COMMITS_IN_FLIGHT;
    commitConcurrently(order.independentGroups(), maxInFlight, onCommit);
    commitConcurrently(order.dependentGroups(), 1, onCommit);
    return revision.get();
  }

  private void commitConcurrently(
      List<List<RowRestore>> groups, int maxInFlight, IntConsumer onCommit) {
    Deque<CompletableFuture<Integer>> inFlight = new ArrayDeque<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      int startIndex = 0;
      while (startIndex < groups.size() || !inFlight.isEmpty()) {
        if (startIndex < groups.size() && inFlight.size() < maxInFlight) {
          List<List<RowRestore>> part =
              groups.subList(startIndex, findEndIndex(groups, startIndex));
          inFlight.add(CompletableFuture.supplyAsync(() -> commitGroups(part), executor));
          startIndex += part.size();
        } else {
          onCommit.accept(Futures.joinFuture(inFlight.remove()));
        }
      }
    }
  }

  /** Rows of one original commit stay together, up to four times the target size. */
  private static int findEndIndex(List<List<RowRestore>> groups, int startIndex) {
    long byteCount = 0;
    int index = startIndex;
    while (index < groups.size()
        && (byteCount < TARGET_COMMIT_BYTES
            || (byteCount < 4L * TARGET_COMMIT_BYTES
                && groups.get(index).getFirst().expectedRevision
                    == groups.get(index - 1).getFirst().expectedRevision))) {
      for (RowRestore restore : groups.get(index++)) {
        byteCount += restore.estimateBytes();
      }
    }
    return index;
  }

  private int commitGroups(List<List<RowRestore>> groups) {
    List<RowRestore> restores = groups.stream().flatMap(List::stream).toList();
    try {
      commitRestores(restores);
    } catch (RejectedException e) {
      if (!ROW_REJECTIONS.contains(e.getCode())) {
        throw e;
      }
      if (groups.size() == 1) {
        plan.markRejected(restores, String.valueOf(e.getMessage()));
      } else {
        commitGroups(groups.subList(0, groups.size() / 2));
        commitGroups(groups.subList(groups.size() / 2, groups.size()));
      }
    }
    return restores.size();
  }

  /** After a conflict, the body runs again without the rows that the stream has reported since. */
  private void commitRestores(List<RowRestore> restores) {
    if (plan.hasWatchedRanges(restores)) {
      waitForStream(revision.get());
    }
    int conflictCount = 0;
    for (int retryCount = 0; ; retryCount++) {
      try {
        CommitResult<List<RowRestore>> commit = runTransaction(restores);
        plan.markReverted(commit.value());
        revision.accumulateAndGet(commit.revision(), Math::max);
        return;
      } catch (ConflictException e) {
        if (++conflictCount > MAX_CONFLICT_RETRIES) {
          throw e;
        }
        waitForStream(client.readFresh(View::getRevision).revision());
      } catch (UnavailableException e) {
        if (e.getCode() != ErrorCode.OVERLOADED
            || retryCount >= MAX_OVERLOAD_RETRIES
            || Thread.currentThread().isInterrupted()) {
          throw e;
        }
        LockSupport.parkNanos(MILLISECONDS.toNanos(RETRY_DELAY_MILLIS));
      }
    }
  }

  /**
   * The leader delays other writes to the ranges of a transaction that keeps conflicting. A retry
   * from the current revision therefore succeeds on a busy store too.
   */
  private CommitResult<List<RowRestore>> runTransaction(List<RowRestore> restores) {
    AtomicBoolean isRetry = new AtomicBoolean();
    return client.transact(
        options,
        transaction -> {
          if (isRetry.getAndSet(true)) {
            // This opens a view, and the leader then validates from that view's revision.
            long readRevision = ((ReadRevisionSource) transaction).getReadRevision();
            if (!plan.waitForRevision(readRevision, STREAM_TIMEOUT_NANOS)) {
              throw new ConflictException("the revert has not received revision " + readRevision);
            }
          }
          return plan.addWrites(transaction, restores);
        });
  }

  private void waitForStream(long minRevision) {
    while (!plan.waitForRevision(minRevision, STREAM_TIMEOUT_NANOS)) {
      streamCheck.run();
    }
  }
}
