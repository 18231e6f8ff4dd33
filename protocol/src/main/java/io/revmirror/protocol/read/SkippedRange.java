package io.revmirror.protocol.read;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.OriginSection;
import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The revisions that a recovery or a restore skipped, both bounds excluded. The store has no commit
 * with such a revision, so any commit that had one is lost.
 */
public record SkippedRange(long afterRevision, long beforeRevision, Tail tail) {
  /** In a skipping batch: the clock, the mark, the compact revision and an empty list. */
  private static final int PRECEDING_METADATA_VARINT_COUNT = 4;

  /** The {@code vouchTerm} of a range that precedes a restore. No vouch had so low a term. */
  private static final long RESTORE_TERM = 1;

  private static final long RECOVERY_TERM = 0;

  /** The {@code lastLogTerm} of a restored range whose renumbering the backup holds in part. */
  private static final long INTERRUPTED_TERM = 1;

  /**
   * The commits before a range that a recovery committed without knowing whether they had been. A
   * lost leader may have given their revisions to other commits.
   *
   * @param committedRevision the revision that precedes them
   * @param lastLogTerm 0, except after a {@code vouch} of 0.5.0, for clients of that version, and
   *     except for {@link #INTERRUPTED_TERM}
   * @param vouchTerm the same, or the kind of the range: {@link #RECOVERY_TERM} or {@link
   *     #RESTORE_TERM}
   * @param hasIntactMajority whether a majority of undamaged disks rules out such a leader
   */
  public record Tail(
      long committedRevision, long lastLogTerm, long vouchTerm, boolean hasIntactMajority) {}

  /** Creates a range with an empty tail. */
  public SkippedRange(long afterRevision, long beforeRevision) {
    this(afterRevision, beforeRevision, new Tail(afterRevision, 0, 0, true));
  }

  /** Returns the range that follows a recovered log which ends at {@code lastRevision}. */
  public static SkippedRange ofRecovery(
      long committedRevision, long lastRevision, long firstRevision, boolean hasIntactMajority) {
    return new SkippedRange(
        lastRevision,
        firstRevision,
        new Tail(committedRevision, 0, RECOVERY_TERM, hasIntactMajority));
  }

  /**
   * Returns this range as a restored cluster holds it, whose terms start again.
   *
   * @param interruptsRenumbering whether the restored cluster must complete the renumbering
   */
  public SkippedRange toRestoredRange(boolean interruptsRenumbering) {
    long lastLogTerm = interruptsRenumbering ? INTERRUPTED_TERM : 0;
    return new SkippedRange(
        afterRevision,
        beforeRevision,
        new Tail(tail.committedRevision, lastLogTerm, RESTORE_TERM, tail.hasIntactMajority));
  }

  public static SkippedRange readFrom(ByteReader reader) {
    return new SkippedRange(
        reader.readVarLong(),
        reader.readVarLong(),
        new Tail(
            reader.readVarLong(),
            reader.readVarLong(),
            reader.readVarLong(),
            reader.readBoolean()));
  }

  /** Returns the range in the metadata of {@code batch}, which must skip revisions. */
  public static SkippedRange fromBatch(ChangeBatch batch) {
    ByteReader reader = OriginSection.skipSection(batch);
    for (int index = 0; index < PRECEDING_METADATA_VARINT_COUNT; index++) {
      reader.readVarLong();
    }
    return readFrom(reader);
  }

  /** Returns whether a recovery since the last restore has skipped {@code revision}. */
  public static boolean isLost(long revision, List<SkippedRange> ranges) {
    return containsRevision(revision, ranges, /* isRestored= */ false);
  }

  /**
   * Returns whether {@code revision} precedes a restore whose backup lacks it. A request that names
   * it is refused.
   */
  public static boolean isOmitted(long revision, List<SkippedRange> ranges) {
    return containsRevision(revision, ranges, /* isRestored= */ true);
  }

  private static boolean containsRevision(
      long revision, List<SkippedRange> ranges, boolean isRestored) {
    for (int index = 0; index < ranges.size(); index++) {
      SkippedRange range = ranges.get(index);
      if (revision > range.afterRevision
          && revision < range.beforeRevision
          && isRestored == (range.tail.vouchTerm == RESTORE_TERM)) {
        return true;
      }
    }
    return false;
  }

  /** Returns why {@code revision} is refused as a minimum revision, or null if it is not. */
  public static @Nullable String findLoss(long revision, List<SkippedRange> ranges) {
    if (isLost(revision, ranges)) {
      return describeLoss(revision, /* isSkipped= */ true);
    }
    if (isOmitted(revision, ranges)) {
      return describeOmission(revision);
    }
    return isAmbiguous(revision, ranges) ? describeAmbiguity(revision) : null;
  }

