package io.revmirror.client.internal.commit;

import io.revmirror.client.RevmirrorException;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.commit.Conflict;

/** How an attempt ended, unless it ended the whole transaction with an exception. */
public sealed interface AttemptResult {

  /** A majority has synced the commit. {@code deletedCount} is negative if it is unknown. */
  record Saved(TransactionId transactionId, long revision, int deletedCount)
      implements AttemptResult {}

  /**
   * Something that the attempt read has changed, or a pending commit changes it. The leader had
   * applied {@code appliedRevision} when it replied.
   */
  record Conflicted(TransactionId transactionId, Conflict conflict, long appliedRevision)
      implements AttemptResult {}

  /** The state of the store at or before {@code appliedRevision} forbids the transaction. */
  record Rejected(RevmirrorException cause, long appliedRevision) implements AttemptResult {}

  /** The attempt did not commit and never will, but a new attempt may. */
  record Aborted(RevmirrorException cause) implements AttemptResult {}
}
