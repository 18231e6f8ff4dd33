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
import io.revmirror.protocol.Failure;
import io.revmirror.server.decision.Decision;
import io.revmirror.server.decision.WriteOperation;
import io.revmirror.server.scheduler.OperationScheduler;
import io.revmirror.server.validation.ChangeSet;
import io.revmirror.server.validation.CommitException;
import io.revmirror.server.validation.ExpiryStep;
import io.revmirror.server.validation.PendingState;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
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
 */
final class RowExpirer implements BackgroundJob {
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(50);
  private static final int MAX_STEP_ROW_COUNT = 512;

  /** The cost of deleting a small row with two index entries. */
  private static final long ROW_NANOS = 8000;

  /** The last instant that an index can hold. */
  private static final long MAX_TIME_MILLIS = Instant.parse("9999-12-31T23:59:59Z").toEpochMilli();

  private final Engine engine;
  private final PendingState pending;
  private final OperationScheduler scheduler;
  private final LeaseManager leases;
  private final int maxCommitBytes;
  private final LongSupplier nanoClock;
  private final Map<Integer, ExpiringIndex> indexesById = new HashMap<>();
  private long nextPollNanos;

  RowExpirer(
      Engine engine,
      PendingState pending,
      OperationScheduler scheduler,
      LeaseManager leases,
      int maxCommitBytes,
      LongSupplier nanoClock) {
    this.engine = engine;
    this.pending = pending;
    this.scheduler = scheduler;
    this.leases = leases;
    this.maxCommitBytes = maxCommitBytes;
    this.nanoClock = nanoClock;
    nextPollNanos = nanoClock.getAsLong();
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

  /** The running deletions of one index: at most one sweep and one retry. */
  private final class ExpiringIndex {
    final IndexDefinition definition;
    final CommitAuthor author;
    final RejectedRows rejectedRows = new RejectedRows();
    String lastRejection = "";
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
        for (KeyRange part : rejectedRows.splitRange(duePositions)) {
          dueCount += view.countIndex(definition.id(), part);
        }
      } catch (ViewExpiredException _) {
        return; // The next poll has a newer view.
      }
      if (dueCount > 0) {
        isSweeping = true;
        new Sweep(this, dueTime, duePositions, dueCount).enqueueStep();
      }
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
  private abstract class Deletion implements WriteOperation {
    final ExpiringIndex index;
    final Instant dueTime;
    private final long estimatedNanos;
    private @Nullable ExpiryStep step;
    private long evaluationStartNanos;

    Deletion(ExpiringIndex index, Instant dueTime, long rowCount) {
      this.index = index;
      this.dueTime = dueTime;
      estimatedNanos = ROW_NANOS * Math.min(rowCount, MAX_STEP_ROW_COUNT);
    }

    abstract ExpiryStep createStep();

    abstract void onStepAccepted(ExpiryStep accepted);

    abstract void onStepRejected(ExpiryStep rejected);

    final void enqueueStep() {
      scheduler.enqueue(getClientId(), this);
    }

    /** Returns false if {@link RejectedRows} is full. */
    final boolean tryAddRejectedRow(byte[] position) {
      long nowNanos = nanoClock.getAsLong();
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

    @Override
    public final void onDecided(Decision decision) {
      switch (decision) {
        case Decision.Accepted _ -> onStepAccepted(requireNonNull(step));
        case Decision.Postponed _ -> {}
        case Decision.Rejected(RuntimeException cause) -> {
          index.lastRejection = CommitException.fromEvaluation(cause).toFailure().message();
          onStepRejected(requireNonNull(step));
        }
        case Decision.Refused _, Decision.Answered _ ->
            throw new IllegalStateException("an expiry step cannot end with " + decision);
      }
    }
  }

  /** It is queued again after each step. A row that it skips is left to the next sweep. */
  private final class Sweep extends Deletion {
    private KeyRange positions;
    private int stepRowCount = MAX_STEP_ROW_COUNT;

    Sweep(ExpiringIndex index, Instant dueTime, KeyRange positions, long dueCount) {
      super(index, dueTime, dueCount);
      this.positions = positions;
    }

    @Override
    public long getClientId() {
      return CommitPipeline.EXPIRY_CLIENT_ID;
    }

    @Override
    ExpiryStep createStep() {
      return new ExpiryStep(
          index.definition, dueTime, index.rejectedRows.splitRange(positions), stepRowCount);
    }

    @Override
    void onStepAccepted(ExpiryStep accepted) {
      stepRowCount = Math.min(MAX_STEP_ROW_COUNT, stepRowCount + Math.ceilDiv(stepRowCount, 8));
      continueAfter(accepted);
    }

    /** Rows with many index entries, and a nearly full disk, allow only smaller commits. */
    @Override
    void onStepRejected(ExpiryStep rejected) {
      byte[] position = rejected.getLastPosition();
      if (rejected.getVisitedRowCount() > 1) {
        stepRowCount = rejected.getVisitedRowCount() / 2;
        enqueueStep();
      } else if (position != null && tryAddRejectedRow(position)) {
        enqueueStep();
      } else {
        index.isSweeping = false;
      }
    }

    @Override
    public void refuse(Failure refusal) {
      index.isSweeping = false;
    }

    private void continueAfter(ExpiryStep finished) {
      byte[] nextPosition = finished.getNextPosition();
      if (nextPosition == null) {
        index.isSweeping = false;
      } else {
        positions = new KeyRange(nextPosition, positions.toExclusive());
        enqueueStep();
      }
    }
  }

  /** Deletes one of the {@link RejectedRows}. */
  private final class Retry extends Deletion {
    private final byte[] position;

    Retry(ExpiringIndex index, Instant dueTime, byte[] position) {
      super(index, dueTime, /* rowCount= */ 1);
      this.position = position;
    }

    @Override
    public long getClientId() {
      return CommitPipeline.EXPIRY_RETRY_CLIENT_ID;
    }

    @Override
    ExpiryStep createStep() {
      // A majority's clocks may have been set back since the row was due.
      KeyRange positions =
          KeyRange.ofKey(position).intersectWith(ExpiryRule.selectDuePositions(dueTime));
      return new ExpiryStep(index.definition, dueTime, List.of(positions), /* maxRowCount= */ 1);
    }

    @Override
    void onStepAccepted(ExpiryStep accepted) {
      index.rejectedRows.removeRow(position);
      index.isRetrying = false;
      index.startRetry(dueTime);
    }

    @Override
    void onStepRejected(ExpiryStep rejected) {
      var _ = tryAddRejectedRow(position);
      index.isRetrying = false;
    }

    @Override
    public void refuse(Failure refusal) {
      index.isRetrying = false;
    }
  }
}
