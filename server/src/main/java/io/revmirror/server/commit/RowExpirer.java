package io.revmirror.server.commit;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.revmirror.engine.Engine;
import io.revmirror.engine.EngineView;
import io.revmirror.engine.ViewExpiredException;
import io.revmirror.engine.batch.CommitAuthor;
import io.revmirror.engine.extract.ExpiryRule;
import io.revmirror.engine.model.CommitOrigin;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.protocol.Failure;
import io.revmirror.server.retrylock.LockWait;
import io.revmirror.server.retrylock.RetryLockManager;
import io.revmirror.server.scheduler.OperationScheduler;
import io.revmirror.server.validation.ChangeSet;
import io.revmirror.server.validation.CommitException;
import io.revmirror.server.validation.ExpiryStep;
import io.revmirror.server.validation.PendingState;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the due rows of expiring indexes and of leases, for one leader. Confined to the core
 * loop.
 *
 * <p>A <em>sweep</em> walks the due part of one index in {@link ExpiryStep}s, which are scheduled
 * and paced like a client's commits. The indexes are the only state, so a new leader just sweeps.
 * See journal/expiry.md.
 *
 * <p>Liveness: a sweep never stays at a row. One that is rejected, or that an escalated retry has
 * locked, gets an operation of its own, and sweeps omit it meanwhile.
 */
final class RowExpirer implements BackgroundJob {
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(50);
  private static final int MAX_STEP_ROW_COUNT = 512;

  /** Each costs every poll a search. Further rows do not wait for an escalated retry. */
  private static final int MAX_LOCKED_ROW_COUNT = 1024;

  /** The cost of deleting a small row with two index entries. */
  private static final long ROW_NANOS = 8000;

  /** The last instant that an index can hold. */
  private static final long MAX_TIME_MILLIS = Instant.parse("9999-12-31T23:59:59Z").toEpochMilli();

  private final Engine engine;
  private final PendingState pending;
  private final OperationScheduler scheduler;
  private final RetryLockManager retryLocks;
  private final LeaseManager leases;
  private final int maxCommitBytes;
  private final LongSupplier nanoClock;
  private final Map<Integer, ExpiringIndex> indexesById = new HashMap<>();
  private final DeletionBudget budget;
  private long nextPollNanos;

  RowExpirer(
      Engine engine,
      PendingState pending,
      OperationScheduler scheduler,
      RetryLockManager retryLocks,
      LeaseManager leases,
      int maxCommitBytes,
      LongSupplier nanoClock) {
    this.engine = engine;
    this.pending = pending;
    this.scheduler = scheduler;
    this.retryLocks = retryLocks;
    this.leases = leases;
    this.maxCommitBytes = maxCommitBytes;
    this.nanoClock = nanoClock;
    budget = new DeletionBudget(nanoClock);
    nextPollNanos = nanoClock.getAsLong();
  }

  /** Leases have a budget of their own, so that the rows of an index do not delay their end. */
  void setRowHistoryHeld(boolean isHeld) {
    budget.setEnabled(isHeld);
    leases.getExpiryBudget().setEnabled(isHeld);
  }

  /** Starts a sweep for each index that has rows that are due at the time of {@code clock}. */
  void startSweeps(Supplier<OptionalLong> clock) {
    long nowNanos = nanoClock.getAsLong();
    if (nowNanos - nextPollNanos < 0) {
      return;
    }
    nextPollNanos = nowNanos + POLL_INTERVAL_NANOS;
    leases.startExpiries(CommitPipeline.EXPIRY_CLIENT_ID);
    IndexCatalog catalog = pending.getCatalog();
    indexesById.keySet().removeIf(indexId -> catalog.findById(indexId) == null);
    for (IndexDefinition definition : catalog.definitions()) {
      if (definition.spec().expiring() && definition.isReady()) {
        ExpiringIndex index =
            indexesById.computeIfAbsent(definition.id(), _ -> new ExpiringIndex(definition));
        clock.get().ifPresent(index::startDeletions);
      }
    }
  }

  @Override
  public Optional<String> describeStall() {
    return indexesById.values().stream()
        .filter(index -> !index.rejectedRows.isEmpty())
        .findFirst()
        .map(index -> "cannot delete due rows of an expiring index: " + index.lastRejection);
  }

  /** The running deletions of one index: at most one sweep, one retry, and the locked rows. */
  private final class ExpiringIndex {
    final IndexDefinition definition;
    final CommitAuthor author;
    final RejectedRows rejectedRows = new RejectedRows();
    final NavigableSet<byte[]> lockedPositions = new TreeSet<>(Keys.ORDER);
    String lastRejection = "";

