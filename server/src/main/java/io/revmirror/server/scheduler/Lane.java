package io.revmirror.server.scheduler;

import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;

/** A fair queue of operations that refuses those that have waited too long. */
abstract class Lane<T extends Operation> {
  static final Failure OVERLOADED =
      new Failure(
          ErrorCode.OVERLOADED,
          "the request waited too long behind this client's others at the leader");

  private static final int MAX_REFUSALS_PER_TICK = 4096;

  final FairQueue<T> queue;
  private final EventLoop coreLoop;
  private final Runnable onReady;

  /** Creates a lane that runs {@code onReady} when an operation may have become runnable. */
  Lane(long quantumNanos, EventLoop coreLoop, Runnable onReady) {
    this.queue = new FairQueue<>(quantumNanos);
    this.coreLoop = coreLoop;
    this.onReady = onReady;
  }

  /** Returns whether the first operation of the non-empty {@code flow} must be refused. */
  abstract boolean isOverdue(Flow<T> flow, long nowNanos);

  final void refuseOverdueOperations(long nowNanos) {
    List<Operation> overdue = new ArrayList<>();
    for (Flow<T> flow : queue.getFlows()) {
      while (overdue.size() < MAX_REFUSALS_PER_TICK
          && !flow.isEmpty()
          && isOverdue(flow, nowNanos)) {
        overdue.add(flow.dropFirst());
        flow.markUsed(nowNanos);
      }
    }
    queue.removeIdleFlows(nowNanos);
    overdue.forEach(operation -> operation.refuse(OVERLOADED));
  }

  final void pauseFlow(Flow<T> flow, long pauseNanos) {
    if (pauseNanos > 0) {
      flow.isSuspended = true;
      coreLoop.schedule(
          pauseNanos,
          () -> {
            queue.resumeFlow(flow);
            onReady.run();
          });
    }
  }

  void close(Failure refusal) {
    for (Flow<T> flow : queue.getFlows()) {
      while (!flow.isEmpty()) {
        flow.removeFirst().refuse(refusal);
      }
    }
  }
}
