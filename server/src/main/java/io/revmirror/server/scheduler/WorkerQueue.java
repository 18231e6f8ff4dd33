package io.revmirror.server.scheduler;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.revmirror.engine.disk.DiskTasks;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.server.decision.Committer;
import io.revmirror.server.decision.Decision;
import io.revmirror.server.decision.Operation;
import io.revmirror.server.decision.WriteOperation;
import io.revmirror.server.validation.CostMeter;
import io.revmirror.server.validation.Evaluation;
import io.revmirror.server.validation.PendingState;
import io.revmirror.server.validation.ValidationResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs expensive operations one at a time: a worker evaluates, and the core loop checks and commits
 * the result. Cheap operations run meanwhile.
 *
 * <p>Liveness: if one of them outdates the {@link Evaluation}, what it read is locked and it is
 * repeated. Only commits that change the locked rows wait, and only for that repetition.
 */
final class WorkerQueue extends OperationQueue<WriteOperation> {
  private static final long QUANTUM_NANOS = MICROSECONDS.toNanos(500);

  /** A repetition is outdated only if it reads further rows, or if its view expires. */
  private static final int MAX_EVALUATION_COUNT = 8;

  /** An evaluation runs beside other commits, and delays them only by its decoding and garbage. */
  private static final int EVALUATION_DIVISOR = 3;

  private static final class Run {
    final Flow<WriteOperation> flow;
    final WriteOperation operation;
    final boolean isRetry;
    final long startNanos;
    int evaluationCount;
    long workerNanos;
    @Nullable Evaluation finishedEvaluation;

    Run(Flow<WriteOperation> flow, WriteOperation operation, boolean isRetry, long startNanos) {
      this.flow = flow;
      this.operation = operation;
      this.isRetry = isRetry;
      this.startNanos = startNanos;
      flow.isSuspended = true;
    }
  }

  private final List<Operation> blockedOperations = new ArrayList<>();

  /**
   * Operations whose first attempt has waited for the pacer. Waiting again would age their reads.
   */
  private final Queue<WriteOperation> retries = new ArrayDeque<>();

  private final OperationScheduler scheduler;
  private final Committer committer;
  private final PendingState pending;
  private final Pacer pacer;
  private final Environment environment;
  private final EventLoop coreLoop;
  private final Executor worker;
  private @Nullable Run currentRun;

  WorkerQueue(
      OperationScheduler scheduler,
      Committer committer,
      PendingState pending,
      Pacer pacer,
      Environment environment,
      EventLoop coreLoop,
      Executor worker) {
    super(QUANTUM_NANOS);
    this.scheduler = scheduler;
    this.committer = committer;
    this.pending = pending;
    this.pacer = pacer;
    this.environment = environment;
    this.coreLoop = coreLoop;
    this.worker = worker;
  }

  void addOperation(WriteOperation operation, boolean hasPriority, long nowNanos) {
    if (hasPriority) {
      retries.add(operation);
    } else {
      fairQueue.addItem(operation.getClientId(), operation, nowNanos);
    }
  }

  /** Holds {@code operation} until the current run has released its locks. */
  void addBlockedOperation(Operation operation) {
    blockedOperations.add(operation);
  }

  /**
   * Returns the time until {@link #runStep} may run, or the maximum if time is not the obstacle.
   */
  long findDelayNanos() {
    if (currentRun != null) {
      return currentRun.finishedEvaluation != null ? 0 : Long.MAX_VALUE;
    }
    if (!retries.isEmpty()) {
      return 0;
    }
    return fairQueue.selectFlow() == null
        ? Long.MAX_VALUE
        : pacer.requestDelayNanos(pending.getPublishedRevision(), environment.nanoTime());
  }

  void runStep() {
    if (currentRun != null) {
      checkEvaluation(currentRun, requireNonNull(currentRun.finishedEvaluation));
    }
    if (currentRun == null && findDelayNanos() == 0) {
      currentRun = selectNextRun(environment.nanoTime());
      startEvaluation(currentRun);
    }
  }

