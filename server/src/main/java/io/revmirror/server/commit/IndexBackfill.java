package io.revmirror.server.commit;

import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexState;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.Failure;
import io.revmirror.server.validation.BackfillStep;
import io.revmirror.server.validation.ChangeSet;
import io.revmirror.server.validation.PendingState;
import org.jspecify.annotations.Nullable;

/**
 * Drives the building indexes, oldest first. One step at a time waits in the admission queue, like
 * any client's commit. Several may await their commit, or a high commit latency would set the pace.
 */
final class IndexBackfill implements Operation, BatchWaiter {
  private static final int MAX_UNAPPLIED_STEPS = 8;

  private final PendingState pending;
  private final Batcher batcher;
  private final int maxCommitBytes;
  private boolean isStepQueued;
  private int unappliedStepCount;

  IndexBackfill(PendingState pending, Batcher batcher, int maxCommitBytes) {
    this.pending = pending;
    this.batcher = batcher;
    this.maxCommitBytes = maxCommitBytes;
  }

  /** Returns whether a step is due, in which case the caller must queue this operation. */
  boolean tryBeginStep() {
    if (isStepQueued || unappliedStepCount == MAX_UNAPPLIED_STEPS || findBuildingIndex() == null) {
      return false;
    }
    isStepQueued = true;
    return true;
  }

  @Override
  public void execute() {
    isStepQueued = false;
    unappliedStepCount++;
    IndexDefinition index = findBuildingIndex();
    if (index != null) {
      ChangeSet changes =
          pending.readState(
              () -> new BackfillStep(pending, index, maxCommitBytes).buildChangeSet());
      batcher.addCommit(TransactionId.NONE, changes);
    }
    batcher.awaitOpenBatch(this);
  }

  @Override
  public void refuse(Failure refusal) {
    isStepQueued = false;
  }

  @Override
  public void onApplied() {
    unappliedStepCount--;
  }

  @Override
  public void onAbandoned(boolean wasProposed, Failure refusal) {
    unappliedStepCount--;
  }

  private @Nullable IndexDefinition findBuildingIndex() {
    for (IndexDefinition index : pending.getCatalog().definitions()) {
      if (index.state() == IndexState.BUILDING) {
        return index;
      }
    }
    return null;
  }
}
