package io.revmirror.server.scheduler;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.server.validation.CostLimitException;
import io.revmirror.server.validation.CostMeter;
import io.revmirror.server.validation.WriteLockedException;

/** Runs operations on the core loop, and passes on those that prove expensive or locked. */
final class CheapLane extends Lane<Operation> {
  private static final long QUANTUM_NANOS = MICROSECONDS.toNanos(50);

  /** The cost that all clients together may commit in a round, whatever the pacer's rate. */
  private static final long UNPACED_COST_NANOS = 2 * Pacer.ROUND_NANOS;

  private static final int MIN_CLIENT_COUNT = 10;

  private final ExpensiveLane expensiveLane;
  private final CostMeter meter;
  private final Pacer pacer;
  private final EventLoop coreLoop;
  private final Runnable onResumed;

  CheapLane(
      ExpensiveLane expensiveLane,
      CostMeter meter,
      Pacer pacer,
      EventLoop coreLoop,
      Runnable onResumed) {
    super(QUANTUM_NANOS);
    this.expensiveLane = expensiveLane;
    this.meter = meter;
    this.pacer = pacer;
    this.coreLoop = coreLoop;
    this.onResumed = onResumed;
  }

  /** Executes the next operation, and returns false if none can run. */
  boolean runNextOperation(long nowNanos) {
    Flow<Operation> flow = queue.selectFlow();
    if (flow == null) {
      return false;
    }
    Operation operation = flow.removeFirst();
    long costNanos = executeOperation(operation, /* hasPriority= */ false, nowNanos);
    flow.deficitNanos -= costNanos;
    long shareNanos = UNPACED_COST_NANOS / Math.max(MIN_CLIENT_COUNT, queue.getFlows().size());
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
    if (!(operation instanceof WriteOperation write)) {
      meter.restart(Long.MAX_VALUE);
      operation.execute();
      return CostMeter.OPERATION_NANOS;
    }
    if (write.isExpired(nowNanos)) {
      write.refuse(OVERLOADED);
      return CostMeter.OPERATION_NANOS;
    }
    meter.restart(CostMeter.MAX_INLINE_NANOS);
    try {
      if (write.isExpensive()) {
        expensiveLane.addOperation(write, hasPriority, nowNanos);
        return CostMeter.OPERATION_NANOS;
      }
      write.execute();
    } catch (CostLimitException _) {
      expensiveLane.addOperation(write, hasPriority, nowNanos);
      return CostMeter.MAX_INLINE_NANOS;
    } catch (WriteLockedException _) {
      expensiveLane.addBlockedOperation(write);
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
            queue.resumeFlow(flow);
            onResumed.run();
          });
    }
  }
}
