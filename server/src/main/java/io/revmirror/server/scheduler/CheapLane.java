package io.revmirror.server.scheduler;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.server.validation.CostLimitException;
import io.revmirror.server.validation.CostMeter;
import io.revmirror.server.validation.WriteLockedException;

/** Runs operations on the core loop, and passes on those that prove expensive or locked. */
final class CheapLane extends Lane<Operation> {
  private static final long QUANTUM_NANOS = MICROSECONDS.toNanos(50);

  // A burst or a stall is absorbed. In a standing queue, reads would age until most conflict.
  private static final long MAX_BURST_NANOS = SECONDS.toNanos(2);
  private static final long MAX_STANDING_DELAY_NANOS = MILLISECONDS.toNanos(100);

  private final ExpensiveLane expensiveLane;
  private final CostMeter meter;
  private final Pacer pacer;

  CheapLane(
      ExpensiveLane expensiveLane,
      CostMeter meter,
      Pacer pacer,
      EventLoop coreLoop,
      Runnable onReady) {
    super(QUANTUM_NANOS, coreLoop, onReady);
    this.expensiveLane = expensiveLane;
    this.meter = meter;
    this.pacer = pacer;
  }

  @Override
  boolean isOverdue(Flow<Operation> flow, long nowNanos) {
    return flow.getBacklogNanos(nowNanos) > MAX_BURST_NANOS
        && flow.getWaitNanos(nowNanos) > MAX_STANDING_DELAY_NANOS;
  }

  /** Executes or refuses the next operation, and returns false if none can run. */
  boolean runNextOperation(long nowNanos) {
    Flow<Operation> flow = queue.selectFlow();
    if (flow == null) {
      return false;
    }
    if (isOverdue(flow, nowNanos)) {
      flow.dropFirst().refuse(OVERLOADED);
      return true;
    }
    long costNanos = executeOperation(flow.removeFirst(), /* hasPriority= */ false, nowNanos);
    flow.deficitNanos -= costNanos;
    pauseFlow(flow, pacer.chargeCheapOperation(flow, costNanos, queue.getFlows().size(), nowNanos));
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
}
