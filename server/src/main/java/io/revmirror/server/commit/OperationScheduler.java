package io.revmirror.server.commit;

import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.runtime.Cancellable;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides when each operation runs and when the open batch is proposed. One loop task runs the
 * waiting small operations up to a time budget, then one large operation if no small one is left
 * and the pacer allows it.
 */
final class OperationScheduler {
  /** The validation time of one loop task, after which Raft messages get their turn. */
  private static final long MAX_TASK_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** A transaction waits until every large commit before it is applied, so their size is capped. */
  private static final int MAX_UNAPPLIED_LARGE_BYTES = 32 << 10;

  /** How long after the last small operation that cap holds. */
  private static final long SHARING_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** How long a backlog of small operations can hold back the next large one. */
  private static final long MAX_YIELD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final long MAX_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final Failure QUEUE_FULL =
      new Failure(ErrorCode.OVERLOADED, "the leader's commit queue is full");

  private final AdmissionQueue smallOperations = new AdmissionQueue();
  private final AdmissionQueue largeOperations = new AdmissionQueue();
  private final Batcher batcher;
  private final PendingSessions sessions;
  private final BulkPacer pacer;
  private final Environment environment;
  private final EventLoop coreLoop;
  private long unappliedLargeBytes;
  private long sharingEndNanos;
  private long lastLargeNanos;

  /** When the cap stops holding back the next large operation, which guarantees a minimum rate. */
  private long capExpiryNanos;

  private boolean isTaskScheduled;
  private @Nullable Cancellable timer;
  private long timerNanos;
  private boolean isPaused;

  /** The answer to all operations after {@link #close}. */
  private @Nullable Failure closeRefusal;

  OperationScheduler(
      Batcher batcher,
      PendingSessions sessions,
      BulkPacer pacer,
      Environment environment,
      EventLoop coreLoop) {
    this.batcher = batcher;
    this.sessions = sessions;
    this.pacer = pacer;
    this.environment = environment;
    this.coreLoop = coreLoop;
    this.sharingEndNanos = environment.nanoTime();
    this.lastLargeNanos = sharingEndNanos;
  }

  void enqueue(long clientId, long requestBytes, Operation operation) {
    AdmissionQueue queue =
        requestBytes < BulkPacer.MIN_PACED_BYTES ? smallOperations : largeOperations;
    if (closeRefusal != null) {
      operation.refuse(closeRefusal);
    } else if (queue.offer(clientId, requestBytes, operation)) {
      scheduleTask();
    } else {
      operation.refuse(QUEUE_FULL);
    }
  }

  void enqueueWithPriority(Operation operation) {
    smallOperations.addWithPriority(operation);
    scheduleTask();
  }

  void setPaused(boolean paused) {
    isPaused = paused;
    scheduleTask();
  }

  boolean isClosed() {
    return closeRefusal != null;
  }

  void close(Failure refusal) {
    closeRefusal = refusal;
    for (AdmissionQueue queue : List.of(smallOperations, largeOperations)) {
      while (!queue.isEmpty()) {
        queue.removeNext().operation().refuse(refusal);
      }
    }
  }

  /** Arranges for whatever can make progress to run. */
  void scheduleTask() {
    if (isTaskScheduled || !isActive()) {
      return;
    }
    long largeDelayNanos = findLargeDelayNanos();
    if (canExecuteSmall() || batcher.canPropose() || largeDelayNanos == 0) {
      isTaskScheduled = true;
      coreLoop.execute(this::runTask);
    } else if (largeDelayNanos != Long.MAX_VALUE) {
      scheduleTimer(largeDelayNanos);
    }
  }

  private void scheduleTimer(long delayNanos) {
    long dueNanos = environment.nanoTime() + delayNanos;
    if (timer != null) {
      if (timerNanos - dueNanos <= MAX_TASK_NANOS) {
        return;
      }
      timer.cancel();
    }
    timerNanos = dueNanos;
    timer = coreLoop.schedule(delayNanos, this::onTimer);
  }

  private void onTimer() {
    timer = null;
    scheduleTask();
  }

  private void runTask() {
    long clockMillis = sessions.advanceClock();
    long deadlineNanos = environment.nanoTime() + MAX_TASK_NANOS;
    while (isActive() && canExecuteSmall() && environment.nanoTime() - deadlineNanos < 0) {
      executeNext(smallOperations);
      sharingEndNanos = deadlineNanos + SHARING_NANOS;
    }
    long nowNanos = environment.nanoTime();
    boolean mustYield = !smallOperations.isEmpty() && nowNanos - lastLargeNanos < MAX_YIELD_NANOS;
    if (isActive() && !mustYield && findLargeDelayNanos() == 0) {
      executeLargeOperation(nowNanos);
    }
    if (isActive() && batcher.canPropose()) {
      batcher.proposeOpenBatch(clockMillis);
    }
    isTaskScheduled = false;
    scheduleTask();
  }

  private void executeLargeOperation(long startNanos) {
    long costBytes = executeNext(largeOperations);
    lastLargeNanos = startNanos;
    capExpiryNanos = startNanos + (long) (1e9 * costBytes / BulkPacer.MIN_BYTES_PER_SECOND);
    pacer.recordCommit(costBytes, startNanos);
    unappliedLargeBytes += costBytes;
    batcher.awaitOpenBatch(BatchWaiter.of(() -> onLargeApplied(costBytes, startNanos), _ -> {}));
  }

  /**
   * Counts the operation against the cap for as long again, so that transactions get idle loops.
   */
  private void onLargeApplied(long costBytes, long startNanos) {
    coreLoop.schedule(
        Math.min(environment.nanoTime() - startNanos, MAX_GAP_NANOS),
        () -> {
          unappliedLargeBytes -= costBytes;
          scheduleTask();
        });
  }

  private static long executeNext(AdmissionQueue queue) {
    AdmissionQueue.Entry entry = queue.removeNext();
    entry.operation().execute();
    return entry.costBytes();
  }

  private boolean isActive() {
    return closeRefusal == null && !isPaused;
  }

  private boolean canExecuteSmall() {
    return !smallOperations.isEmpty() && batcher.hasCapacity();
  }

  private boolean hasReachedLargeCap() {
    return unappliedLargeBytes >= MAX_UNAPPLIED_LARGE_BYTES
        && environment.nanoTime() - sharingEndNanos < 0;
  }

  /**
   * Returns the time until a large operation can run, or the maximum if time is not the obstacle.
   */
  private long findLargeDelayNanos() {
    if (largeOperations.isEmpty() || !batcher.hasCapacity()) {
      return Long.MAX_VALUE;
    }
    long nowNanos = environment.nanoTime();
    long capDelayNanos = capExpiryNanos - nowNanos;
    return capDelayNanos > 0 && hasReachedLargeCap()
        ? capDelayNanos
        : pacer.requestDelayNanos(nowNanos);
  }
}
