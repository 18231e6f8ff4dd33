package io.revmirror.client.internal;

import io.revmirror.client.RevmirrorException;
import io.revmirror.protocol.ErrorCode;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Ends the calls that nothing else will, because the application's executor has not run a step or
 * the event loop has lost one. Any thread adds calls; one at a time aborts them.
 */
final class PendingCalls {
  /**
   * A call's own deadline handling, which knows the cause, has this long to go first. Counted in
   * ticks, so that a pause of the process aborts nothing.
   */
  private static final int GRACE_TICKS = 10;

  private static final class Call {
    final CompletableFuture<?> future;
    final long deadlineNanos;
    final Consumer<RevmirrorException> abort;
    int overdueTicks;

    Call(CompletableFuture<?> future, long deadlineNanos, Consumer<RevmirrorException> abort) {
      this.future = future;
      this.deadlineNanos = deadlineNanos;
      this.abort = abort;
    }
  }

  private final Queue<Call> calls = new ConcurrentLinkedQueue<>();

  /** {@code abort} is repeated until {@code future} is done, since it may run out of memory. */
  void addCall(
      CompletableFuture<?> future, long deadlineNanos, Consumer<RevmirrorException> abort) {
    calls.add(new Call(future, deadlineNanos, abort));
  }

  /** Called at each tick. */
  void abortOverdueCalls(long nowNanos, Executor executor) {
    calls.removeIf(call -> call.future.isDone());
    for (Call call : calls) {
      if (nowNanos - call.deadlineNanos >= 0 && ++call.overdueTicks % GRACE_TICKS == 0) {
        executor.execute(
            () ->
                call.abort.accept(
                    Failures.fromCode(
                        ErrorCode.TIMEOUT,
                        "the call has passed its timeout; a callback or the executor may be blocked")));
      }
    }
  }

  void abortAllCalls(Supplier<RevmirrorException> cause, Executor executor) {
    for (Call call : calls) {
      if (!call.future.isDone()) {
        executor.execute(() -> call.abort.accept(cause.get()));
      }
    }
  }
}
