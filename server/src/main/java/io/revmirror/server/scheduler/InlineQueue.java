package io.revmirror.server.scheduler;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.server.decision.Committer;
import io.revmirror.server.decision.Decision;
import io.revmirror.server.decision.Operation;
import io.revmirror.server.decision.WriteOperation;
import io.revmirror.server.validation.CostMeter;

/** Runs operations on the core loop, and passes on those that prove expensive or locked. */
final class InlineQueue extends OperationQueue<Operation> {
  private static final long QUANTUM_NANOS = MICROSECONDS.toNanos(50);

  /** The cost that all clients together may commit in a round, whatever the pacer's rate. */
  private static final long UNPACED_COST_NANOS = 3 * Pacer.ROUND_NANOS;

  private static final int MIN_CLIENT_COUNT = 12;

  private final OperationScheduler scheduler;
  private final Committer committer;
  private final CostMeter meter;
  private final Pacer pacer;
  private final EventLoop coreLoop;

  InlineQueue(
      OperationScheduler scheduler,
      Committer committer,
      CostMeter meter,
      Pacer pacer,
      EventLoop coreLoop) {
    super(QUANTUM_NANOS);
    this.scheduler = scheduler;
    this.committer = committer;
    this.meter = meter;
    this.pacer = pacer;
    this.coreLoop = coreLoop;
  }

  /** Executes the next operation, and returns false if none can run. */
  boolean runNextOperation(long nowNanos) {
    Flow<Operation> flow = fairQueue.selectFlow();
    if (flow == null) {
      return false;
    }
    Operation operation = flow.removeFirst();
    long costNanos = executeOperation(operation, /* hasPriority= */ false, nowNanos);
    flow.deficitNanos -= costNanos;
    long shareNanos = UNPACED_COST_NANOS / Math.max(MIN_CLIENT_COUNT, fairQueue.getFlows().size());
    if (flow.addRoundCost(costNanos, nowNanos) > shareNanos) {
      paceFlow(flow, costNanos, nowNanos);
    } else if (flow.previousRoundCostNanos <= shareNanos
        && operation instanceof WriteOperation write) {
      // The latency of a paced client would only show its own pacing.
      pacer.recordOrdinaryCommit(write.getClientId(), write.getClientLatencyNanos());
    }
    return true;
  }

  /** Returns the cost that {@code operation} had on the core loop. */
  long executeOperation(Operation operation, boolean hasPriority, long nowNanos) {
    return switch (operation) {
      case WriteOperation write -> executeWrite(write, hasPriority, nowNanos);
      case Operation.Task task -> {
        meter.restart(Long.MAX_VALUE);
        task.action().run();
        yield CostMeter.OPERATION_NANOS;
      }
    };
  }

  private long executeWrite(WriteOperation write, boolean hasPriority, long nowNanos) {
    if (write.isExpired(nowNanos)) {
      write.refuse(OVERLOADED);
      return CostMeter.OPERATION_NANOS;
    }
    if (write.isExpensive()) {
      scheduler.requeueOperation(write, Decision.Postponed.TOO_EXPENSIVE, hasPriority);
      return CostMeter.OPERATION_NANOS;
    }
    meter.restart(CostMeter.MAX_INLINE_NANOS);
    if (committer.decideInline(write) instanceof Decision.Postponed reason) {
      scheduler.requeueOperation(write, reason, hasPriority);
      if (reason == Decision.Postponed.TOO_EXPENSIVE) {
        return CostMeter.MAX_INLINE_NANOS;
      }
    }
    return CostMeter.OPERATION_NANOS + Math.max(write.getEstimatedNanos(), meter.getCostNanos());
  }

  /** A flood of cheap commits is a bulk job too, and would make the mirrors stale. */
  private void paceFlow(Flow<Operation> flow, long costNanos, long nowNanos) {
    pacer.chargeCost(costNanos, nowNanos);
    long delayNanos =
        Math.min(pacer.requestDelayNanos(nowNanos), flow.getRemainingRoundNanos(nowNanos));
    if (delayNanos > 0) {
      flow.isSuspended = true;
      coreLoop.schedule(
          delayNanos,
          () -> {
            fairQueue.resumeFlow(flow);
            scheduler.scheduleTask();
          });
    }
  }
}
