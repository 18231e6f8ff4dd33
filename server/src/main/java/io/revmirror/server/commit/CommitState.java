package io.revmirror.server.commit;

import io.revmirror.server.validation.ReadScan;
import org.jspecify.annotations.Nullable;

/**
 * The state of a {@link CommitOperation}. These are all the transitions:
 *
 * <pre>
 * Queued   -> Inline, OnWorker   the scheduler starts it
 *          -> Answered           it has waited too long, or the term has ended
 * Inline   -> Queued             it is postponed
 *          -> Answered           it is decided
 * OnWorker -> OnWorker           a commit has outdated the evaluation
 *          -> Queued             it is postponed
 *          -> Answered           it is decided or refused
 * </pre>
 *
 * {@code Answered} is final, so a request gets one reply and commits at most once.
 */
sealed interface CommitState {

  /** It waits in the scheduler, or for a lock. */
  record Queued() implements CommitState {}

  /** The core loop evaluates and decides it, in one step. */
  record Inline() implements CommitState {}

  /**
   * A worker evaluates it, and the core loop then decides it.
   *
   * @param readScan serves one decision, because its cost grows with the changes since its creation
   */
  record OnWorker(@Nullable ReadScan readScan) implements CommitState {}

  /**
   * Its reply has been sent, or waits for a batch or a retry lock.
   *
   * @param costNanos what its client is charged
   */
  record Answered(long costNanos) implements CommitState {}

  /** Returns {@code next}, or throws an {@link IllegalStateException} if it cannot follow. */
  default CommitState transitionTo(CommitState next) {
    boolean isLegal =
        switch (this) {
          case Queued _ -> !(next instanceof Queued);
          case Inline _ -> next instanceof Queued || next instanceof Answered;
          case OnWorker _ -> !(next instanceof Inline);
          case Answered _ -> false;
        };
    if (!isLegal) {
      throw new IllegalStateException("a commit cannot go from " + this + " to " + next);
    }
    return next;
  }
}
