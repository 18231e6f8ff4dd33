package io.revmirror.client;

import io.revmirror.protocol.read.SkippedRange;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * The highest revision of one cluster that the clients of a process have seen, and whether they
 * have seen one that a vouch has lost. Thread-safe. Like {@link ClientProvider}, it is not for
 * applications, and changes without notice.
 */
public final class ClusterFloor {
  private final AtomicLong highestRevision = new AtomicLong();
  private volatile List<SkippedRange> skippedRanges = List.of();
  private volatile long lateLostRevision;

  public long getRevision() {
    return highestRevision.get();
  }

  /**
   * Records a revision that the process has seen. Only the first caller with a new revision writes
   * to shared memory. A floor that a vouch has lost stays, so that the process remains refused.
   */
  public void raiseRevision(long revision) {
    if (isLost(revision)) {
      lateLostRevision = revision;
    } else if (revision > highestRevision.get()) {
      highestRevision.updateAndGet(
          current -> isLost(current) ? current : Math.max(current, revision));
    }
  }

  /**
   * Returns a revision that the process saw when it was already known to be lost, or 0. The floor
   * may be above it, because a reply from before the vouch can arrive after later ones.
   */
  public long getLateLostRevision() {
    return lateLostRevision;
  }

  /** Returns whether a vouch is known to have skipped {@code revision}. */
  public boolean isLost(long revision) {
    return SkippedRange.isLost(revision, skippedRanges);
  }

  /**
   * Replaces the ranges that overlap the new one, because their vouches were lost themselves. Both
   * bounds are excluded.
   */
  public synchronized void addSkippedRange(long afterRevision, long beforeRevision) {
    Stream<SkippedRange> disjointRanges =
        skippedRanges.stream()
            .filter(
                known ->
                    known.beforeRevision() <= afterRevision
                        || known.afterRevision() >= beforeRevision);
    skippedRanges =
        Stream.concat(disjointRanges, Stream.of(new SkippedRange(afterRevision, beforeRevision)))
            .toList();
  }
}
