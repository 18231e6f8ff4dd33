package io.revmirror.systemtests.faults.history;

import java.util.List;

/** The 64-bit checksums that keep a history small. */
public final class Checksums {
  private Checksums() {}

  /** Appends {@code value} to {@code checksum}. The result depends on the order of the values. */
  public static long chainValue(long checksum, long value) {
    return Long.rotateLeft((checksum + value + 1) * 0x9E3779B97F4A7C15L, 29);
  }

  public static long hashRow(RowState row) {
    long checksum = chainValue(0, row.key().hashCode());
    checksum = chainValue(checksum, row.value().hashCode());
    checksum = chainValue(checksum, row.createRevision());
    checksum = chainValue(checksum, row.modRevision());
    return chainValue(checksum, row.version());
  }

  /** Returns a checksum of the changes of one commit that does not depend on their order. */
  public static long hashCommit(List<RowState> changes) {
    return changes.stream().mapToLong(Checksums::hashRow).sum();
  }

  /** Like {@link #hashCommit(List)}, with the rows that the changes have replaced. */
  public static long hashCommit(List<RowState> changes, List<RowState> previousRows) {
    return chainValue(hashCommit(changes), hashCommit(previousRows));
  }
}