  @Override
  void close(Failure refusal) {
    super.close(refusal);
    if (currentRun != null) {
      currentRun.operation.refuse(refusal);
    }
    retries.forEach(operation -> operation.refuse(refusal));
    blockedOperations.forEach(operation -> operation.refuse(refusal));
  }

  private Run selectNextRun(long nowNanos) {
    WriteOperation retry = retries.poll();
    if (retry != null) {
      return new Run(fairQueue.getFlow(retry.getClientId(), nowNanos), retry, true, nowNanos);
    }
    Flow<WriteOperation> flow = requireNonNull(fairQueue.selectFlow());
    return new Run(flow, flow.removeFirst(), false, nowNanos);
  }

  private void startEvaluation(Run run) {
    run.evaluationCount++;
    run.finishedEvaluation = null;
    long startNanos = environment.nanoTime();
    Function<PendingState, ValidationResult> evaluator =
        committer.beginWorkerEvaluation(run.operation);
    Evaluation evaluation = new Evaluation(pending);
    DiskTasks.handleResult(
        DiskTasks.submitTask(worker, () -> evaluation.run(evaluator)),
        coreLoop,
        finished -> {
          run.finishedEvaluation = finished;
          run.workerNanos += Math.max(finished.getCostNanos(), environment.nanoTime() - startNanos);
          scheduler.scheduleTask();
        },
        error -> {
          throw new IllegalStateException("the evaluation of an operation failed", error);
        });
  }

  private void checkEvaluation(Run run, Evaluation evaluation) {
    Evaluation.Validity validity = evaluation.checkValidity();
    if (validity == Evaluation.Validity.UNDECIDED) {
      return;
    }
    long baseRevision = pending.getRevision();
    boolean isCurrent =
        validity == Evaluation.Validity.CURRENT && run.operation.canFollowRevision(baseRevision);
    if (!isCurrent && run.evaluationCount < MAX_EVALUATION_COUNT) {
      evaluation.lockDependencies();
      startEvaluation(run);
      return;
    }
    currentRun = null;
    pending.endEvaluation();
    if (isCurrent && !run.operation.isExpired(environment.nanoTime())) {
      pending.getMeter().restart(Long.MAX_VALUE);
      if (committer.decideEvaluated(run.operation, evaluation)
          instanceof Decision.Postponed reason) {
        scheduler.requeueOperation(run.operation, reason, run.isRetry);
      }
    } else {
      run.operation.refuse(OVERLOADED);
    }
    chargeRun(run, computeCostNanos(run, evaluation, pending.getRevision() > baseRevision));
    blockedOperations.forEach(scheduler::enqueueWithPriority);
    blockedOperations.clear();
  }

  /** A retry that fails again is free, or a chain of them would keep all others waiting. */
  private static long computeCostNanos(Run run, Evaluation evaluation, boolean hasCommitted) {
    long evaluationNanos = evaluation.getCostNanos() / EVALUATION_DIVISOR;
    if (hasCommitted) {
      return Math.max(evaluation.getApplyNanos(), evaluationNanos);
    }
    return run.isRetry ? 0 : evaluationNanos;
  }

  private void chargeRun(Run run, long costNanos) {
    // A build weighs as much as all clients together, so that it outpaces their inserts.
    boolean isBackfill = run.operation.getClientId() == OperationScheduler.BACKFILL_CLIENT_ID;
    int weight = isBackfill ? Math.max(1, fairQueue.getFlows().size() - 1) : 1;
    run.flow.deficitNanos -=
        (CostMeter.OPERATION_NANOS + Math.max(costNanos, run.workerNanos)) / weight;
    run.flow.markUsed(environment.nanoTime());
    pacer.chargeExpensiveOperation(pending.getRevision(), costNanos, run.startNanos);
    fairQueue.resumeFlow(run.flow);
  }
}
