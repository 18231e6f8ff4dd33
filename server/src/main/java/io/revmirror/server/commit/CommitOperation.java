package io.revmirror.server.commit;

import static java.util.Objects.requireNonNull;

import io.revmirror.engine.batch.CommitAuthor;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.cluster.RevokedIdentities;
import io.revmirror.protocol.commit.Admission;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.commit.Committed;
import io.revmirror.server.batch.Batcher;
import io.revmirror.server.batch.DeferredReply;
import io.revmirror.server.decision.Committer;
import io.revmirror.server.decision.Decision;
import io.revmirror.server.decision.EtcdDeletionWindow;
import io.revmirror.server.decision.WriteOperation;
import io.revmirror.server.retrylock.LockHistory;
import io.revmirror.server.retrylock.ReplyReceiver;
import io.revmirror.server.retrylock.RetryLockManager;
import io.revmirror.server.session.PendingSessions;
import io.revmirror.server.validation.ChangeSet;
import io.revmirror.server.validation.CommitException;
import io.revmirror.server.validation.CostMeter;
import io.revmirror.server.validation.PendingState;
import io.revmirror.server.validation.PreparedWrites;
import io.revmirror.server.validation.ReadScan;
import io.revmirror.server.validation.ReadValidator;
import io.revmirror.server.validation.ValidationResult;
import io.revmirror.server.validation.WriteValidator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One commit request, through its {@linkplain CommitState states}. It validates the session, then
 * the reads, then guards and writes.
 *
 * <p>A rejection is final for its transaction id. A conflict is final by itself, because the change
 * that caused it stays in the history. Any other rejection could turn into a success later, so it
 * fences the id in the batch that its reply waits for.
 */
final class CommitOperation implements WriteOperation {

  /** What all commit requests of one term share. */
  record Context(
      PendingState pending,
      PendingSessions sessions,
      Batcher batcher,
      Committer committer,
      ReadValidator readValidator,
      ConflictHandler conflicts,
      EtcdDeletionWindow etcdDeletions,
      RetryLockManager retryLocks,
      int maxCommitBytes,
      LongSupplier nanoClock) {}

  private final Context context;
  private final Requester requester;
  private final CommitRequest request;
  private final @Nullable PreparedWrites prepared;
  private final ReplyReceiver receiver;
  private final long estimatedNanos;

  private CommitState state = new CommitState.Queued();

  /** Null until the first validation, which ends the request's retry lock. */
  private @Nullable LockHistory lockHistory;

  CommitOperation(
      Context context,
      Requester requester,
      CommitRequest request,
      @Nullable PreparedWrites prepared,
      ReplyReceiver receiver) {
    this.context = context;
    this.requester = requester;
    this.request = request;
    this.receiver = receiver;
    this.estimatedNanos =
        prepared != null ? prepared.costNanos() : CostMeter.estimateCostNanos(request);
    this.prepared = estimatedNanos > CostMeter.MAX_INLINE_NANOS ? null : prepared;
  }

  @Override
  public long getClientId() {
    return requester.clientId();
  }

  @Override
  public long getEstimatedNanos() {
    return state instanceof CommitState.Answered answered ? answered.costNanos() : estimatedNanos;
  }

  @Override
  public long getClientLatencyNanos() {
    return TimeUnit.MICROSECONDS.toNanos(request.timing().latencyMicros());
  }

  /** Its id can be fenced, and {@link #checkAdmission} has its timeout. */
  @Override
  public boolean isExpired(long nowNanos) {
    return false;
  }

  @Override
  public boolean canFollowRevision(long revision) {
    return true;
  }

  @Override
  public List<KeyRange> getEtcdDeletedRanges() {
    return List.of();
  }

  @Override
  public TransactionId getTransactionId() {
    return request.transactionId();
  }

  @Override
  public CommitAuthor getAuthor() {
    return requester.author().withReason(request.reason());
  }

  @Override
  public Function<PendingState, ChangeSet> beginEvaluation(boolean isOnWorker) {
    if (!isOnWorker) {
      state = state.transitionTo(new CommitState.Inline());
      return this::evaluateInline;
    }
    ReadScan readScan = context.readValidator.createScan(request);
    state = state.transitionTo(new CommitState.OnWorker(readScan));
    return snapshot -> {
      if (readScan != null) {
        readScan.searchInitialChanges(snapshot);
      }
      return validateWrites(snapshot, null);
    };
  }

