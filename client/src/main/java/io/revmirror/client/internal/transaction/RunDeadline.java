package io.revmirror.client.internal.transaction;

import io.revmirror.client.RevmirrorException;
import io.revmirror.client.TransactionOptions;
import io.revmirror.client.internal.ClientContext;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The commit timeout of one transaction, which starts with this object. */
final class RunDeadline {
  final long startNanos;
  final long deadlineNanos;

  private final ClientContext context;
  private volatile boolean isEnforced;

  /** The duration of the last body that has written. */
  private long bodyNanos;

  RunDeadline(ClientContext context, TransactionOptions options) {
    this.context = context;
    startNanos = context.getNanoTime();
    deadlineNanos =
        startNanos
            + options
                .getTimeout()
                .map(Duration::toNanos)
                .orElse(context.getConfig().commitTimeoutNanos());
  }

  long getTimeoutNanos() {
    return deadlineNanos - startNanos;
  }

  void recordBodyNanos(long nanos) {
    bodyNanos = nanos;
  }

  /** No attempt is sent in the last tenth of the timeout, where it would likely end as unknown. */
  long getRetryDeadlineNanos() {
    return deadlineNanos - getTimeoutNanos() / 10 - bodyNanos;
  }

  /**
   * Calls {@code abort} at the deadline, unless {@code result} is done. Two threads may both
   * register it, since an abort can be repeated.
   */
  void enforceOn(CompletableFuture<?> result, Consumer<RevmirrorException> abort) {
    if (!isEnforced && !result.isDone()) {
      context.enforceDeadline(result, deadlineNanos, abort);
      isEnforced = true;
    }
  }

  /** Returns a future that completes with {@code readable}, or at the deadline. */
  CompletableFuture<?> limitWait(CompletableFuture<?> readable) {
    long remainingNanos = Math.max(0, deadlineNanos - context.getNanoTime());
    if (readable.isDone() || remainingNanos >= context.getConfig().readTimeoutNanos()) {
      return readable;
    }
    return CompletableFuture.anyOf(
        readable,
        context.<@Nullable Void>callOnLoop(
            timeout -> context.getLoop().schedule(remainingNanos, () -> timeout.complete(null))));
  }
}
