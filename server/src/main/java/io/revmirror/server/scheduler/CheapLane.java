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

  /**
   * The limit while the loop is saturated. A conflict and its retry cost several commits, so with
   * older reads it would stay saturated at half of its capacity. See journal/commit-cost.md.
   */
  private static final long MAX_SATURATED_DELAY_NANOS = MILLISECONDS.toNanos(10);

  private static final long MAX_SATURATED_BURST_NANOS = MILLISECONDS.toNanos(250);
  private static final long MAX_SATURATION_NANOS = SECONDS.toNanos(3);

  private final ExpensiveLane expensiveLane;
  private final CostMeter meter;
  private final Pacer pacer;

  /** Rises with the time in which loop tasks use their whole budget, and falls with all other. */
  private long saturatedNanos;

  private long lastTaskNanos;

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
    boolean isSaturated = saturatedNanos > MAX_BURST_NANOS;
    return flow.getBacklogNanos(nowNanos)
            > (isSaturated ? MAX_SATURATED_BURST_NANOS : MAX_BURST_NANOS)
        && flow.getWaitNanos(nowNanos)
            > (isSaturated ? MAX_SATURATED_DELAY_NANOS : MAX_STANDING_DELAY_NANOS);
  }

  /** Records the end of a loop task, and whether only its time budget stopped it. */
  void recordTask(boolean hasExhaustedBudget, long nowNanos) {
    long elapsedNanos = Math.max(0, nowNanos - lastTaskNanos);
    // A stall or an idle period before the task is not saturation.
    long changeNanos =
        hasExhaustedBudget ? Math.min(elapsedNanos, MAX_STANDING_DELAY_NANOS) : -elapsedNanos;
    saturatedNanos = Math.clamp(saturatedNanos + changeNanos, 0, MAX_SATURATION_NANOS);
    lastTaskNanos = nowNanos;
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
