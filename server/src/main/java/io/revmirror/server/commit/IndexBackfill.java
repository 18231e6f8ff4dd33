package io.revmirror.server.commit;

import io.revmirror.engine.batch.CommitAuthor;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexState;
import io.revmirror.engine.model.IndexUpgrade;
import io.revmirror.protocol.Failure;
import io.revmirror.server.retrylock.LockWait;
import io.revmirror.server.retrylock.RetryLockManager;
import io.revmirror.server.scheduler.OperationScheduler;
import io.revmirror.server.validation.BackfillStep;
import io.revmirror.server.validation.ChangeSet;
import io.revmirror.server.validation.CommitException;
import io.revmirror.server.validation.PendingState;
import io.revmirror.server.validation.ValidationResult;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Drives the builds and upgrades of indexes, as a sequence of expensive operations. */
final class IndexBackfill extends BackgroundStep implements BackgroundJob {
  // A step computes for about 1 ms. On saturated processors its hand-offs to and from the worker
  // take far longer, whatever its size, so the next step is larger. See journal/audit.md.
  private static final long NANOS_PER_STEP_SCALE = TimeUnit.MILLISECONDS.toNanos(10);
  private static final int MAX_STEP_SCALE = 4;

  /** A step of this scale has one row. */
  private static final double MIN_STEP_SCALE = 1.0 / 512;

  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final PendingState pending;
  private final OperationScheduler scheduler;
  private final int maxCommitBytes;
  private final LongSupplier nanoClock;
  private boolean isQueued;
  private long stepStartNanos;
  private double stepScale = 1;

  /** Why even a step of one row was rejected, or null if the last one was not. */
  private @Nullable CommitException rejection;

  IndexBackfill(
      PendingState pending,
      OperationScheduler scheduler,
      RetryLockManager retryLocks,
      int maxCommitBytes,
      LongSupplier nanoClock) {
    super(retryLocks);
    this.nanoClock = nanoClock;
    this.pending = pending;
    this.scheduler = scheduler;
    this.maxCommitBytes = maxCommitBytes;
  }

  /**
   * Queues the next step, if an index needs one. A build waits for room, but an upgrade, which
   * repairs a ready index, does not.
   */
  void scheduleStep() {
    if (!isQueued
        && pending.findIndexToBackfill() != null
        && (rejection == null || nanoClock.getAsLong() - stepStartNanos >= RETRY_DELAY_NANOS)) {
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
  public CommitAuthor getAuthor() {
    return CommitAuthor.STORE;
  }

  @Override
  public Optional<String> describeStall() {
    if (rejection != null && pending.findIndexToBackfill() != null) {
      return Optional.of("cannot build or repair an index: " + rejection.getMessage());
    }
    boolean isBuilding =
        pending.getCatalog().definitions().stream()
            .anyMatch(index -> index.state() == IndexState.BUILDING);
    return isBuilding && !pending.getWriteRestriction().allowsGrowth()
        ? Optional.of("cannot build an index while a quota refuses growth")
        : Optional.empty();
  }

  @Override
  public Function<PendingState, ChangeSet> beginEvaluation(boolean isOnWorker) {
    stepStartNanos = nanoClock.getAsLong();
    return this::evaluateStep;
  }

  private ChangeSet evaluateStep(PendingState state) {
    IndexDefinition index = state.findIndexToBackfill();
    return index == null
        ? ChangeSet.EMPTY
        : state.readState(
            () -> new BackfillStep(state, index, maxCommitBytes, stepScale).buildChangeSet());
  }

  @Override
  public ValidationResult validate(Supplier<ValidationResult> evaluation) {
    return startsUpgrade() ? new ValidationResult.Valid(evaluateStep(pending)) : evaluation.get();
  }

  @Override
  LockWait createLockWait() {
    return LockWait.forStep(nanoClock.getAsLong());
  }

  @Override
  void onAccepted() {
    long stepNanos = nanoClock.getAsLong() - stepStartNanos;
    stepScale =
        stepScale < 1
            ? Math.min(1, stepScale * 9 / 8)
            : Math.clamp(stepNanos / NANOS_PER_STEP_SCALE, 1, MAX_STEP_SCALE);
    rejection = null;
    isQueued = false;
    scheduleStep();
  }

  @Override
  void onRejected(CommitException cause) {
    rejection = stepScale == MIN_STEP_SCALE ? cause : null;
    stepScale = Math.max(MIN_STEP_SCALE, stepScale / 2);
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
