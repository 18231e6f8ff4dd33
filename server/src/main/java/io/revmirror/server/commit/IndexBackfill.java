package io.revmirror.server.commit;

import static java.util.Objects.requireNonNull;

import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.server.batch.Batcher;
import io.revmirror.server.validation.BackfillStep;
import io.revmirror.server.validation.ChangeSet;
import io.revmirror.server.validation.PendingState;

/**
 * Drives the builds and upgrades of indexes.
 *
 * <p>Liveness: a build gets as many paced bytes as all clients' large commits together, and is
 * charged less for a row than any write is. Its cursor therefore advances faster than bulk jobs add
 * rows.
 */
public final class IndexBackfill {
  /**
   * A step sends mirrors only index members, so its cost does not depend on the size of the rows.
   */
  private static final int STEP_COST_BYTES = 64 * BackfillStep.MAX_ROW_COUNT;

  private final PendingState pending;
  private final Batcher batcher;
  private final int maxCommitBytes;
  private long creditBytes;

  public IndexBackfill(PendingState pending, Batcher batcher, int maxCommitBytes) {
    this.pending = pending;
    this.batcher = batcher;
    this.maxCommitBytes = maxCommitBytes;
  }

  public boolean hasWork() {
    return pending.findIndexToBackfill() != null;
  }

  /** Returns whether a step must precede the next large commit of a client. */
  public boolean isStepDue() {
    return creditBytes > 0 && hasWork();
  }

  /** Entitles a running build to {@code costBytes}, which a client's large commit has just used. */
  public void addCredit(long costBytes) {
    creditBytes = hasWork() ? creditBytes + costBytes : 0;
  }

  /**
   * Adds the next step to the open batch and returns its cost in bytes. Requires {@link #hasWork}.
   */
  public long executeStep() {
    IndexDefinition index = requireNonNull(pending.findIndexToBackfill());
    ChangeSet changes =
        pending.readState(() -> new BackfillStep(pending, index, maxCommitBytes).buildChangeSet());
    batcher.addCommit(TransactionId.NONE, changes);
    creditBytes = Math.max(0, creditBytes - STEP_COST_BYTES);
    return STEP_COST_BYTES;
  }
}
