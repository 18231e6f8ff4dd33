package io.revmirror.server.scheduler;

import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.runtime.Cancellable;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.server.batch.Batcher;
import io.revmirror.server.decision.Committer;
import io.revmirror.server.decision.Decision;
import io.revmirror.server.decision.Operation;
import io.revmirror.server.decision.WriteOperation;
import io.revmirror.server.session.PendingSessions;
import io.revmirror.server.validation.PendingState;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides when each operation runs and when the open batch is proposed. One loop task takes one
 * step in the {@link WorkerQueue}, and then runs the {@link InlineQueue} up to a time budget, so
 * neither can starve the other. Priority operations precede both, which the retry locks rely on.
 */
public final class OperationScheduler {
  /** The client of index backfills. */
  public static final long BACKFILL_CLIENT_ID = Long.MIN_VALUE;

  /** The validation time of one loop task, after which Raft messages get their turn. */
  private static final long MAX_TASK_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private static final long TIMER_SLACK_NANOS = TimeUnit.MICROSECONDS.toNanos(100);

  private static final Failure NO_QUORUM =
      new Failure(
          ErrorCode.NO_QUORUM,
          "no majority of the voters can store writes: their disks are stalled, or they are catching up");

  private final Queue<Operation> priorityOperations = new ArrayDeque<>();
  private final InlineQueue inlineQueue;
  private final WorkerQueue workerQueue;
  private final Batcher batcher;
  private final PendingSessions sessions;
  private final Environment environment;
  private final EventLoop coreLoop;

  private boolean isTaskScheduled;
  private @Nullable Cancellable timer;
  private long timerNanos;
  private boolean isPaused;
  private boolean isQuorumLost;

  /** The answer to all operations after {@link #close}. */
  private @Nullable Failure closeRefusal;

  public OperationScheduler(
      Committer committer,
      Batcher batcher,
      PendingSessions sessions,
      PendingState pending,
      Pacer pacer,
      Environment environment,
      EventLoop coreLoop,
      Executor worker) {
    this.batcher = batcher;
    this.sessions = sessions;
    this.environment = environment;
    this.coreLoop = coreLoop;
    workerQueue = new WorkerQueue(this, committer, pending, pacer, environment, coreLoop, worker);
    inlineQueue = new InlineQueue(this, committer, pending.getMeter(), pacer, coreLoop);
  }

  public void enqueue(long clientId, Operation operation) {
    if (closeRefusal != null) {
      operation.refuse(closeRefusal);
    } else if (operation instanceof WriteOperation write && write.isExpensive()) {
      workerQueue.addOperation(write, /* hasPriority= */ false, environment.nanoTime());
    } else {
      inlineQueue.fairQueue.addItem(clientId, operation, environment.nanoTime());
    }
    scheduleTask();
  }

  /** Refuses the operations that have waited too long. Call it periodically. */
  public void tick() {
    Failure outageRefusal = isQuorumLost ? NO_QUORUM : null;
    inlineQueue.refuseOverdueOperations(environment.nanoTime(), outageRefusal);
    workerQueue.refuseOverdueOperations(environment.nanoTime(), outageRefusal);
    scheduleTask();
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

  /** While it is set, each {@link #tick} refuses what is queued. The scheduler must be paused. */
  public void setQuorumLost(boolean isLost) {
    isQuorumLost = isLost;
  }

  public boolean isClosed() {
    return closeRefusal != null;
  }

  public void close(Failure refusal) {
    closeRefusal = refusal;
    while (!priorityOperations.isEmpty()) {
      priorityOperations.remove().refuse(refusal);
    }
    inlineQueue.close(refusal);
    workerQueue.close(refusal);
  }

  /** Arranges for whatever can make progress to run. */
  public void scheduleTask() {
    if (isTaskScheduled || !isActive()) {
      return;
    }
    long delayNanos = Math.min(findWorkerDelayNanos(), batcher.findProposalDelayNanos());
    if (canRunInlineOperation() || delayNanos == 0) {
      isTaskScheduled = true;
      coreLoop.execute(this::runTask);
    } else if (delayNanos != Long.MAX_VALUE) {
      scheduleTimer(delayNanos);
    }
  }

  /** Puts a postponed {@code operation} where it waits for its next evaluation. */
  void requeueOperation(WriteOperation operation, Decision.Postponed reason, boolean hasPriority) {
    switch (reason) {
      case TOO_EXPENSIVE ->
          workerQueue.addOperation(operation, hasPriority, environment.nanoTime());
      case EVALUATION_LOCK -> workerQueue.addBlockedOperation(operation);
      case RETRY_LOCK -> {} // It returns through enqueueWithPriority.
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
    runOperations(/* priorityOnly= */ true);
    if (isActive() && priorityOperations.isEmpty() && findWorkerDelayNanos() == 0) {
      workerQueue.runStep();
    }
    runOperations(/* priorityOnly= */ false);

    if (isActive() && batcher.findProposalDelayNanos() == 0) {
      batcher.proposeOpenBatch(clockMillis);
    }
    isTaskScheduled = false;
    scheduleTask();
  }

  private void runOperations(boolean priorityOnly) {
    long startNanos = environment.nanoTime();
    for (long nowNanos = startNanos;
        isActive() && batcher.hasCapacity() && nowNanos - startNanos < MAX_TASK_NANOS;
        nowNanos = environment.nanoTime()) {
      if (!priorityOperations.isEmpty()) {
        inlineQueue.executeOperation(
            priorityOperations.remove(), /* hasPriority= */ true, nowNanos);
      } else if (priorityOnly || !inlineQueue.runNextOperation(nowNanos)) {
        return;
      }
    }
  }

  private boolean isActive() {
    return closeRefusal == null && !isPaused;
  }

  private boolean canRunInlineOperation() {
    return batcher.hasCapacity()
        && (!priorityOperations.isEmpty() || inlineQueue.fairQueue.selectFlow() != null);
  }

  private long findWorkerDelayNanos() {
    return batcher.hasCapacity() ? workerQueue.findDelayNanos() : Long.MAX_VALUE;
  }
}
