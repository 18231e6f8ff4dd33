package io.revmirror.server.commit;

import static java.util.Objects.requireNonNull;

import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.Lease;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.server.validation.CommitException;
import io.revmirror.server.validation.LeaseDraft;
import io.revmirror.server.validation.WriteRestriction;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the keys of one lease and then the lease, in as few commits as are accepted. Confined to
 * the core loop, except for the evaluation of a step.
 *
 * <p>A rejected step is halved. A key that is rejected alone is skipped, so that it keeps no other
 * key alive, and the revocation fails once only such keys remain.
 *
 * <p>Safety: the first commit marks the lease as ending, and any leader then completes it. Every
 * later failure is therefore reported as {@code OUTCOME_UNKNOWN}, never as a refusal.
 */
final class LeaseRevocation {
  /** A lease with more keys, or whose keys do not fit a commit, ends in several commits. */
  private static final int MAX_STEP_KEY_COUNT = 4096;

  private final Lease lease;
  private final Function<Predicate<LeaseDraft>, CompletableFuture<ProcedureResult<Boolean>>>
      submitter;
  private final CompletableFuture<Long> result = new CompletableFuture<>();
  private final Set<byte[]> skippedKeys = new TreeSet<>(Keys.ORDER);
  private int maxKeyCount = MAX_STEP_KEY_COUNT;
  private @Nullable Throwable skipCause;
  private boolean hasCommitted;

  LeaseRevocation(
      Lease lease,
      Function<Predicate<LeaseDraft>, CompletableFuture<ProcedureResult<Boolean>>> submitter) {
    this.lease = lease;
    this.submitter = submitter;
  }

  static boolean isSameGrant(Lease lease, @Nullable Lease other) {
    return other != null && other.nonce() == lease.nonce();
  }

  /** Returns the cause of a dependent stage's failure. */
  static Throwable unwrapError(Throwable error) {
    return error instanceof CompletionException && error.getCause() != null
        ? error.getCause()
        : error;
  }

  /** The future gives the revision of the last step. */
  CompletableFuture<Long> startRevocation() {
    submitStep();
    return result;
  }

  private void submitStep() {
    List<byte[]> keys = new ArrayList<>();
    var _ =
        submitter
            .apply(
                leases -> {
                  keys.clear();
                  return !isSameGrant(lease, leases.findLease(lease.id()))
                      || leases.tryRevokeLease(lease, maxKeyCount, skippedKeys, keys);
                })
            .whenComplete(
                (step, error) -> {
                  if (error == null) {
                    onStepCommitted(step, keys);
                  } else {
                    onStepFailed(unwrapError(error), keys);
                  }
                });
  }

  private void onStepCommitted(ProcedureResult<Boolean> step, List<byte[]> keys) {
    if (step.value()) {
      result.complete(step.revision());
    } else if (keys.isEmpty()) {
      failRevocation(requireNonNull(skipCause));
    } else {
      hasCommitted = true;
      maxKeyCount = Math.min(MAX_STEP_KEY_COUNT, maxKeyCount + Math.ceilDiv(maxKeyCount, 8));
      submitStep();
    }
  }

  /** A worker may still be changing {@code keys}, unless the error depends on them. */
  private void onStepFailed(Throwable error, List<byte[]> keys) {
    if (!dependsOnKeys(error) || keys.isEmpty() || skippedKeys.size() == RejectedRows.MAX_COUNT) {
      failRevocation(error);
      return;
    }
    if (keys.size() == 1) {
      skippedKeys.add(keys.getFirst());
      skipCause = error;
    }
    maxKeyCount = Math.max(1, keys.size() / 2);
    submitStep();
  }

  private static boolean dependsOnKeys(Throwable error) {
    return !(error instanceof CommitException rejection)
        || rejection.getCode() == ErrorCode.COMMIT_TOO_LARGE
        || rejection.getCode() == ErrorCode.INTERNAL
        || WriteRestriction.isLogSpaceRefusal(rejection);
  }

  private void failRevocation(Throwable cause) {
    result.completeExceptionally(
        hasCommitted
            ? new CommitException(
                ErrorCode.OUTCOME_UNKNOWN,
                "the lease has begun to end, and the leader continues that: " + cause.getMessage())
            : cause);
  }
}
