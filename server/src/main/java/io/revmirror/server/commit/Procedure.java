package io.revmirror.server.commit;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.engine.batch.CommitAuthor;
import io.revmirror.server.validation.CommitDraft;

/**
 * Server-side code that reads and writes atomically at the head of the log. It must not block, and
 * may run several times, on the core loop or a worker. If it throws, nothing is written.
 *
 * <p>Unrelated commits may overtake a procedure that runs on a worker. Its draft's revisions are
 * then too low by {@link ProcedureResult#revisionShift}.
 */
@FunctionalInterface
public interface Procedure<T> {
  /**
   * The time after its submission within which a procedure is decided or refused. It has no id to
   * fence, so only this keeps an abandoned one from overwriting its caller's later writes.
   */
  long TIMEOUT_NANOS = SECONDS.toNanos(4);

  T execute(CommitDraft draft);

  /** Runs on the core loop, in the step that accepts the result. It throws to refuse that. */
  default void checkAdmission() {}

  /** Returns the time until its caller's deadline, which limits its wait for retry locks. */
  default long getRemainingNanos() {
    return TIMEOUT_NANOS;
  }

  /** Returns whether it changes the replicated state also when its draft stays empty. */
  default boolean hasEffectWithoutCommit() {
    return false;
  }

  /** Returns the author that its commit records. */
  default CommitAuthor getAuthor() {
    return CommitAuthor.STORE;
  }

  /** Returns a committed revision that local views should include before it runs, or 0. */
  default long getMinRevision() {
    return 0;
  }

  /** Returns whether the outcome can differ between commit revisions in the inclusive range. */
  default boolean dependsOnRevision(long minRevision, long maxRevision) {
    return false;
  }
}
