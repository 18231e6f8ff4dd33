package io.revmirror.server.commit;

import static java.util.Objects.requireNonNull;

import io.revmirror.engine.batch.CommitAuthor;
import io.revmirror.engine.model.CommitOrigin;
import io.revmirror.engine.model.Limits;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.server.batch.Batcher;
import io.revmirror.server.scheduler.OperationScheduler;
import io.revmirror.server.scheduler.WriteOperation;
import io.revmirror.server.validation.AmbiguousRevisionException.AmbiguousRow;
import io.revmirror.server.validation.ChangeSet;
import io.revmirror.server.validation.CommitDraft;
import io.revmirror.server.validation.PendingState;
import java.util.List;

/**
 * Puts the own values of rows whose revision a vouch has left ambiguous. Only a new revision
 * separates a caller that has read such a row from one that has read a lost commit.
 *
 * <p>Quotas do not apply, because no row grows and a guarded delete must work at a quota.
 */
final class RowRenumberer {
  private static final CommitAuthor AUTHOR =
      CommitAuthor.STORE.withReason(CommitOrigin.RENUMBERING_REASON);

  private final PendingState pending;
  private final Batcher batcher;
  private final OperationScheduler scheduler;
  private final int maxCommitBytes;

  RowRenumberer(
      PendingState pending, Batcher batcher, OperationScheduler scheduler, int maxCommitBytes) {
    this.pending = pending;
    this.batcher = batcher;
    this.scheduler = scheduler;
    this.maxCommitBytes = maxCommitBytes;
  }

  /** Returns a commit for as many of {@code rows} as fit, at least one. Runs on any thread. */
  ChangeSet buildChangeSet(PendingState state, List<AmbiguousRow> rows) {
    return state.readState(
        () -> {
          // A row may have been written under a higher maxCommitBytes.
          CommitDraft draft = state.createDraft(Limits.MAX_COMMIT_BYTES);
          putRows(draft, rows);
          ChangeSet changes = draft.buildChangeSet();
          state.checkUniqueIndexes(changes);
          return changes;
        });
  }

  /** Commits {@code changes}, and queues {@code operation} for another evaluation. */
  void commitAndRequeue(ChangeSet changes, WriteOperation operation) {
    pending.requireUnlocked(changes);
    batcher.addCommit(TransactionId.NONE, AUTHOR, changes);
    scheduler.enqueue(operation.getClientId(), operation);
  }

  private void putRows(CommitDraft draft, List<AmbiguousRow> rows) {
    for (int index = 0; index < rows.size(); index++) {
      AmbiguousRow row = rows.get(index);
      StoredRow stored = requireNonNull(draft.getRow(row.stored().key()));
      if (index > 0 && draft.getBytesAfterRenumbering(stored) > maxCommitBytes) {
        return;
      }
      draft.renumberRow(stored, row.isCreateRevision());
    }
  }
}
