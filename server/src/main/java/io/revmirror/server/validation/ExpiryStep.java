package io.revmirror.server.validation;

import io.revmirror.engine.IndexEntryVisitor;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.StoredRow;
import org.jspecify.annotations.Nullable;

/**
 * One commit that deletes the next due rows of an expiring index.
 *
 * <p>Safety (P15): the published index only proposes rows. A row is deleted only if the pending
 * state has the same version of it. That read is a dependency of the evaluation, so a renewal that
 * is ordered before this commit always wins.
 */
public final class ExpiryStep implements IndexEntryVisitor {
  /** The key and value bytes after which a step ends. */
  private static final int STEP_BYTES = 128 << 10;

  /**
   * The outcome of a step.
   *
   * @param nextPosition where the following step continues, or null if no due row remains
   */
  public record Result(ChangeSet changes, byte @Nullable [] nextPosition) {}

  private final CommitDraft draft;
  private int remainingRowCount;
  private long rowBytes;
  private byte @Nullable [] nextPosition;

  private ExpiryStep(CommitDraft draft, int maxRowCount) {
    this.draft = draft;
    remainingRowCount = maxRowCount;
  }

  /** Deletes up to {@code maxRowCount} of the rows at {@code duePositions} of an index. */
  public static Result evaluateStep(
      PendingState pending,
      int indexId,
      KeyRange duePositions,
      int maxRowCount,
      int maxCommitBytes) {
    if (pending.getCatalog().findById(indexId) == null) {
      return new Result(ChangeSet.EMPTY, null);
    }
    return pending.readState(
        () -> {
          ExpiryStep step = new ExpiryStep(pending.createDraft(maxCommitBytes), maxRowCount);
          pending.getView().scanIndex(indexId, duePositions, false, maxRowCount + 1L, step);
          return new Result(step.buildChangeSet(maxRowCount), step.nextPosition);
        });
  }

  private ChangeSet buildChangeSet(int maxRowCount) {
    try {
      return draft.buildChangeSet();
    } catch (CommitException e) {
      if (maxRowCount > 1) {
        throw e;
      }
      return ChangeSet.EMPTY; // No commit can delete this row, and it must not block the others.
    }
  }

  @Override
  public boolean visitEntry(byte[] indexKey, StoredRow published) {
    if (remainingRowCount-- == 0 || rowBytes >= STEP_BYTES) {
      nextPosition = Keys.concat(indexKey, published.key());
      return false;
    }
    rowBytes += published.key().length + published.value().length;
    StoredRow current = draft.getRow(published.key());
    if (current != null && current.modRevision() == published.modRevision()) {
      draft.deleteScannedRow(current);
    }
    return true;
  }
}
