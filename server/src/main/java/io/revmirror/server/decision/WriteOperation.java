package io.revmirror.server.decision;

import io.revmirror.engine.batch.CommitAuthor;
import io.revmirror.engine.batch.EtcdDeletion;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.server.validation.ChangeSet;
import io.revmirror.server.validation.CostMeter;
import io.revmirror.server.validation.PendingState;
import io.revmirror.server.validation.ValidationResult;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An operation that may commit changes. It supplies the inputs of a {@link Committer}'s decision,
 * and answers its caller. Every method runs on the core loop.
 *
 * <p>No rule has a default, so a new kind of operation cannot skip one by omission.
 */
public non-sealed interface WriteOperation extends Operation {

  long getClientId();

  /** Returns the {@linkplain CostMeter cost} that is known in advance. */
  long getEstimatedNanos();

  /** Returns the recent median latency of its client's commits, or 0 if that is unknown. */
  long getClientLatencyNanos();

  default boolean isExpensive() {
    return getEstimatedNanos() > CostMeter.MAX_INLINE_NANOS;
  }

  /** Returns whether the operation must be refused, because its caller may have abandoned it. */
  boolean isExpired(long nowNanos);

  /**
   * Returns the function that computes what the operation would change in a state, or throws to
   * reject it.
   *
   * @param isOnWorker whether a worker calls it, on a snapshot that is taken in this step
   */
  Function<PendingState, ChangeSet> beginEvaluation(boolean isOnWorker);

  /** Returns whether the last evaluation holds after {@code revision}, given that its reads do. */
  boolean canFollowRevision(long revision);

  /**
   * Adds the checks that an evaluation does not make.
   *
   * @param evaluation supplies the result of a current evaluation, which may only then be computed
   */
  ValidationResult validate(Supplier<ValidationResult> evaluation);

  /** Returns true if the operation has joined the queue of a retry lock on {@code changes}. */
  boolean tryAwaitRetryLock(ChangeSet changes);

  /** Returns the reason why the caller may no longer write, or null if it may. */
  @Nullable RuntimeException checkAdmission();

  /** Returns the id under which a session records the commit. */
  TransactionId getTransactionId();

  CommitAuthor getAuthor();

  /** Returns the ranges of the last evaluation's {@link EtcdDeletion}s. */
  List<KeyRange> getEtcdDeletedRanges();

  /** Receives each decision. After a {@link Decision.Postponed}, it is evaluated again. */
  void onDecided(Decision decision);
}
