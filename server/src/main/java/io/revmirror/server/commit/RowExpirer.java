package io.revmirror.server.commit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.revmirror.engine.Engine;
import io.revmirror.engine.EngineView;
import io.revmirror.engine.ViewExpiredException;
import io.revmirror.engine.batch.CommitAuthor;
import io.revmirror.engine.extract.ExpiryRule;
import io.revmirror.engine.model.CommitOrigin;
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
import java.util.HashSet;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Deletes the due rows of expiring indexes and of leases, for one leader. Confined to the core
 * loop.
 *
 * <p>A <em>sweep</em> walks the due part of one index in {@link ExpiryStep}s, which are scheduled
 * and paced like a client's commits. The indexes are the only state, so a new leader just sweeps.
 * See journal/expiry.md.
 */
final class RowExpirer {
  private static final long CLIENT_ID = Long.MIN_VALUE + 2;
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
  private final Set<Integer> sweptIndexIds = new HashSet<>();
  private long nextPollNanos;

  RowExpirer(
      Engine engine,
      PendingState pending,
      OperationScheduler scheduler,
      LeaseManager leases,
      int maxCommitBytes,
      long nowNanos) {
    this.engine = engine;
    this.pending = pending;
    this.scheduler = scheduler;
    this.leases = leases;
    this.maxCommitBytes = maxCommitBytes;
    nextPollNanos = nowNanos;
  }

  /** Starts a sweep for each index that has rows that are due at the time of {@code clock}. */
  void startSweeps(Supplier<OptionalLong> clock, long nowNanos) {
    if (nowNanos - nextPollNanos < 0 || pending.getWriteRestriction().checkLogSpace() != null) {
      return;
    }
    nextPollNanos = nowNanos + POLL_INTERVAL_NANOS;
    leases.startExpiries(CLIENT_ID);
    for (IndexDefinition index : pending.getCatalog().definitions()) {
      if (index.spec().expiring() && index.isReady() && !sweptIndexIds.contains(index.id())) {
        clock.get().ifPresent(timeMillis -> startSweep(index, timeMillis));
      }
    }
  }

  private void startSweep(IndexDefinition index, long timeMillis) {
    KeyRange duePositions =
        ExpiryRule.selectDuePositions(
            Instant.ofEpochMilli(Math.clamp(timeMillis, 0, MAX_TIME_MILLIS)));
    long dueCount;
    try (EngineView view = engine.openView()) {
      dueCount = view.countIndex(index.id(), duePositions);
    } catch (ViewExpiredException _) {
      return; // The next poll has a newer view.
    }
    if (dueCount > 0) {
      sweptIndexIds.add(index.id());
      scheduler.enqueue(CLIENT_ID, new Sweep(index, duePositions, dueCount));
    }
  }

  /** It is queued again after each step. A row that it skips is left to the next sweep. */
  private final class Sweep implements WriteOperation {
    private final IndexDefinition index;
    private final CommitAuthor author;
    private final long estimatedNanos;
    private KeyRange positions;
    private int stepRowCount = MAX_STEP_ROW_COUNT;

    /** Written by the last evaluation. */
    private ExpiryStep.Result result = new ExpiryStep.Result(ChangeSet.EMPTY, null);

    Sweep(IndexDefinition index, KeyRange positions, long dueCount) {
      this.index = index;
      this.positions = positions;
      author = CommitAuthor.STORE.withReason(CommitOrigin.describeExpiry(index.spec().name()));
      estimatedNanos = ROW_NANOS * Math.min(dueCount, MAX_STEP_ROW_COUNT);
    }

    @Override
    public long getClientId() {
      return CLIENT_ID;
    }

    @Override
    public long getEstimatedNanos() {
      return estimatedNanos;
    }

    @Override
    public CommitAuthor getAuthor() {
      return author;
    }

    @Override
    public Function<PendingState, ChangeSet> beginEvaluation(boolean isOnWorker) {
      return state -> {
        result =
            ExpiryStep.evaluateStep(state, index.id(), positions, stepRowCount, maxCommitBytes);
        return result.changes();
      };
    }

    @Override
    public void onDecided(Decision decision) {
      switch (decision) {
        case Decision.Accepted _ -> finishStep();
        case Decision.Postponed _ -> {}
        case Decision.Rejected(RuntimeException cause) -> handleRejection(cause);
        case Decision.Refused _, Decision.Answered _ ->
            throw new IllegalStateException("an expiry step cannot end with " + decision);
      }
    }

    @Override
    public void refuse(Failure refusal) {
      sweptIndexIds.remove(index.id());
    }

    private void finishStep() {
      byte[] nextPosition = result.nextPosition();
      if (nextPosition == null) {
        sweptIndexIds.remove(index.id());
      } else {
        positions = new KeyRange(nextPosition, positions.toExclusive());
        stepRowCount = Math.min(MAX_STEP_ROW_COUNT, stepRowCount + Math.ceilDiv(stepRowCount, 8));
        scheduler.enqueue(CLIENT_ID, this);
      }
    }

    /** Rows with many index entries, and a nearly full disk, allow only smaller commits. */
    private void handleRejection(RuntimeException cause) {
      if (!(cause instanceof CommitException)) {
        throw cause;
      }
      stepRowCount /= 2;
      if (stepRowCount > 0) {
        scheduler.enqueue(CLIENT_ID, this);
      } else {
        sweptIndexIds.remove(index.id());
      }
    }
  }
}
