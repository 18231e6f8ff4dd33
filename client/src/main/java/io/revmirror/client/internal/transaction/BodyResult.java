package io.revmirror.client.internal.transaction;

import io.revmirror.client.UnavailableException;
import io.revmirror.client.internal.commit.CommitPayload;
import org.jspecify.annotations.Nullable;

/** How one run of a transaction's body has ended. Its view is closed. */
sealed interface BodyResult<T extends @Nullable Object> {

  /** Returns the revision of its view, or 0 if it had none or one that needs no confirmation. */
  long unconfirmedRevision();

  /** Returns whether the result counts only if the store is still at its view's revision (P11). */
  default boolean needsConfirmation() {
    return unconfirmedRevision() != 0;
  }

  /** The body has neither written nor guarded. */
  record ReadOnly<T extends @Nullable Object>(T value, long revision, long unconfirmedRevision)
      implements BodyResult<T> {}

  /**
   * The body has something to commit.
   *
   * @param isValidatedByCommit whether the leader checks everything that the body has observed
   */
  record Written<T extends @Nullable Object>(
      T value,
      CommitPayload payload,
      @Nullable BeforeCommitAction action,
      long submissionNanos,
      boolean isValidatedByCommit,
      long unconfirmedRevision)
      implements BodyResult<T> {
    @Override
    public boolean needsConfirmation() {
      return !isValidatedByCommit && unconfirmedRevision != 0;
    }
  }

  /** The body or its {@code beforeCommit} action has thrown. */
  record Thrown<T extends @Nullable Object>(Throwable cause, long unconfirmedRevision)
      implements BodyResult<T> {}

  /** The view has expired, and the body may run on another. */
  record ViewExpired<T extends @Nullable Object>(UnavailableException cause)
      implements BodyResult<T> {
    @Override
    public long unconfirmedRevision() {
      return 0;
    }
  }
}
