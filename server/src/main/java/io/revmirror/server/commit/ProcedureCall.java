package io.revmirror.server.commit;

import static java.util.Objects.requireNonNull;

import io.revmirror.engine.batch.CommitAuthor;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.protocol.Failure;
import io.revmirror.server.batch.BatchWaiter;
import io.revmirror.server.batch.Batcher;
import io.revmirror.server.batch.DeferredReply;
import io.revmirror.server.decision.Decision;
import io.revmirror.server.retrylock.LockWait;
import io.revmirror.server.retrylock.RetryLockManager;
import io.revmirror.server.validation.ChangeSet;
import io.revmirror.server.validation.CommitDraft;
import io.revmirror.server.validation.CommitException;
import io.revmirror.server.validation.PendingState;
import io.revmirror.server.validation.ValidationResult;
import io.revmirror.server.validation.WriteRestriction;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One run of a {@link Procedure}. Its result or exception is held until its batch has committed,
 * unless the exception needs no confirmation: waiting would add an entry to a log that may be full.
 */
final class ProcedureCall<T> extends SessionlessOperation implements BatchWaiter {
  /** What all procedures of one term share. */
  record Context(
      PendingState pending,
      Batcher batcher,
      RetryLockManager retryLocks,
      int maxCommitBytes,
      LongSupplier nanoClock) {}

  private final CompletableFuture<ProcedureResult<T>> future = new CompletableFuture<>();
  private final Procedure<T> procedure;
  private final PendingState pending;
  private final Batcher batcher;
  private final int maxCommitBytes;
  private final LongSupplier nanoClock;
  private final long clientId;
  private final boolean isBackground;
  private final int requestBytes;
  private final long submitNanos;
  private @Nullable T value;
  private List<KeyRange> deletedRanges = List.of();
  private long evaluatedRevision;
  private Runnable completion = () -> {};
  private boolean hasEffect;

  ProcedureCall(
      long clientId,
      boolean isBackground,
      int requestBytes,
      long submitNanos,
      Procedure<T> procedure,
      Context context) {
    super(context.retryLocks());
    this.submitNanos = submitNanos;
    this.clientId = clientId;
    this.isBackground = isBackground;
    this.requestBytes = requestBytes;
    this.procedure = procedure;
    this.pending = context.pending();
    this.batcher = context.batcher();
    this.maxCommitBytes = context.maxCommitBytes();
    this.nanoClock = context.nanoClock();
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
  public CommitAuthor getAuthor() {
    return procedure.getAuthor();
  }

  @Override
  public List<KeyRange> getEtcdDeletedRanges() {
    return deletedRanges;
  }

  @Override
  public Function<PendingState, ChangeSet> beginEvaluation(boolean isOnWorker) {
    return state -> state.readState(() -> evaluateProcedure(state));
  }

  @Override
  public boolean canFollowRevision(long revision) {
    return revision == evaluatedRevision
        || !procedure.dependsOnRevision(evaluatedRevision + 1, revision + 1);
  }

  @Override
  public @Nullable RuntimeException checkAdmission() {
    try {
      procedure.checkAdmission();
      return null;
    } catch (RuntimeException e) {
      return e;
    }
  }

  @Override
  public ValidationResult validate(Supplier<ValidationResult> evaluation) {
    return evaluation.get();
  }

  /** A quarter of a caller's time remains for the decision and the reply. */
  @Override
  LockWait createLockWait() {
    long nowNanos = nanoClock.getAsLong();
    long remainingNanos =
        Math.min(procedure.getRemainingNanos(), submitNanos + Procedure.TIMEOUT_NANOS - nowNanos);
    return isBackground
        ? LockWait.forExpiry(nowNanos + remainingNanos - LockWait.MAX_ESCALATED_EXPIRY_WAIT_NANOS)
        : LockWait.forCaller(nowNanos + remainingNanos - remainingNanos / 4);
  }

  @Override
  void onFinalDecision(Decision decision) {
    switch (decision) {
      case Decision.Accepted(ChangeSet changes) -> completeAfterCommit(changes);
      case Decision.Rejected(RuntimeException cause) -> failCall(cause);
      case Decision.Refused(RuntimeException cause) -> failCall(cause);
      case Decision.Answered _, Decision.Postponed _ ->
          throw new IllegalStateException("a procedure cannot end with " + decision);
    }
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
    Failure failure = wasProposed && hasEffect ? DeferredReply.OUTCOME_UNKNOWN : refusal;
    future.completeExceptionally(new CommitException(failure));
  }

  private void completeAfterCommit(ChangeSet changes) {
    boolean hasChanges = !changes.isEmpty();
    hasEffect = hasChanges || procedure.hasEffectWithoutCommit();
    long revision = pending.getRevision();
    long baseRevision = hasChanges ? revision - 1 : revision;
    ProcedureResult<T> result =
        new ProcedureResult<>(
            requireNonNull(value), revision, evaluatedRevision, baseRevision - evaluatedRevision);
    completion = () -> future.complete(result);
    batcher.awaitOpenBatch(this);
  }

  private void failCall(RuntimeException cause) {
    if (isBackground || WriteRestriction.isLogSpaceRefusal(cause)) {
      future.completeExceptionally(CommitException.fromEvaluation(cause));
    } else {
      completion = () -> future.completeExceptionally(cause);
      batcher.awaitOpenBatch(this);
    }
  }

  private ChangeSet evaluateProcedure(PendingState state) {
    evaluatedRevision = state.getRevision();
    CommitDraft draft = state.createDraft(maxCommitBytes);
    draft.openLeases(state);
    value = requireNonNull(procedure.execute(draft), "the procedure returned null");
    deletedRanges = draft.getEtcdDeletedRanges();
    ChangeSet changes = draft.buildChangeSet();
    state.checkUniqueIndexes(changes);
    return changes;
  }
}
