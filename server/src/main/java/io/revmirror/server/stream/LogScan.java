package io.revmirror.server.stream;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.raft.model.EntryType;
import io.revmirror.raft.model.LogEntry;
import io.revmirror.server.log.DurableLog;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;

/** One {@link History#scanLog}, as a chain of short worker tasks. */
final class LogScan {
  private final DurableLog log;
  private final Executor workers;
  private final EventLoop timerLoop;
  private final Predicate<ChangeBatch> visitor;
  private final long endIndex;
  private final CompletableFuture<Void> result = new CompletableFuture<>();

  LogScan(DurableLog log, Executor workers, EventLoop timerLoop, Predicate<ChangeBatch> visitor) {
    this.log = log;
    this.workers = workers;
    this.timerLoop = timerLoop;
    this.visitor = visitor;
    this.endIndex = log.getLastSubmittedIndex();
  }

  CompletableFuture<Void> start(long revision) {
    submitStep(
        Math.max(log.getIndex().getBaseIndex(), log.getIndex().findIndexBeforeRevision(revision)));
    return result;
  }

  private void submitStep(long afterIndex) {
    workers.execute(
        () -> {
          try {
            visitEntries(afterIndex);
          } catch (IOException | RuntimeException e) {
            result.completeExceptionally(e);
          }
        });
  }

  private void visitEntries(long afterIndex) throws IOException {
    if (afterIndex < log.getIndex().getBaseIndex()
        || afterIndex >= Math.min(endIndex, log.getLastSubmittedIndex())) {
      result.complete(null);
      return;
    }
    List<LogEntry> entries = log.readStableEntries(afterIndex + 1);
    for (LogEntry entry : entries) {
      if (entry.type() == EntryType.COMMAND && !visitor.test(ChangeBatch.decode(entry.payload()))) {
        result.complete(null);
        return;
      }
    }
    if (entries.isEmpty()) {
      timerLoop.schedule(HistoryScan.RETRY_DELAY_NANOS, () -> submitStep(afterIndex));
    } else {
      submitStep(entries.getLast().index());
    }
  }
}