  /** Returns whether {@code revision}, without its term, may name a kept or a lost commit. */
  public static boolean isAmbiguous(long revision, List<SkippedRange> ranges) {
    return isInTail(revision, ranges, range -> !range.tail.hasIntactMajority);
  }

  /** Returns whether a row with {@code revision} must get another before a guard may compare it. */
  public static boolean requiresRenumbering(long revision, List<SkippedRange> ranges) {
    return isInTail(revision, ranges, SkippedRange::hasRenumberedTail);
  }

  /**
   * Returns whether {@code rowRevision} {@link #requiresRenumbering}, and other rows of its tail
   * may already have their new revisions at {@code viewRevision}.
   */
  public static boolean isPartlyRenumbered(
      long rowRevision, long viewRevision, List<SkippedRange> ranges) {
    // The first test allocates nothing, and fails for almost every row.
    return requiresRenumbering(rowRevision, ranges)
        && isInTail(
            rowRevision,
            ranges,
            range -> range.hasRenumberedTail() && range.beforeRevision < viewRevision);
  }

  /** Returns whether {@code revision} is in a tail that a {@code vouch} of 0.5.0 may have left. */
  public static boolean isInVouchedTail(long revision, List<SkippedRange> ranges) {
    return isInTail(
        revision,
        ranges,
        range -> !range.tail.hasIntactMajority && range.tail.vouchTerm != RECOVERY_TERM);
  }

  /**
   * Returns the revision that replaces {@code revision} in a row, which is the same one unless it
   * {@link #requiresRenumbering}. The nth commit of a tail becomes the nth after its range, so
   * revisions keep their order and stay distinct.
   *
   * <p>A later range may have interrupted that renumbering. The commits that it had yet to make
   * then count as the end of that range's tail.
   */
  public static long renumberRevision(long revision, List<SkippedRange> ranges) {
    long newRevision = revision;
    for (int index = 0; index < ranges.size(); index++) {
      SkippedRange range = ranges.get(index);
      long keptRevision =
          range.hasRenumberedTail() ? range.tail.committedRevision : range.afterRevision;
      if (newRevision > keptRevision
          && (newRevision <= range.afterRevision || newRevision != revision)) {
        newRevision =
            range.beforeRevision
                + countCommits(keptRevision, newRevision, ranges.subList(0, index));
      }
    }
    return newRevision;
  }

  /** Counts the revisions above {@code afterRevision} through {@code lastRevision}. */
  private static long countCommits(
      long afterRevision, long lastRevision, List<SkippedRange> skippedRanges) {
    long commitCount = lastRevision - afterRevision;
    for (SkippedRange range : skippedRanges) {
      if (range.afterRevision >= afterRevision && range.beforeRevision <= lastRevision) {
        commitCount -= Math.max(0, range.beforeRevision - range.afterRevision - 1);
      }
    }
    return commitCount;
  }

  /** A recovery renumbers every tail, because a disk that was rolled back counts as undamaged. */
  public boolean hasRenumberedTail() {
    return tail.committedRevision < afterRevision
        && (!tail.hasIntactMajority
            || tail.vouchTerm == RECOVERY_TERM
            || (tail.vouchTerm == RESTORE_TERM && tail.lastLogTerm == INTERRUPTED_TERM));
  }

  private static boolean isInTail(
      long revision, List<SkippedRange> ranges, Predicate<SkippedRange> filter) {
    for (int index = 0; index < ranges.size(); index++) {
      SkippedRange range = ranges.get(index);
      if (revision > range.tail.committedRevision
          && revision <= range.afterRevision
          && filter.test(range)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns why an operation on the {@linkplain #isOmitted omitted} {@code revision} is refused.
   */
  public static String describeOmission(long revision) {
    return "the cluster was restored from a backup that lacks revision "
        + revision
        + "; repeat the write or read, and use its new revision";
  }

  /** Returns why an operation on the ambiguous {@code revision} is refused. */
  public static String describeAmbiguity(long revision) {
    return "a recovery may have lost another commit of revision " + revision;
  }

  /**
   * Returns why a process that has seen {@code revision} is refused.
   *
   * @param isSkipped false for a revision of a tail, whose commit may have been kept
   */
  public static String describeLoss(long revision, boolean isSkipped) {
    return "a recovery "
        + (isSkipped ? "has" : "may have")
        + " lost the commit of revision "
        + revision;
  }

  /** Returns the refusal of an operation that depends on {@code lostRevision}. */
  public static Failure createRefusal(long lostRevision) {
    return new Failure(ErrorCode.HISTORY_MISMATCH, describeLoss(lostRevision, true));
  }

  public void writeTo(ByteWriter writer) {
    writer
        .writeVarLong(afterRevision)
        .writeVarLong(beforeRevision)
        .writeVarLong(tail.committedRevision)
        .writeVarLong(tail.lastLogTerm)
        .writeVarLong(tail.vouchTerm)
        .writeBoolean(tail.hasIntactMajority);
  }
}
