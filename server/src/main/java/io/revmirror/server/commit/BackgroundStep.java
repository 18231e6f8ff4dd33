package io.revmirror.server.commit;

import io.revmirror.engine.model.KeyRange;
import io.revmirror.server.decision.Decision;
import io.revmirror.server.retrylock.RetryLockManager;
import io.revmirror.server.validation.CommitException;
import io.revmirror.server.validation.ValidationResult;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One commit of a {@link BackgroundJob}, each time that it is queued. No caller waits for it. */
abstract class BackgroundStep extends SessionlessOperation {
  BackgroundStep(RetryLockManager retryLocks) {
    super(retryLocks);
  }

  abstract void onAccepted();

  /** Must shrink the step, or else back off and report {@code cause} as the job's stall. */
  abstract void onRejected(CommitException cause);

  @Override
  final void onFinalDecision(Decision decision) {
    switch (decision) {
      case Decision.Accepted _ -> onAccepted();
      case Decision.Rejected(RuntimeException cause) ->
          onRejected(CommitException.fromEvaluation(cause));
      case Decision.Refused _, Decision.Answered _, Decision.Postponed _ ->
          throw new IllegalStateException("a background step cannot end with " + decision);
    }
  }

  @Override
  public ValidationResult validate(Supplier<ValidationResult> evaluation) {
    return evaluation.get();
  }

  @Override
  public final boolean isExpired(long nowNanos) {
    return false;
  }

  @Override
  public final boolean canFollowRevision(long revision) {
    return true;
  }

  @Override
  public final @Nullable RuntimeException checkAdmission() {
    return null;
  }

  @Override
  public final List<KeyRange> getEtcdDeletedRanges() {
    return List.of();
  }
}
