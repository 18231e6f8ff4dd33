package io.revmirror.server.scheduler;

import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.runtime.Cancellable;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.server.batch.Batcher;
import io.revmirror.server.commit.IndexBackfill;
import io.revmirror.server.lease.LeaseManager;
import io.revmirror.server.session.PendingSessions;
import io.revmirror.server.validation.PendingState;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when each operation runs and when the open batch is proposed. One loop task runs one
 * large operation, if the {@link BulkPacer} and the {@link BulkWindow} allow it, and then the
 * waiting small operations up to a time budget. Neither kind can therefore starve the other.
 * Priority operations precede both, which the {@link LeaseManager} relies on.
 */
public final class OperationScheduler {
  /** The validation time of one loop task, after which Raft messages get their turn. */
  private static final long MAX_TASK_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private static final long TIMER_SLACK_NANOS = TimeUnit.MICROSECONDS.toNanos(100);

  private static final Failure QUEUE_FULL =
      new Failure(ErrorCode.OVERLOADED, "the leader's commit queue is full");

  private final AdmissionQueue smallOperations = new AdmissionQueue();
  private final AdmissionQueue largeOperations = new AdmissionQueue();
  private final Queue<Operation> priorityOperations = new ArrayDeque<>();
  private final OverloadDetector overload = new OverloadDetector();
  private final Batcher batcher;
  private final PendingSessions sessions;
  private final PendingState pending;
  private final IndexBackfill backfill;
  private final BulkPacer pacer;
  private final BulkWindow window = new BulkWindow();
  private final Environment environment;
  private final EventLoop coreLoop;

  private boolean isTaskScheduled;
  private @Nullable Cancellable timer;
  private long timerNanos;
  private boolean isPaused;

  /** The answer to all operations after {@link #close}. */
  private @Nullable Failure closeRefusal;

  public OperationScheduler(
      Batcher batcher,
      PendingSessions sessions,
      PendingState pending,
      IndexBackfill backfill,
      BulkPacer pacer,
      Environment environment,
      EventLoop coreLoop) {
    this.batcher = batcher;
    this.sessions = sessions;
    this.pending = pending;
    this.backfill = backfill;
    this.pacer = pacer;
    this.environment = environment;
    this.coreLoop = coreLoop;
  }

  public void enqueue(long clientId, long requestBytes, Operation operation) {
    AdmissionQueue queue =
        requestBytes < BulkPacer.MIN_PACED_BYTES ? smallOperations : largeOperations;
    long nowNanos = environment.nanoTime();
    if (smallOperations.isEmpty()) {
      overload.beginBacklog(nowNanos);
    }
    if (closeRefusal != null) {
      operation.refuse(closeRefusal);
    } else if (queue.offer(clientId, requestBytes, operation, nowNanos)) {
      scheduleTask();
    } else {
      operation.refuse(QUEUE_FULL);
    }
  }

  /** Queues work that was admitted earlier, behind only other such work. */
  public void enqueueWithPriority(Operation operation) {
    priorityOperations.add(operation);
    scheduleTask();
  }

  public void setPaused(boolean paused) {
    isPaused = paused;
    scheduleTask();
  }

  public boolean isClosed() {
    return closeRefusal != null;
  }

  public void close(Failure refusal) {
    closeRefusal = refusal;
    while (!priorityOperations.isEmpty()) {
      priorityOperations.remove().refuse(refusal);
    }
    for (AdmissionQueue queue : List.of(smallOperations, largeOperations)) {
      while (!queue.isEmpty()) {
        queue.removeNext().operation().refuse(refusal);
      }
    }
  }

  /** Arranges for whatever can make progress to run. */
  public void scheduleTask() {
    if (isTaskScheduled || !isActive()) {
      return;
    }
    long delayNanos = Math.min(findLargeDelayNanos(), batcher.findProposalDelayNanos());
    if (canExecuteSmall() || delayNanos == 0) {
      isTaskScheduled = true;
      coreLoop.execute(this::runTask);
    } else if (delayNanos != Long.MAX_VALUE) {
      scheduleTimer(delayNanos);
    }
  }

  private void scheduleTimer(long delayNanos) {
    long dueNanos = environment.nanoTime() + delayNanos;
    if (timer != null) {
      if (timerNanos - dueNanos <= TIMER_SLACK_NANOS) {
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
    executeSmallOperationsWhile(() -> !priorityOperations.isEmpty());
    if (isActive() && priorityOperations.isEmpty() && findLargeDelayNanos() == 0) {
      executeLargeOperation();
    }
    executeSmallOperationsWhile(() -> true);
    if (isActive() && batcher.findProposalDelayNanos() == 0) {
      batcher.proposeOpenBatch(clockMillis);
    }
    isTaskScheduled = false;
    scheduleTask();
  }

  private void executeSmallOperationsWhile(BooleanSupplier condition) {
    long startNanos = environment.nanoTime();
    while (isActive()
        && condition.getAsBoolean()
        && canExecuteSmall()
        && environment.nanoTime() - startNanos < MAX_TASK_NANOS) {
      executeSmallOperation(startNanos);
    }
  }

  private void executeLargeOperation() {
    long startNanos = environment.nanoTime();
    long costBytes;
    if (largeOperations.isEmpty() || backfill.isStepDue()) {
      costBytes = backfill.executeStep();
    } else {
      AdmissionQueue.Entry entry = largeOperations.removeNext();
      entry.operation().execute();
      costBytes = entry.costBytes();
      backfill.addCredit(costBytes);
    }
    pacer.recordCommit(costBytes, startNanos);
    window.addOperation(pending.getRevision(), costBytes);
  }

  private void executeSmallOperation(long nowNanos) {
    if (!priorityOperations.isEmpty()) {
      priorityOperations.remove().execute();
      return;
    }
    AdmissionQueue.Entry entry = smallOperations.removeNext();
    if (overload.shouldRefuse(entry.arrivalNanos(), nowNanos)) {
      entry.operation().refuse(QUEUE_FULL);
    } else {
      entry.operation().execute();
    }
  }

  private boolean isActive() {
    return closeRefusal == null && !isPaused;
  }

  private boolean canExecuteSmall() {
    return !(priorityOperations.isEmpty() && smallOperations.isEmpty()) && batcher.hasCapacity();
  }

  /**
   * Returns the time until a large operation can run, or the maximum if time is not the obstacle.
   */
  private long findLargeDelayNanos() {
    if ((largeOperations.isEmpty() && !backfill.hasWork())
        || !batcher.hasCapacity()
        || !window.hasCapacity(pending.getPublishedRevision())) {
      return Long.MAX_VALUE;
    }
    return pacer.requestDelayNanos(environment.nanoTime());
  }
}
