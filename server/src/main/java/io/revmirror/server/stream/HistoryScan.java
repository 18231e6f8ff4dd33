package io.revmirror.server.stream;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.protocol.runtime.EventLoop;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;

/** One {@link History#scan}, as a chain of short worker tasks. */
final class HistoryScan {
  static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(20);

  private final ChangeFeed feed;
  private final Executor workers;
  private final EventLoop timerLoop;
  private final long throughRevision;
  private final Predicate<ChangeBatch> visitor;
  private final CompletableFuture<Void> result = new CompletableFuture<>();

  HistoryScan(
      ChangeFeed feed,
      Executor workers,
      EventLoop timerLoop,
      long throughRevision,
      Predicate<ChangeBatch> visitor) {
    this.feed = feed;
    this.workers = workers;
    this.timerLoop = timerLoop;
    this.throughRevision = Math.min(throughRevision, feed.getRevision());
    this.visitor = visitor;
  }

  CompletableFuture<Void> start(long afterRevision) {
    submitStep(afterRevision);
    return result;
  }

  private void submitStep(long afterRevision) {
    workers.execute(
        () -> {
          try {
            visitBatches(Math.max(afterRevision, feed.getStoredRevision()));
          } catch (IOException | RuntimeException e) {
            result.completeExceptionally(e);
          }
        });
  }

  private void visitBatches(long afterRevision) throws IOException {
    if (afterRevision >= throughRevision) {
      result.complete(null);
      return;
    }
    List<ChangeBatch> batches = feed.fetchBatches(afterRevision);
    for (ChangeBatch batch : batches) {
      if (batch.getBaseRevision() >= throughRevision || !visitor.test(batch)) {
        result.complete(null);
        return;
      }
    }
    if (batches.isEmpty()) {
      timerLoop.schedule(RETRY_DELAY_NANOS, () -> submitStep(afterRevision));
    } else {
      submitStep(batches.getLast().getRevision());
    }
  }
}