  @Override
  public ValidationResult validate(Supplier<ValidationResult> evaluation) {
    if (lockHistory == null) {
      lockHistory = context.retryLocks.endLockOfRetry(request);
    }
    Message sessionReply = SessionCheck.checkSession(context.sessions, request);
    if (sessionReply != null) {
      replyAfterCommit(sessionReply);
      return ValidationResult.ANSWERED;
    }
    try {
      if (context.conflicts.handleConflict(
          request,
          prepared,
          state instanceof CommitState.OnWorker onWorker ? onWorker.readScan() : null,
          lockHistory.heldLock(),
          () -> predictChanges(evaluation),
          receiver)) {
        markAnswered(CostMeter.estimateValidationNanos(request));
        return ValidationResult.ANSWERED;
      }
    } catch (CommitException e) {
      return new ValidationResult.Invalid(e);
    }
    long deletionRevision = context.etcdDeletions.findMissedRevision(request);
    return deletionRevision > request.readRevision()
        ? rejectRevert(deletionRevision)
        : evaluation.get();
  }

  @Override
  public boolean tryAwaitRetryLock(ChangeSet changes) {
    return context.retryLocks.tryDeferWrite(request, changes, this, requireNonNull(lockHistory));
  }

  @Override
  public @Nullable CommitException checkAdmission() {
    Admission admission = request.admission();
    if (admission != null && admission.isExpired(context.nanoClock.getAsLong())) {
      return new CommitException(
          ErrorCode.REQUEST_EXPIRED, "the commit's timeout had passed at the leader");
    }
    return requester.identity().matchesAnyName(context.pending::isRevoked)
        ? new CommitException(RevokedIdentities.createRefusal(requester.identity()))
        : null;
  }

  @Override
  public void onDecided(Decision decision) {
    switch (decision) {
      case Decision.Accepted(ChangeSet changes) ->
          replyAfterCommit(
              new Committed(context.pending.getRevision(), changes.countDeletedRows()));
      case Decision.Rejected(RuntimeException cause) -> {
        Failure failure = CommitException.fromEvaluation(cause).toFailure();
        context.sessions.fence(request.transactionId());
        replyAfterCommit(failure);
      }
      case Decision.Refused(CommitException cause) -> refuse(cause.toFailure());
      case Decision.Refused(RuntimeException cause) -> throw cause;
      case Decision.Answered _ -> {}
      case Decision.Postponed reason -> {
        state = state.transitionTo(new CommitState.Queued());
        if (reason == Decision.Postponed.RETRY_LOCK) {
          receiver.onDeferred();
        }
      }
    }
  }

  @Override
  public void refuse(Failure refusal) {
    markAnswered(estimatedNanos);
    receiver.accept(refusal);
  }

  private void replyAfterCommit(Message reply) {
    markAnswered(estimatedNanos);
    context.batcher.awaitOpenBatch(new DeferredReply(receiver, reply, true));
  }

  private void markAnswered(long costNanos) {
    state = state.transitionTo(new CommitState.Answered(costNanos));
  }

  /** Makes the client of a revert rerun it, at a revision that records the etcd deletion. */
  private ValidationResult rejectRevert(long deletionRevision) {
    if (deletionRevision > context.pending.getRevision()) {
      // The revert learns of a deletion only from a commit, and the store may be idle.
      context.committer.appendEmptyCommit();
    }
    return new ValidationResult.Invalid(
        new CommitException(
            ErrorCode.REVISION_TOO_OLD,
            "an etcd delete after readRevision %d may have covered a restored key"
                .formatted(request.readRevision())));
  }

  /** The writes came from stale reads. If the retry's are invalid too, it is rejected then. */
  private ChangeSet predictChanges(Supplier<ValidationResult> evaluation) {
    if (prepared != null) {
      return prepared.changes();
    }
    return evaluation.get() instanceof ValidationResult.Valid valid
        ? valid.changes()
        : ChangeSet.EMPTY;
  }

  private ChangeSet evaluateInline(PendingState pending) {
    boolean isCurrent = prepared != null && context.readValidator.isCurrent(prepared);
    return validateWrites(pending, isCurrent ? prepared : null);
  }

  private ChangeSet validateWrites(PendingState base, @Nullable PreparedWrites current) {
    return new WriteValidator(base, context.maxCommitBytes)
        .validateWrites(request.guards(), request.writes(), current);
  }
}
