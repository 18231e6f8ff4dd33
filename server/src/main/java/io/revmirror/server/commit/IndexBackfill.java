package io.revmirror.server.commit;

import io.revmirror.engine.batch.CommitAuthor;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexUpgrade;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.Failure;
import io.revmirror.server.batch.Batcher;
import io.revmirror.server.scheduler.OperationScheduler;
import io.revmirror.server.scheduler.WriteOperation;
import io.revmirror.server.validation.BackfillStep;
import io.revmirror.server.validation.ChangeSet;
import io.revmirror.server.validation.PendingState;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Drives the builds and upgrades of indexes, as a sequence of expensive operations. */
final class IndexBackfill implements WriteOperation {
  // A step computes for about 1 ms. On saturated processors its hand-offs to and from the worker
  // take far longer, whatever its size, so the next step is larger. See journal/audit.md.
  private static final long NANOS_PER_STEP_SCALE = TimeUnit.MILLISECONDS.toNanos(10);
  private static final int MAX_STEP_SCALE = 4;

  private final PendingState pending;
  private final Batcher batcher;
  private final OperationScheduler scheduler;
  private final int maxCommitBytes;
  private final LongSupplier nanoClock;
  private boolean isQueued;
  private long stepStartNanos;
  private int stepScale = 1;

  IndexBackfill(
      PendingState pending,
      Batcher batcher,
      OperationScheduler scheduler,
      int maxCommitBytes,
      LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    this.pending = pending;
    this.batcher = batcher;
    this.scheduler = scheduler;
    this.maxCommitBytes = maxCommitBytes;
  }

  /**
   * Queues the next step, if an index needs one. A build waits for room, but an upgrade, which
   * repairs a ready index, does not.
   */
  void scheduleStep() {
    if (!isQueued && pending.findIndexToBackfill() != null) {
      isQueued = true;
      scheduler.enqueue(getClientId(), this);
    }
  }

  @Override
  public long getClientId() {
    return OperationScheduler.BACKFILL_CLIENT_ID;
  }

  @Override
  public long getEstimatedNanos() {
    return startsUpgrade() ? 0 : Long.MAX_VALUE;
  }

  @Override
  public void prepareEvaluation() {
    stepStartNanos = nanoClock.getAsLong();
  }

  @Override
  public void execute() {
    prepareEvaluation();
    decide(() -> evaluate(pending));
  }

  @Override
  public ChangeSet evaluate(PendingState state) {
    IndexDefinition index = state.findIndexToBackfill();
    return index == null
        ? ChangeSet.EMPTY
        : state.readState(
            () -> new BackfillStep(state, index, maxCommitBytes, stepScale).buildChangeSet());
  }

  @Override
  public void decide(Supplier<ChangeSet> evaluated) {
    ChangeSet changes = startsUpgrade() ? evaluate(pending) : evaluated.get();
    pending.requireUnlocked(changes);
    if (!changes.isEmpty()) {
      batcher.addCommit(TransactionId.NONE, CommitAuthor.STORE, changes);
    }
    long stepNanos = nanoClock.getAsLong() - stepStartNanos;
    stepScale = Math.clamp(stepNanos / NANOS_PER_STEP_SCALE, 1, MAX_STEP_SCALE);
    isQueued = false;
    scheduleStep();
  }

  @Override
  public void refuse(Failure refusal) {
    isQueued = false;
  }

  /** The first step of an upgrade reads no row, and records its revision, so it runs inline. */
  private boolean startsUpgrade() {
    IndexDefinition index = pending.findIndexToBackfill();
    return index != null
        && index.isReady()
        && index.upgrade().phase() == IndexUpgrade.Phase.PENDING;
  }
}
