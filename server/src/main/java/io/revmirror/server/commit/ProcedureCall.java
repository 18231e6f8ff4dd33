package io.revmirror.server.commit;

import static java.util.Objects.requireNonNull;

import io.revmirror.engine.batch.EtcdDeletion;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.Failure;
import io.revmirror.server.batch.BatchWaiter;
import io.revmirror.server.batch.Batcher;
import io.revmirror.server.batch.DeferredReply;
import io.revmirror.server.scheduler.WriteOperation;
import io.revmirror.server.validation.AmbiguousRevisionException;
import io.revmirror.server.validation.ChangeSet;
import io.revmirror.server.validation.CommitDraft;
import io.revmirror.server.validation.CommitException;
import io.revmirror.server.validation.CostLimitException;
import io.revmirror.server.validation.PendingState;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One run of a {@link Procedure}. Its result or exception is held until its batch has committed.
 */
final class ProcedureCall<T> implements WriteOperation, BatchWaiter {
  private final CompletableFuture<ProcedureResult<T>> future = new CompletableFuture<>();
  private final Procedure<T> procedure;
  private final PendingState pending;
  private final Batcher batcher;
  private final EtcdDeletionWindow etcdDeletions;
  private final RowRenumberer renumberer;
  private final int maxCommitBytes;
  private final long clientId;
  private final int requestBytes;
  private final long submitNanos;
  private @Nullable T value;
  private List<KeyRange> deletedRanges = List.of();
  private long evaluatedRevision;
  private Runnable completion = () -> {};
  private boolean hasChanges;

  /** Whether the last evaluation returned a renumbering instead of the procedure's changes. */
  private boolean isRenumbering;

  ProcedureCall(
      long clientId,
      int requestBytes,
      long submitNanos,
      Procedure<T> procedure,
      PendingState pending,
      Batcher batcher,
      EtcdDeletionWindow etcdDeletions,
      RowRenumberer renumberer,
      int maxCommitBytes) {
    this.submitNanos = submitNanos;
    this.clientId = clientId;
    this.requestBytes = requestBytes;
    this.procedure = procedure;
    this.pending = pending;
    this.batcher = batcher;
    this.etcdDeletions = etcdDeletions;
    this.renumberer = renumberer;
    this.maxCommitBytes = maxCommitBytes;
  }

  CompletableFuture<ProcedureResult<T>> getFuture() {
    return future;
  }

  @Override
  public long getClientId() {
    return clientId;
  }

  @Override
  public long getEstimatedNanos() {
    return requestBytes;
  }

  @Override
  public boolean isExpired(long nowNanos) {
    return nowNanos - submitNanos > Procedure.TIMEOUT_NANOS;
  }

  @Override
  public void execute() {
    decide(() -> evaluate(pending));
  }

  @Override
  public ChangeSet evaluate(PendingState state) {
    isRenumbering = false;
    try {
      return state.readState(() -> evaluateProcedure(state));
    } catch (AmbiguousRevisionException e) {
      isRenumbering = true;
      return renumberer.buildChangeSet(state, e.getRows());
    }
  }

  @Override
  public boolean canFollowRevision(long revision) {
    return revision == evaluatedRevision
        || !procedure.dependsOnRevision(evaluatedRevision + 1, revision + 1);
  }

  @Override
  public void decide(Supplier<ChangeSet> evaluated) {
    ChangeSet changes;
    try {
      changes = evaluated.get();
      if (!isRenumbering) {
        pending.checkQuotas(changes);
      }
      procedure.checkAdmission();
    } catch (CostLimitException e) {
      throw e;
    } catch (RuntimeException e) {
      completion = () -> future.completeExceptionally(e);
      batcher.awaitOpenBatch(this);
      return;
    }
    if (isRenumbering) {
      renumberer.commitAndRequeue(changes, this);
      return;
    }
    pending.requireUnlocked(changes);
    long revisionShift = pending.getRevision() - evaluatedRevision;
    for (KeyRange range : deletedRanges) {
      etcdDeletions.recordDeletion(new EtcdDeletion(range, procedure.getAuthor()));
    }
    hasChanges = !changes.isEmpty();
    if (hasChanges) {
      batcher.addCommit(TransactionId.NONE, procedure.getAuthor(), changes);
    }
    ProcedureResult<T> result =
        new ProcedureResult<>(
            requireNonNull(value), pending.getRevision(), evaluatedRevision, revisionShift);
    completion = () -> future.complete(result);
    batcher.awaitOpenBatch(this);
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

  private ChangeSet evaluateProcedure(PendingState state) {
    evaluatedRevision = state.getRevision();
    CommitDraft draft = state.createDraft(maxCommitBytes);
    value = requireNonNull(procedure.execute(draft), "the procedure returned null");
    deletedRanges = draft.getEtcdDeletedRanges();
    ChangeSet changes = draft.buildChangeSet();
    state.checkUniqueIndexes(changes);
    return changes;
  }
}
