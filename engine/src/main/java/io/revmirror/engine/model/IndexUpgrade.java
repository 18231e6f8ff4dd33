package io.revmirror.engine.model;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import java.util.List;

/**
 * The progress of an index from the <em>legacy rules</em> of version 0.2.0, which omit null later
 * fields and paths through arrays, to the current rules.
 *
 * @param startRevision rows written after this revision are indexed by the current rules
 * @param needsCheck whether the repair has met a violation
 * @param violations at most {@link #MAX_VIOLATION_COUNT}, ascending by key
 * @param omitsEmptyJoins whether the index follows the rules of 0.3.0 and 0.4.0, which give no
 *     entry to a row whose JSON fields share an array and are all null. Once the phase is COMPLETE,
 *     the rows below the backfill cursor have gained that entry.
 */
public record IndexUpgrade(
    Phase phase,
    long startRevision,
    boolean needsCheck,
    List<IndexViolation> violations,
    boolean omitsEmptyJoins) {
  public static final int MAX_VIOLATION_COUNT = 20;

  /** The state of an index that was created by version 0.2.0 or earlier. */
  public static final IndexUpgrade PENDING =
      new IndexUpgrade(Phase.PENDING, 0, false, List.of(), false);

  /** The state of an index that has always followed the current rules. */
  public static final IndexUpgrade NONE =
      new IndexUpgrade(Phase.COMPLETE, 0, false, List.of(), false);

  /**
   * The state of a building index that replaces a ready one, and so must accept every row whatever
   * its size. {@code needsCheck} has no other meaning before an index is ready.
   */
  public static final IndexUpgrade REBUILDING =
      new IndexUpgrade(Phase.COMPLETE, 0, true, List.of(), false);

  /** Set in the stored {@code startRevision} of an index that has its empty joins. */
  private static final long EMPTY_JOINS_FLAG = 1L << 62;

  /** The phases in their order. CHECKING is skipped unless {@code needsCheck} is true. */
  public enum Phase {
    /** Every row is indexed by the legacy rules. */
    PENDING,
    /** The old rows below the backfill cursor have gained their missing entries. */
    REPAIRING,
    /** The violations below the backfill cursor are listed. It pauses while the list is full. */
    CHECKING,
    /** Every violation is listed. */
    COMPLETE
  }

  public IndexUpgrade {
    violations = List.copyOf(violations);
  }

  public IndexUpgrade withOmitsEmptyJoins(boolean newOmitsEmptyJoins) {
    return new IndexUpgrade(phase, startRevision, needsCheck, violations, newOmitsEmptyJoins);
  }

  /** Returns whether the repair has yet to reach some rows. */
  public boolean isRepairPending() {
    return phase == Phase.PENDING || phase == Phase.REPAIRING;
  }

  /** Returns whether a row may lack an entry, which a duplicate in a unique index does not. */
  boolean mayOmitRows() {
    return phase != Phase.COMPLETE
        || omitsEmptyJoins
        || (!violations.isEmpty()
            && violations.stream().anyMatch(violation -> violation.indexKey().length == 0));
  }

  static IndexUpgrade readFrom(ByteReader reader, IndexSpec spec) {
    Phase phase = reader.readEnum(Phase.values());
    long revisionField = reader.readVarLong();
    return new IndexUpgrade(
        phase,
        revisionField & ~EMPTY_JOINS_FLAG,
        reader.readBoolean(),
        reader.readList(MAX_VIOLATION_COUNT, IndexViolation::readFrom),
        spec.canHaveEmptyJoins() && (revisionField & EMPTY_JOINS_FLAG) == 0);
  }

  ByteWriter writeTo(ByteWriter writer, IndexSpec spec) {
    long flag = spec.canHaveEmptyJoins() && !omitsEmptyJoins ? EMPTY_JOINS_FLAG : 0;
    writer.writeEnum(phase).writeVarLong(startRevision | flag).writeBoolean(needsCheck);
    return writer.writeList(violations, IndexViolation::writeTo);
  }
}
