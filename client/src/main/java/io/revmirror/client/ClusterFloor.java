package io.revmirror.client;

import io.revmirror.protocol.read.SkippedRange;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * The highest revision of one cluster that the clients of a process have seen, and whether they
 * have seen one that a vouch has lost. Thread-safe. Like {@link ClientProvider}, it is not for
 * applications, and changes without notice.
 */
public final class ClusterFloor {
  private record Position(long revision, long term) {}

  private final AtomicLong highestRevision = new AtomicLong();

  /** A term in which {@code highestRevision} was already committed. It is written first. */
  private final AtomicLong commitTerm = new AtomicLong();

  /**
   * The floors from before each skip that a stream showed, which has no {@code Tail}, and those
   * that were found to be lost.
   */
  private final Set<Position> positionsBeforeSkips = new LinkedHashSet<>();

  private volatile List<SkippedRange> skippedRanges = List.of();
  private volatile long lateLostRevision;

  public long getRevision() {
    return highestRevision.get();
  }

  /**
   * Records a revision that the process has seen in {@code term}. Only the first caller with a new
   * revision writes to shared memory. A floor that a vouch has lost stays, so that the process
   * remains refused.
   */
  public void raiseRevision(long revision, long term) {
    if (SkippedRange.isLost(revision, term, skippedRanges)) {
      lateLostRevision = revision;
    } else if (revision > highestRevision.get()) {
      commitTerm.accumulateAndGet(term, Math::max);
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

  /** Returns whether a restore is known to have omitted {@code revision}. */
  public boolean isOmitted(long revision) {
    return SkippedRange.isOmitted(revision, skippedRanges);
  }

  /** Returns whether a vouch is known to have made {@code revision} ambiguous. */
  public boolean isAmbiguous(long revision) {
    return SkippedRange.isAmbiguous(revision, skippedRanges);
  }

  /** Records a range that a stream has shown. Both bounds are excluded. */
  public synchronized void addSkippedRange(long afterRevision, long beforeRevision) {
    if (skippedRanges.stream().noneMatch(known -> known.beforeRevision() == beforeRevision)) {
      replaceRanges(new SkippedRange(afterRevision, beforeRevision));
      positionsBeforeSkips.add(getPosition());
    }
  }

  /**
   * Returns a revision that the process has seen and {@code isLostInTerm} accepts, or 0. Later
   * calls test it again, even if the floor has risen.
   */
  public synchronized long findLostRevision(BiPredicate<Long, Long> isLostInTerm) {
    for (Position seen :
        Stream.concat(positionsBeforeSkips.stream(), Stream.of(getPosition())).toList()) {
      if (isLostInTerm.test(seen.revision(), seen.term())) {
        positionsBeforeSkips.add(seen);
        return seen.revision();
      }
    }
    return 0;
  }

  /** Records a range that a leader has reported, with the fields of its tail. */
  public synchronized void addReportedRange(
      long afterRevision,
      long beforeRevision,
      long committedRevision,
      long lastLogTerm,
      long vouchTerm,
      boolean hasIntactMajority) {
    SkippedRange.Tail tail =
        new SkippedRange.Tail(committedRevision, lastLogTerm, vouchTerm, hasIntactMajority);
    replaceRanges(new SkippedRange(afterRevision, beforeRevision, tail));
  }

  private Position getPosition() {
    return new Position(highestRevision.get(), commitTerm.get());
  }

  /** Replaces the ranges that overlap {@code range}, because their vouches were lost themselves. */
  private void replaceRanges(SkippedRange range) {
    Stream<SkippedRange> disjointRanges =
        skippedRanges.stream()
            .filter(
                known ->
                    known.beforeRevision() <= range.afterRevision()
                        || known.afterRevision() >= range.beforeRevision());
    skippedRanges = Stream.concat(disjointRanges, Stream.of(range)).distinct().toList();
  }
}
