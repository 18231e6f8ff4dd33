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
 */
public record IndexUpgrade(
    Phase phase, long startRevision, boolean needsCheck, List<IndexViolation> violations) {
  public static final int MAX_VIOLATION_COUNT = 20;

  /** The state of an index that was created by version 0.2.0 or earlier. */
  public static final IndexUpgrade PENDING = new IndexUpgrade(Phase.PENDING, 0, false, List.of());

  /** The state of an index that has always followed the current rules. */
  public static final IndexUpgrade NONE = new IndexUpgrade(Phase.COMPLETE, 0, false, List.of());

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

  /** Returns whether the repair has yet to reach some rows. */
  public boolean isRepairPending() {
    return phase == Phase.PENDING || phase == Phase.REPAIRING;
  }

  /** Returns whether a row may lack an entry, which a duplicate in a unique index does not. */
  boolean mayOmitRows() {
    return phase != Phase.COMPLETE
        || (!violations.isEmpty()
            && violations.stream().anyMatch(violation -> violation.indexKey().length == 0));
  }

  static IndexUpgrade readFrom(ByteReader reader) {
    return new IndexUpgrade(
        reader.readEnum(Phase.values()),
        reader.readVarLong(),
        reader.readBoolean(),
        reader.readList(MAX_VIOLATION_COUNT, IndexViolation::readFrom));
  }

  ByteWriter writeTo(ByteWriter writer) {
    writer.writeEnum(phase).writeVarLong(startRevision).writeBoolean(needsCheck);
    return writer.writeList(violations, IndexViolation::writeTo);
  }
}
