package io.revmirror.server.commit;

import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexState;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.Failure;
import io.revmirror.server.validation.BackfillStep;
import io.revmirror.server.validation.PendingState;
import org.jspecify.annotations.Nullable;

/**
 * Drives the building indexes, oldest first. It is paced by having one step in progress at a time:
 * the next one joins the admission queue, like any client's commit, after the last has been
 * applied.
 */
final class IndexBackfill implements Operation, BatchWaiter {
  private final PendingState pending;
  private final Batcher batcher;
  private final int maxCommitBytes;
  private boolean isStepInProgress;

  IndexBackfill(PendingState pending, Batcher batcher, int maxCommitBytes) {
    this.pending = pending;
    this.batcher = batcher;
    this.maxCommitBytes = maxCommitBytes;
  }

  /** Returns whether a step is due, in which case the caller must queue this operation. */
  boolean tryBeginStep() {
    if (isStepInProgress || findBuildingIndex() == null) {
      return false;
    }
    isStepInProgress = true;
    return true;
  }

  @Override
  public void execute() {
    IndexDefinition index = findBuildingIndex();
    if (index != null) {
      BackfillStep step = new BackfillStep(pending, index, maxCommitBytes);
      batcher.addCommit(TransactionId.NONE, step.buildChangeSet());
    }
    batcher.awaitOpenBatch(this);
  }

  @Override
  public void refuse(Failure refusal) {
    isStepInProgress = false;
  }

  @Override
  public void onApplied() {
    isStepInProgress = false;
  }

  @Override
  public void onAbandoned(boolean wasProposed, Failure refusal) {
    isStepInProgress = false;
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
