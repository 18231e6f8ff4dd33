package io.revmirror.systemtests.simulation.invariants;

import io.revmirror.systemtests.simulation.model.ClientHistory;
import io.revmirror.systemtests.simulation.model.ItemIndex;
import io.revmirror.systemtests.simulation.model.ItemQuery;
import io.revmirror.systemtests.simulation.model.ItemWrite;
import io.revmirror.systemtests.simulation.model.RowImage;
import io.revmirror.systemtests.simulation.model.StoreModel;
import io.revmirror.systemtests.simulation.model.ViewRecord;

/** Nothing that a commit read changed between its two revisions, and its guards held. */
final class P3Serializable extends Invariant {
  @Override
  void checkHistory(ClientHistory history, StoreModel model) {
    model
        .getCommits()
        .forEach(
            (revision, attempt) -> {
              if (attempt.reads() != null) {
                checkReads(attempt.reads(), revision, model);
              }
              attempt.writes().forEach(write -> checkGuard(write, revision, model));
            });
  }

  private void checkReads(ViewRecord reads, long commitRevision, StoreModel model) {
    for (ItemQuery query : reads.results().keySet()) {
      Object expected = model.getState(reads.revision()).getDependencies(query);
      for (long revision = reads.revision() + 1; revision < commitRevision; revision++) {
        requireEqual(
            expected,
            model.getState(revision).getDependencies(query),
            query,
            "changed at",
            revision,
            "before commit",
            commitRevision);
      }
    }
  }

  private void checkGuard(ItemWrite write, long revision, StoreModel model) {
    if (write instanceof ItemWrite.RevisionGuard guard) {
      RowImage row = model.getState(revision - 1).findRow(guard.key());
      requireEqual(guard.modRevision(), row == null ? 0L : row.modRevision(), guard, revision);
    } else if (write instanceof ItemWrite.TagUpdate update) {
      RowImage row = model.getState(revision - 1).findRow(update.key());
      requireEqual(true, row != null && row.json().contains("\"padding\":\"\""), update, revision);
    } else if (write instanceof ItemWrite.QuotaGuard guard) {
      long count =
          (Long)
              model
                  .getState(revision)
                  .evaluateQuery(new ItemQuery.Count(ItemIndex.OWNER, guard.owner()));
      if (count > guard.maxCount()) {
        throw createViolation(guard + " passed with count " + count + " at revision " + revision);
      }
    }
  }
}
