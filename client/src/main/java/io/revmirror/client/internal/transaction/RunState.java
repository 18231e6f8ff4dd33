package io.revmirror.client.internal.transaction;

import io.revmirror.client.CommitResult;
import io.revmirror.client.internal.commit.CommitSender;
import io.revmirror.protocol.commit.Conflict;
import org.jspecify.annotations.Nullable;

/**
 * The state of a {@link TransactionRun}. These are all the transitions:
 *
 * <pre>
 * Created           -> RunningBody, AwaitingAdmission
 * AwaitingAdmission -> AwaitingRevision    the window has room
 * AwaitingRevision  -> RunningBody
 * RunningBody       -> ConfirmingView      the leader would not validate all that the body saw
 *                   -> Committing          the body has written
 *                   -> AwaitingAdmission   its large request has no room yet
 *                   -> AwaitingRevision    its view has expired
 *                   -> Read                it has only read
 * ConfirmingView    -> Committing, AwaitingAdmission, Read   as above, if the view was current
 *                   -> AwaitingRevision    it was not
 * Committing        -> Saved, Conflicted
 *                   -> AwaitingRevision    the attempt was aborted
 *                   -> ConfirmingView      its beforeCommit action has thrown
 * Conflicted        -> AwaitingRevision
 * </pre>
 *
 * The states from {@code AwaitingAdmission} to {@code Conflicted}, except {@code AwaitingRevision},
 * can also become {@code Failed}. {@code Read}, {@code Saved} and {@code Failed} are final, so no
 * body runs again after a saved commit.
 */
sealed interface RunState<T extends @Nullable Object> {

  record Created<T extends @Nullable Object>() implements RunState<T> {}

  /** It waits for room in the client's send window. */
  record AwaitingAdmission<T extends @Nullable Object>() implements RunState<T> {}

  /** It waits until views include its minimum revision, and then for its executor. */
  record AwaitingRevision<T extends @Nullable Object>() implements RunState<T> {}

  record RunningBody<T extends @Nullable Object>() implements RunState<T> {}

  /** It asks the store whether the view that gave {@code bodyResult} was current. */
  record ConfirmingView<T extends @Nullable Object>(BodyResult<T> bodyResult)
      implements RunState<T> {}

  /** The {@link CommitSender} has {@code attempt}. */
  record Committing<T extends @Nullable Object>(BodyResult.Written<T> attempt)
      implements RunState<T> {}

  /** It waits for the revision of {@code conflict}. */
  record Conflicted<T extends @Nullable Object>(Conflict conflict) implements RunState<T> {}

  /** The body had nothing to commit. */
  record Read<T extends @Nullable Object>() implements RunState<T> {}

  /** The commit is saved. The caller gets {@code result} once it is visible, or at the deadline. */
  record Saved<T extends @Nullable Object>(CommitResult<T> result, long submissionNanos)
      implements RunState<T> {}

  /** {@code cause} reflects the store at {@code revision}, or at no later one than the views. */
  record Failed<T extends @Nullable Object>(Throwable cause, long revision)
      implements RunState<T> {}

  /** Returns {@code next}, or throws an {@link IllegalStateException} if it cannot follow. */
  default RunState<T> transitionTo(RunState<T> next) {
    boolean hasBodyResult = this instanceof RunningBody || this instanceof ConfirmingView;
    boolean mayRerun = hasBodyResult || this instanceof Committing || this instanceof Conflicted;
    boolean isLegal =
        switch (next) {
          case Created<T> _ -> false;
          case AwaitingAdmission<T> _ -> this instanceof Created || hasBodyResult;
          case AwaitingRevision<T> _, Failed<T> _ -> this instanceof AwaitingAdmission || mayRerun;
          case RunningBody<T> _ -> this instanceof Created || this instanceof AwaitingRevision;
          case ConfirmingView<T> _ -> this instanceof RunningBody || this instanceof Committing;
          case Committing<T> _, Read<T> _ -> hasBodyResult;
          case Conflicted<T> _, Saved<T> _ -> this instanceof Committing;
        };
    if (!isLegal) {
      throw new IllegalStateException(
          "a transaction cannot go from %s to %s"
              .formatted(getClass().getSimpleName(), next.getClass().getSimpleName()));
    }
    return next;
  }
}