    /** When the last sweep began, or found nothing. Rows of the next one were not due yet. */
    long scanNanos = nanoClock.getAsLong();

    boolean isSweeping;
    boolean isRetrying;

    ExpiringIndex(IndexDefinition definition) {
      this.definition = definition;
      author = CommitAuthor.STORE.withReason(CommitOrigin.describeExpiry(definition.spec().name()));
    }

    void startDeletions(long timeMillis) {
      Instant dueTime = Instant.ofEpochMilli(Math.clamp(timeMillis, 0, MAX_TIME_MILLIS));
      if (!isSweeping) {
        startSweep(dueTime);
      }
      if (!isRetrying) {
        startRetry(dueTime);
      }
    }

    void startSweep(Instant dueTime) {
      KeyRange duePositions = ExpiryRule.selectDuePositions(dueTime);
      long dueCount = 0;
      try (EngineView view = engine.openView()) {
        for (KeyRange part : selectSweptRanges(duePositions)) {
          dueCount += view.countIndex(definition.id(), part);
        }
      } catch (ViewExpiredException _) {
        return; // The next poll has a newer view.
      }
      if (dueCount > 0) {
        isSweeping = true;
        new Sweep(this, dueTime, duePositions, dueCount, scanNanos).enqueueStep();
      }
      scanNanos = nanoClock.getAsLong();
    }

    /** Returns the parts of {@code range} between the rows that have their own operations. */
    List<KeyRange> selectSweptRanges(KeyRange range) {
      NavigableSet<byte[]> omittedPositions = new TreeSet<>(lockedPositions);
      omittedPositions.addAll(rejectedRows.getPositions());
      List<KeyRange> parts = new ArrayList<>();
      KeyRange remaining = range;
      for (byte[] position : omittedPositions) {
        if (remaining.contains(position)) {
          parts.add(new KeyRange(remaining.from(), position));
          remaining = remaining.getRemainingRange(position, /* reverse= */ false);
        }
      }
      parts.add(remaining);
      return parts;
    }

    void startRetry(Instant dueTime) {
      byte[] position = rejectedRows.selectRetry(nanoClock.getAsLong());
      if (position != null) {
        isRetrying = true;
        new Retry(this, dueTime, position).enqueueStep();
      }
    }
  }

  /** Commits one {@link ExpiryStep} each time that it is queued. */
  private abstract class Deletion extends BackgroundStep {
    final ExpiringIndex index;
    final Instant dueTime;
    final long scanNanos;
    private final long estimatedNanos;
    private @Nullable ExpiryStep step;
    private long evaluationStartNanos;

    Deletion(ExpiringIndex index, Instant dueTime, long rowCount, long scanNanos) {
      super(retryLocks);
      this.index = index;
      this.dueTime = dueTime;
      this.scanNanos = scanNanos;
      estimatedNanos = ROW_NANOS * Math.min(rowCount, MAX_STEP_ROW_COUNT);
    }

    abstract ExpiryStep createStep();

    final ExpiryStep getEvaluatedStep() {
      return requireNonNull(step);
    }

    final void enqueueStep() {
      scheduler.enqueue(getClientId(), this);
    }

    /** Returns false if {@link RejectedRows} is full. */
    final boolean tryAddRejectedRow(byte[] position, CommitException cause) {
      long nowNanos = nanoClock.getAsLong();
      index.lastRejection = cause.toFailure().message();
      return index.rejectedRows.tryAddRow(position, nowNanos - evaluationStartNanos, nowNanos);
    }

    @Override
    public final long getEstimatedNanos() {
      return estimatedNanos;
    }

    @Override
    public final CommitAuthor getAuthor() {
      return index.author;
    }

    @Override
    public final Function<PendingState, ChangeSet> beginEvaluation(boolean isOnWorker) {
      evaluationStartNanos = nanoClock.getAsLong();
      ExpiryStep evaluated = createStep();
      step = evaluated;
      return state -> evaluated.evaluateStep(state, maxCommitBytes);
    }
  }

  /** It is queued again after each step. A row that it skips is left to the next sweep. */
  private final class Sweep extends Deletion {
    private KeyRange positions;
    private int stepRowCount = MAX_STEP_ROW_COUNT;

    Sweep(ExpiringIndex index, Instant dueTime, KeyRange positions, long dueCount, long scanNanos) {
      super(index, dueTime, dueCount, scanNanos);
      this.positions = positions;
    }

    @Override
    public long getClientId() {
      return CommitPipeline.EXPIRY_CLIENT_ID;
    }

