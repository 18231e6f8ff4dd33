package io.revmirror.server.validation;

import static java.util.Objects.requireNonNull;

import io.revmirror.engine.EngineView;
import io.revmirror.engine.ViewExpiredException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Computes the changes of an expensive operation on a worker, against a snapshot of the pending
 * state, while the core loop goes on accepting cheap commits. One evaluation exists at a time.
 *
 * <p>Safety: the result is a function of the recorded {@link Dependencies}. If no commit since the
 * snapshot has changed them, evaluating it at the head of the log would give the same result but
 * for its revision.
 */
public final class Evaluation {
  private static final int MAX_CHECKED_CHANGES_PER_STEP = 4096;

  /** How the result relates to the pending state. */
  public enum Validity {
    CURRENT,
    OUTDATED,
    /** More commits remain to be checked. */
    UNDECIDED
  }

  private final PendingState pending;
  private final PendingState snapshot;
  private final List<ChangeSet> unpublishedCommits;
  private final Dependencies dependencies = new Dependencies();
  private final Queue<ChangeSet> laterCommits = new ArrayDeque<>();

  // Written by the worker, and read after it has handed the evaluation back.
  private @Nullable ValidationResult result;
  private long applyNanos;

  /** Takes the snapshot, on the core loop. */
  public Evaluation(PendingState pending) {
    this.pending = pending;
    snapshot = pending.openSnapshot(dependencies, laterCommits::add);
    unpublishedCommits = pending.getChanges().listCommits();
  }

  /** Runs {@code evaluator}, on any thread, and releases the snapshot. */
  public Evaluation run(Function<PendingState, ValidationResult> evaluator) {
    try (EngineView _ = snapshot.getView()) {
      unpublishedCommits.forEach(snapshot.getChanges()::addCommit);
      result = evaluator.apply(snapshot);
      if (result instanceof ValidationResult.Valid valid) {
        applyNanos = CostMeter.computeApplyNanos(valid.changes());
        result = new ValidationResult.Valid(addLayer(valid.changes()));
      }
    } catch (RuntimeException e) {
      result = new ValidationResult.Invalid(e);
    }
    dependencies.sortRanges();
    return this;
  }

  private ChangeSet addLayer(ChangeSet changes) {
    return changes.withLayer(new ChangeLayer(changes, snapshot.getChanges().getRowOverlay()));
  }

  /** Checks a bounded part of the commits since the snapshot. */
  public Validity checkValidity() {
    if (result instanceof ValidationResult.Invalid(ViewExpiredException _)) {
      return Validity.OUTDATED;
    }
    int checkedCount = 0;
    while (!laterCommits.isEmpty() && checkedCount < MAX_CHECKED_CHANGES_PER_STEP) {
      ChangeSet commit = laterCommits.remove();
      if (dependencies.isChangedBy(commit)) {
        return Validity.OUTDATED;
      }
      checkedCount += commit.rowChanges().size() + commit.entryChanges().size();
    }
    return laterCommits.isEmpty() ? Validity.CURRENT : Validity.UNDECIDED;
  }

  /** Keeps other commits from changing what was read, until {@link PendingState#endEvaluation}. */
  public void lockDependencies() {
    pending.addLock(dependencies);
  }

  /** Returns the result, with its changes at the next revision. */
  public ValidationResult getResult() {
    return result instanceof ValidationResult.Valid valid
        ? new ValidationResult.Valid(valid.changes().withRevision(pending.getRevision() + 1))
        : requireNonNull(result);
  }

  /** Returns what the changes cost each node and mirror. */
  public long getApplyNanos() {
    return applyNanos;
  }

  /** Returns what the evaluation cost the worker. */
  public long getCostNanos() {
    return snapshot.getMeter().getCostNanos();
  }
}
