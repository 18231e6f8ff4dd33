package io.revmirror.engine.reclaim;

import io.revmirror.engine.memory.BlockAllocator;
import io.revmirror.engine.memory.LongQueue;
import java.util.function.LongUnaryOperator;

/**
 * Delays the retirement of row versions, so that rows stay readable at revisions from a lower bound
 * on. Until a lower bound is set, versions go straight to the {@link Reclaimer}.
 *
 * <p>A view keeps the lower bound of its epoch: versions released by a later lower bound are
 * retired in a later epoch, where the view's pin protects them.
 */
public final class RowHistory {
  private static final int MIN_STEP_BLOCKS = 64;

  private final Reclaimer reclaimer;
  private final GarbageQueue versions;

  /** For each element of {@code versions}, the lowest revision that does not need it. */
  private final LongQueue endRevisions;

  private boolean isEnabled;
  private long lowerBoundRevision;
  private long retiredRevision;
  private long additionsSinceStep;

  public RowHistory(BlockAllocator allocator, Reclaimer reclaimer) {
    this.reclaimer = reclaimer;
    this.versions = new GarbageQueue(allocator);
    this.endRevisions = new LongQueue(allocator);
  }

  public boolean isEnabled() {
    return isEnabled;
  }

  /** Raises the lower bound. History starts at the {@code appliedRevision} of the first call. */
  public void raiseLowerBound(long revision, long appliedRevision) {
    lowerBoundRevision = Math.max(revision, isEnabled ? lowerBoundRevision : appliedRevision);
    isEnabled = true;
  }

  public long getOldestRevision(long appliedRevision) {
    return isEnabled ? Math.min(lowerBoundRevision, appliedRevision) : appliedRevision;
  }

  /** Takes over a version that only revisions below {@code endRevision} need. */
  public void retireVersion(GarbageKind kind, long version, long endRevision) {
    if (isEnabled) {
      versions.addLast(kind, version);
      endRevisions.addLast(endRevision);
      additionsSinceStep++;
    } else {
      reclaimer.retireBlock(kind, version);
    }
  }

  /**
   * Retires a bounded number of versions below the lower bound, and raises the lower bound while
   * the history exceeds {@code maxBytes}.
   *
   * @return whether more versions may be ready to retire
   */
  public boolean runStep(long maxBytes) {
    long budget = MIN_STEP_BLOCKS + 2 * additionsSinceStep;
    additionsSinceStep = 0;
    for (; budget > 0 && canRetireOldest(maxBytes); budget--) {
      retiredRevision = endRevisions.removeFirst();
      lowerBoundRevision = Math.max(lowerBoundRevision, retiredRevision);
      versions.moveFirstTo(reclaimer::retireBlock);
    }
    return budget == 0;
  }

  /** Continues a traversal of the versions; see {@link LongQueue#relocateNext}. */
  public boolean relocateNextVersion(LongUnaryOperator relocateVersion) {
    endRevisions.relocateNext(LongUnaryOperator.identity());
    return versions.relocateNext(relocateVersion);
  }

  public long getLowerBoundRevision() {
    return lowerBoundRevision;
  }

  /** Returns the highest end revision of the versions that {@link #runStep} has retired. */
  public long getRetiredRevision() {
    return retiredRevision;
  }

  public long getTotalBytes() {
    return versions.getTotalBytes();
  }

  private boolean canRetireOldest(long maxBytes) {
    return !versions.isEmpty()
        && (endRevisions.getFirst() <= lowerBoundRevision || versions.getTotalBytes() > maxBytes);
  }
}
