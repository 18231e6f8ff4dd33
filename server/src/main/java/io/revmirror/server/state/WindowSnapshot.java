package io.revmirror.server.state;

import org.jspecify.annotations.Nullable;

/** The changes that a {@link ConflictWindow} held after one revision. Any thread may search it. */
public final class WindowSnapshot {
  private final ChangeRing ring;
  private final long readRevision;

  WindowSnapshot(ChangeRing source, long readRevision) {
    this.ring = source.createSnapshot(readRevision);
    this.readRevision = readRevision;
  }

  /** Returns the newest change at {@code positions}, in one pass over those of {@code space}. */
  public @Nullable RecentChange findChange(int space, RangeSet positions) {
    return ring.findInSpace(space, readRevision, positions::contains);
  }

  public @Nullable RecentChange findRangeDeletion(RangeSet keys) {
    return DeletedRanges.findInSpace(ring, keys, readRevision);
  }
}
