package io.revmirror.server.decision;

import io.revmirror.engine.batch.CommitAuthor;
import io.revmirror.engine.batch.EtcdDeletion;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.server.batch.Batcher;
import io.revmirror.server.decision.Decision.Postponed;
import io.revmirror.server.session.PendingSessions;
import io.revmirror.server.validation.ChangeSet;
import io.revmirror.server.validation.CommitException;
import io.revmirror.server.validation.CostLimitException;
import io.revmirror.server.validation.Evaluation;
import io.revmirror.server.validation.PendingState;
import io.revmirror.server.validation.ValidationResult;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Decides every write of one leader, and alone appends commits to the open batch. Confined to the
 * core loop.
 *
 * <p>The first of these steps that does not pass gives the {@link Decision}:
 *
 * <ol>
 *   <li>the operation's own validation: session, reads, guards and indexes;
 *   <li>the quotas;
 *   <li>the retry locks, and then the locks of a repeated {@link Evaluation};
 *   <li>admission: the caller's timeout and identity.
 * </ol>
 *
 * <p>Safety (P9): admission comes last, in the loop task that appends. So no commit is accepted
 * after its timeout or its author's revocation, however long it has travelled or waited.
 */
public final class Committer {
  private final PendingState pending;
  private final PendingSessions sessions;
  private final Batcher batcher;
  private final EtcdDeletionWindow etcdDeletions;

  public Committer(
      PendingState pending,
      PendingSessions sessions,
      Batcher batcher,
      EtcdDeletionWindow etcdDeletions) {
    this.pending = pending;
    this.sessions = sessions;
    this.batcher = batcher;
    this.etcdDeletions = etcdDeletions;
  }

  /** Evaluates and decides {@code operation}, within the limit of the pending state's meter. */
  public Decision decideInline(WriteOperation operation) {
    Function<PendingState, ChangeSet> evaluator = operation.beginEvaluation(false);
    return decideOperation(operation, () -> evaluateChanges(evaluator, pending));
  }

  /** Returns the function for a worker's {@link Evaluation} of {@code operation}. */
  public Function<PendingState, ValidationResult> beginWorkerEvaluation(WriteOperation operation) {
    Function<PendingState, ChangeSet> evaluator = operation.beginEvaluation(true);
    return snapshot -> evaluateChanges(evaluator, snapshot);
  }

  /** Decides {@code operation} from a worker's {@code evaluation}, which must be current. */
  public Decision decideEvaluated(WriteOperation operation, Evaluation evaluation) {
    return decideOperation(operation, evaluation::getResult);
  }

  /** Appends a commit without changes, which records the etcd deletions that wait for one. */
  public void appendEmptyCommit() {
    batcher.addCommit(
        TransactionId.NONE,
        CommitAuthor.STORE,
        ChangeSet.EMPTY.withRevision(pending.getRevision() + 1));
  }

  private Decision decideOperation(
      WriteOperation operation, Supplier<ValidationResult> evaluation) {
    Decision decision;
    try {
      decision =
          switch (operation.validate(evaluation)) {
            case ValidationResult.Valid valid -> commitChanges(operation, valid.changes());
            case ValidationResult.Invalid invalid -> new Decision.Rejected(invalid.cause());
            case ValidationResult.Answered _ -> Decision.ANSWERED;
          };
    } catch (CostLimitException _) {
      decision = Postponed.TOO_EXPENSIVE;
    }
    operation.onDecided(decision);
    return decision;
  }

  private Decision commitChanges(WriteOperation operation, ChangeSet changes) {
    CommitException violation = pending.checkQuotas(changes);
    if (violation != null) {
      return new Decision.Rejected(violation);
    }
    if (operation.tryAwaitRetryLock(changes)) {
      return Postponed.RETRY_LOCK;
    }
    if (pending.isLocked(changes)) {
      return Postponed.EVALUATION_LOCK;
    }
    RuntimeException refusal = operation.checkAdmission();
    if (refusal != null) {
      return new Decision.Refused(refusal);
    }
    acceptChanges(operation, changes);
    return new Decision.Accepted(changes);
  }

  private void acceptChanges(WriteOperation operation, ChangeSet changes) {
    TransactionId id = operation.getTransactionId();
    CommitAuthor author = operation.getAuthor();
    for (KeyRange range : operation.getEtcdDeletedRanges()) {
      etcdDeletions.recordDeletion(new EtcdDeletion(range, author));
    }
    if (!changes.isEmpty()) {
      batcher.addCommit(id, author, changes);
    }
    if (!id.equals(TransactionId.NONE)) {
      sessions.recordCommit(id, changes);
    }
  }

  /** Runs on any thread. */
  private static ValidationResult evaluateChanges(
      Function<PendingState, ChangeSet> evaluator, PendingState state) {
    try {
      return new ValidationResult.Valid(evaluator.apply(state));
    } catch (CostLimitException e) {
      throw e;
    } catch (RuntimeException e) {
      return new ValidationResult.Invalid(e);
    }
  }
}
