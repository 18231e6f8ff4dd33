package io.revmirror.server.decision;

import static java.util.Objects.requireNonNull;

import io.revmirror.engine.batch.CommitAuthor;
import io.revmirror.engine.model.CommitOrigin;
import io.revmirror.engine.model.Limits;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.server.validation.AmbiguousRevisionException;
import io.revmirror.server.validation.AmbiguousRevisionException.AmbiguousRow;
import io.revmirror.server.validation.ChangeSet;
import io.revmirror.server.validation.CommitDraft;
import io.revmirror.server.validation.PendingState;
import io.revmirror.server.validation.ValidationResult;
import java.util.List;
import java.util.function.Function;

/**
 * Puts the own values of rows whose revision a vouch has left ambiguous. Only a new revision
 * separates a caller that has read such a row from one that has read a lost commit.
 *
 * <p>Quotas do not apply, because no row grows and a guarded delete must work at a quota.
 */
final class RowRenumberer {
  static final CommitAuthor AUTHOR = CommitAuthor.STORE.withReason(CommitOrigin.RENUMBERING_REASON);

  private final int maxCommitBytes;

  RowRenumberer(int maxCommitBytes) {
    this.maxCommitBytes = maxCommitBytes;
  }

  /** Returns the changes of {@code evaluator}, or the renumbering that must precede them. */
  ValidationResult evaluateOrRenumber(
      Function<PendingState, ChangeSet> evaluator, PendingState state) {
    try {
      return new ValidationResult.Valid(evaluator.apply(state));
    } catch (AmbiguousRevisionException e) {
      return new ValidationResult.Valid(buildChangeSet(state, e.getRows()), true);
    }
  }

  /** Returns a commit for as many of {@code rows} as fit, at least one. Runs on any thread. */
  private ChangeSet buildChangeSet(PendingState state, List<AmbiguousRow> rows) {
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
