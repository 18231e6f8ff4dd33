package io.revmirror.server.scheduler;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.server.decision.Operation;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A fair queue of operations that refuses those that have waited too long. */
abstract class OperationQueue<T extends Operation> {
  static final Failure OVERLOADED =
      new Failure(
          ErrorCode.OVERLOADED,
          "the request waited too long behind this client's others at the leader");

  /** Below the client's reply timeout, after which it would have to resolve the outcome. */
  private static final long MAX_WAIT_NANOS = SECONDS.toNanos(3);

  private static final int MAX_REFUSALS_PER_TICK = 4096;

  final FairQueue<T> fairQueue;

  OperationQueue(long quantumNanos) {
    this.fairQueue = new FairQueue<>(quantumNanos);
  }

  /** With {@code outageRefusal}, every queued operation is overdue. */
  final void refuseOverdueOperations(long nowNanos, @Nullable Failure outageRefusal) {
    List<Operation> overdue = new ArrayList<>();
    for (Flow<T> flow : fairQueue.getFlows()) {
      while (overdue.size() < MAX_REFUSALS_PER_TICK
          && !flow.isEmpty()
          && (outageRefusal != null || flow.getWaitNanos(nowNanos) > MAX_WAIT_NANOS)) {
        overdue.add(flow.removeFirst());
        flow.markUsed(nowNanos);
      }
    }
    fairQueue.removeIdleFlows(nowNanos);
    overdue.forEach(operation -> operation.refuse(requireNonNullElse(outageRefusal, OVERLOADED)));
  }

  void close(Failure refusal) {
    for (Flow<T> flow : fairQueue.getFlows()) {
      while (!flow.isEmpty()) {
        flow.removeFirst().refuse(refusal);
      }
    }
  }
}
