package io.revmirror.server.commit;

import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.Failure;
import io.revmirror.server.batch.BatchWaiter;
import io.revmirror.server.batch.Batcher;
import io.revmirror.server.batch.DeferredReply;
import io.revmirror.server.scheduler.Operation;
import io.revmirror.server.validation.ChangeSet;
import io.revmirror.server.validation.CommitDraft;
import io.revmirror.server.validation.CommitException;
import io.revmirror.server.validation.PendingState;
import java.util.concurrent.CompletableFuture;

/**
 * One run of a {@link Procedure}. Its result or exception is held until its batch has committed.
 */
final class ProcedureCall<T> implements Operation, BatchWaiter {
  private record Evaluation<V>(V value, ChangeSet changes) {}

  private final CompletableFuture<ProcedureResult<T>> future = new CompletableFuture<>();
  private final Procedure<T> procedure;
  private final PendingState pending;
  private final Batcher batcher;
  private final int maxCommitBytes;
  private Runnable completion = () -> {};
  private boolean hasChanges;

  ProcedureCall(Procedure<T> procedure, PendingState pending, Batcher batcher, int maxCommitBytes) {
    this.procedure = procedure;
    this.pending = pending;
    this.batcher = batcher;
    this.maxCommitBytes = maxCommitBytes;
  }

  CompletableFuture<ProcedureResult<T>> getFuture() {
    return future;
  }

  @Override
  public void execute() {
    batcher.awaitOpenBatch(this);
    Evaluation<T> evaluation;
    try {
      evaluation = pending.readState(this::evaluateProcedure);
    } catch (RuntimeException e) {
      completion = () -> future.completeExceptionally(e);
      return;
    }
    hasChanges = !evaluation.changes().isEmpty();
    if (hasChanges) {
      batcher.addCommit(TransactionId.NONE, evaluation.changes());
    }
    ProcedureResult<T> result = new ProcedureResult<>(evaluation.value(), pending.getRevision());
    completion = () -> future.complete(result);
  }

  @Override
  public void refuse(Failure refusal) {
    onAbandoned(false, refusal);
  }

  @Override
  public void onApplied() {
    completion.run();
  }

  @Override
  public void onAbandoned(boolean wasProposed, Failure refusal) {
    Failure failure = wasProposed && hasChanges ? DeferredReply.OUTCOME_UNKNOWN : refusal;
    future.completeExceptionally(new CommitException(failure.code(), failure.message()));
  }

  private Evaluation<T> evaluateProcedure() {
    CommitDraft draft = pending.createDraft(maxCommitBytes);
    T value = procedure.execute(draft);
    ChangeSet changes = draft.buildChangeSet();
    pending.checkUniqueIndexes(changes);
    return new Evaluation<>(value, changes);
  }
}