    @Override
    ExpiryStep createStep() {
      return new ExpiryStep(
          index.definition, dueTime, index.selectSweptRanges(positions), stepRowCount);
    }

    @Override
    LockWait createLockWait() {
      return LockWait.forExpiry(scanNanos).withoutEscalation();
    }

    /** Only the rows that the retry has read may wait beyond the usual bound. */
    @Override
    boolean tryDelegateLockedChanges(ChangeSet changes) {
      List<byte[]> visitedPositions = getEvaluatedStep().getVisitedPositions();
      if (nanoClock.getAsLong() - scanNanos >= LockWait.MAX_ESCALATED_EXPIRY_WAIT_NANOS
          || index.lockedPositions.size() + visitedPositions.size() > MAX_LOCKED_ROW_COUNT
          || !retryLocks.isLockedByEscalatedRetry(changes)) {
        return false;
      }
      for (byte[] position : visitedPositions) {
        index.lockedPositions.add(position);
        new LockedRowDeletion(index, dueTime, position, scanNanos).enqueueStep();
      }
      continueSweep();
      return true;
    }

    @Override
    void onAccepted() {
      stepRowCount = Math.min(MAX_STEP_ROW_COUNT, stepRowCount + Math.ceilDiv(stepRowCount, 8));
      ExpiryStep accepted = getEvaluatedStep();
      budget.chargeRows(accepted.getVisitedPositions().size(), accepted.getRowBytes());
      continueSweep();
    }

    /** Rows with many index entries, and a nearly full disk, allow only smaller commits. */
    @Override
    void onRejected(CommitException cause) {
      List<byte[]> visitedPositions = getEvaluatedStep().getVisitedPositions();
      if (visitedPositions.size() > 1) {
        stepRowCount = visitedPositions.size() / 2;
        enqueueStep();
      } else if (!visitedPositions.isEmpty()
          && tryAddRejectedRow(visitedPositions.getFirst(), cause)) {
        enqueueStep();
      } else {
        index.isSweeping = false;
      }
    }

    @Override
    public void refuse(Failure refusal) {
      index.isSweeping = false;
    }

    /** The first step of a sweep needs no budget, so that no index delays a few rows of another. */
    private void continueSweep() {
      byte[] nextPosition = getEvaluatedStep().getNextPosition();
      if (nextPosition == null || budget.isExhausted()) {
        index.isSweeping = false;
      } else {
        positions = new KeyRange(nextPosition, positions.toExclusive());
        enqueueStep();
      }
    }
  }

  /** Deletes one row that sweeps omit. */
  private abstract class RowDeletion extends Deletion {
    final byte[] position;

    RowDeletion(ExpiringIndex index, Instant dueTime, byte[] position, long scanNanos) {
      super(index, dueTime, /* rowCount= */ 1, scanNanos);
      this.position = position;
    }

    /** Runs once the operation has ended, whatever its outcome. */
    abstract void onEnded();

    @Override
    final ExpiryStep createStep() {
      // A majority's clocks may have been set back since the row was due.
      KeyRange positions =
          KeyRange.ofKey(position).intersectWith(ExpiryRule.selectDuePositions(dueTime));
      return new ExpiryStep(index.definition, dueTime, List.of(positions), /* maxRowCount= */ 1);
    }

    @Override
    final LockWait createLockWait() {
      return LockWait.forExpiry(scanNanos);
    }

    @Override
    final void onRejected(CommitException cause) {
      var _ = tryAddRejectedRow(position, cause);
      onEnded();
    }

    @Override
    public final void refuse(Failure refusal) {
      onEnded();
    }
  }

  private final class LockedRowDeletion extends RowDeletion {
    LockedRowDeletion(ExpiringIndex index, Instant dueTime, byte[] position, long scanNanos) {
      super(index, dueTime, position, scanNanos);
    }

    @Override
    public long getClientId() {
      return CommitPipeline.EXPIRY_CLIENT_ID;
    }

    @Override
    void onAccepted() {
      onEnded();
    }

    @Override
    void onEnded() {
      index.lockedPositions.remove(position);
    }
  }

  /** Deletes one of the {@link RejectedRows}. */
  private final class Retry extends RowDeletion {
    Retry(ExpiringIndex index, Instant dueTime, byte[] position) {
      super(index, dueTime, position, nanoClock.getAsLong());
    }

    @Override
    public long getClientId() {
      return CommitPipeline.EXPIRY_RETRY_CLIENT_ID;
    }

    @Override
    void onAccepted() {
      index.rejectedRows.removeRow(position);
      onEnded();
      index.startRetry(dueTime);
    }

    @Override
    void onEnded() {
      index.isRetrying = false;
    }
  }
}
