package io.revmirror.server.scheduler;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.engine.disk.DiskTasks;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.server.validation.CostMeter;
import io.revmirror.server.validation.Evaluation;
import io.revmirror.server.validation.PendingState;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Runs expensive operations one at a time: a worker evaluates, and the core loop checks and commits
 * the result. Cheap operations run meanwhile.
 *
 * <p>Liveness: if one of them outdates the {@link Evaluation}, what it read is locked and it is
 * repeated. Only commits that change the locked rows wait, and only for that repetition.
 */
final class ExpensiveLane extends Lane<WriteOperation> {
  private static final long QUANTUM_NANOS = MICROSECONDS.toNanos(500);

  /** Below the client's reply timeout, after which it would have to resolve the outcome. */
  private static final long MAX_WAIT_NANOS = SECONDS.toNanos(3);

  /** A repetition is outdated only if it reads further rows, or if its view expires. */
  private static final int MAX_EVALUATION_COUNT = 8;

  /** A transaction needs the core loop to be validated, and again to be committed. */
  private static final int CORE_LOOP_PASS_COUNT = 2;

  /** Long evaluations delay others too, by their decoding and by the collection of their data. */
  private static final int WORKER_TO_STALL_RATIO = 3;

  private static final class Run {
    final Flow<WriteOperation> flow;
    final WriteOperation operation;
    final long startNanos;
    int evaluationCount;
    long workerNanos;
    @Nullable Evaluation finishedEvaluation;

    Run(Flow<WriteOperation> flow, long startNanos) {
      this.flow = flow;
      this.operation = flow.removeFirst();
      this.startNanos = startNanos;
      flow.isSuspended = true;
    }
  }

  private final List<Operation> blockedOperations = new ArrayList<>();
  private final OperationScheduler scheduler;
  private final PendingState pending;
  private final Pacer pacer;
  private final Environment environment;
  private final EventLoop coreLoop;
  private final Executor worker;
  private @Nullable Run currentRun;

  ExpensiveLane(
      OperationScheduler scheduler,
      PendingState pending,
      Pacer pacer,
      Environment environment,
      EventLoop coreLoop,
      Executor worker) {
    super(QUANTUM_NANOS, coreLoop, scheduler::scheduleTask);
    this.scheduler = scheduler;
    this.pending = pending;
    this.pacer = pacer;
    this.environment = environment;
    this.coreLoop = coreLoop;
    this.worker = worker;
  }

  /** With {@code hasPriority}, {@code operation} overtakes those of its own client only. */
  void addOperation(WriteOperation operation, boolean hasPriority, long nowNanos) {
    queue.addItem(operation.getClientId(), operation, hasPriority, nowNanos);
  }

  /** Holds {@code operation} until the current run has released its locks. */
  void addBlockedOperation(Operation operation) {
    blockedOperations.add(operation);
  }

  @Override
  boolean isOverdue(Flow<WriteOperation> flow, long nowNanos) {
    return flow.getWaitNanos(nowNanos) > MAX_WAIT_NANOS;
  }

  /**
   * Returns the time until {@link #runStep} may run, or the maximum if time is not the obstacle.
   */
  long findDelayNanos() {
    if (currentRun != null) {
      return currentRun.finishedEvaluation != null ? 0 : Long.MAX_VALUE;
    }
    return queue.selectFlow() == null
        ? Long.MAX_VALUE
        : pacer.requestDelayNanos(pending.getPublishedRevision(), environment.nanoTime());
  }

  void runStep() {
    if (currentRun != null) {
      checkEvaluation(currentRun, requireNonNull(currentRun.finishedEvaluation));
    }
    if (currentRun == null && findDelayNanos() == 0) {
      currentRun = new Run(requireNonNull(queue.selectFlow()), environment.nanoTime());
      startEvaluation(currentRun);
    }
  }

  @Override
  void close(Failure refusal) {
    super.close(refusal);
    if (currentRun != null) {
      currentRun.operation.refuse(refusal);
    }
    blockedOperations.forEach(operation -> operation.refuse(refusal));
  }

  private void startEvaluation(Run run) {
    run.evaluationCount++;
    run.finishedEvaluation = null;
    long startNanos = environment.nanoTime();
    run.operation.prepareEvaluation();
    Evaluation evaluation = new Evaluation(pending);
    DiskTasks.handleResult(
        DiskTasks.submitTask(worker, () -> evaluation.run(run.operation::evaluate)),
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
    long decisionStartNanos = environment.nanoTime();
    if (isCurrent && !run.operation.isExpired(decisionStartNanos)) {
      pending.getMeter().restart(Long.MAX_VALUE);
      run.operation.decide(evaluation::getChanges);
    } else {
      run.operation.refuse(OVERLOADED);
    }
    long applyNanos = pending.getRevision() > baseRevision ? evaluation.getApplyNanos() : 0;
    long decisionNanos = environment.nanoTime() - decisionStartNanos;
    // The time covers what the cost model misses. One long sample may be a pause of the process.
    chargeRun(
        run,
        Math.max(
            applyNanos,
            CORE_LOOP_PASS_COUNT * Math.min(decisionNanos, run.flow.lastDecisionNanos)));
    run.flow.lastDecisionNanos = decisionNanos;
    blockedOperations.forEach(scheduler::enqueueWithPriority);
    blockedOperations.clear();
  }

  /** Charges a run that delays the commits after it by {@code stallNanos}. */
  private void chargeRun(Run run, long stallNanos) {
    // A build weighs as much as all clients together, so that it outpaces their inserts.
    boolean isBackfill = run.operation.getClientId() == OperationScheduler.BACKFILL_CLIENT_ID;
    int weight = isBackfill ? Math.max(1, queue.getFlows().size() - 1) : 1;
    run.flow.deficitNanos -=
        (CostMeter.OPERATION_NANOS + Math.max(stallNanos, run.workerNanos)) / weight;
    run.flow.markUsed(environment.nanoTime());
    pacer.chargeExpensiveOperation(pending.getRevision(), stallNanos, run.startNanos);
    queue.resumeFlow(run.flow);
    if (isBackfill) {
      // A step has a bounded size, so a long one has only waited for a processor.
      return;
    }
    long workerStallNanos =
        Math.min(run.workerNanos, run.flow.lastWorkerNanos) / WORKER_TO_STALL_RATIO;
    run.flow.lastWorkerNanos = run.workerNanos;
    pauseFlow(run.flow, pacer.computePauseNanos(Math.max(stallNanos, workerStallNanos)));
  }
}
