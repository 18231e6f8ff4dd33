package io.revmirror.server.commit;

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
  T execute(CommitDraft draft);

  /** Returns whether the outcome can differ between commit revisions in the inclusive range. */
  default boolean dependsOnRevision(long minRevision, long maxRevision) {
    return false;
  }
}
