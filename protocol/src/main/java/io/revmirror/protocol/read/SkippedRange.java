package io.revmirror.protocol.read;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.OriginSection;
import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The revisions that a vouch skipped, both bounds excluded. The store has no commit with such a
 * revision, so any commit that had one is lost.
 */
public record SkippedRange(long afterRevision, long beforeRevision, Tail tail) {
  /** In a skipping batch: the clock, the mark, the compact revision and an empty list. */
  private static final int PRECEDING_METADATA_VARINT_COUNT = 4;

  /**
   * The commits before a range that the vouch committed without knowing whether they had been. A
   * lost leader may have given their revisions to other commits.
   *
   * @param committedRevision the revision that precedes them
   * @param lastLogTerm the last term of the vouched log, which agrees with every commit up to it
   * @param vouchTerm a term above all lost ones, and not above that of the vouch
   * @param hasIntactMajority whether a majority of undamaged disks rules out such a leader
   */
  public record Tail(
      long committedRevision, long lastLogTerm, long vouchTerm, boolean hasIntactMajority) {}

  /** Creates a range with an empty tail. */
  public SkippedRange(long afterRevision, long beforeRevision) {
    this(afterRevision, beforeRevision, new Tail(afterRevision, 0, 0, true));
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

  public static boolean isLost(long revision, List<SkippedRange> ranges) {
    for (int index = 0; index < ranges.size(); index++) {
      SkippedRange range = ranges.get(index);
      if (revision > range.afterRevision && revision < range.beforeRevision) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the commit that had {@code revision} in {@code term} may be lost. */
  public static boolean isLost(long revision, long term, List<SkippedRange> ranges) {
    Tail tail = findTail(revision, ranges);
    return tail == null
        ? isLost(revision, ranges)
        : term > tail.lastLogTerm && term < tail.vouchTerm;
  }

  /** Returns whether {@code revision}, without its term, may name a kept or a lost commit. */
  public static boolean isAmbiguous(long revision, List<SkippedRange> ranges) {
    Tail tail = findTail(revision, ranges);
    return tail != null && !tail.hasIntactMajority;
  }

  private static @Nullable Tail findTail(long revision, List<SkippedRange> ranges) {
    for (int index = 0; index < ranges.size(); index++) {
      SkippedRange range = ranges.get(index);
      if (revision > range.tail.committedRevision && revision <= range.afterRevision) {
        return range.tail;
      }
    }
    return null;
  }

  /** Returns why an operation on the ambiguous {@code revision} is refused. */
  public static String describeAmbiguity(long revision) {
    return "a vouch may have lost another commit of revision " + revision;
  }

  /**
   * Returns why a process that has seen {@code revision} is refused.
   *
   * @param isSkipped false for a revision of a tail, whose commit may have been kept
   */
  public static String describeLoss(long revision, boolean isSkipped) {
    return "a vouch "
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
