package io.revmirror.server;

import io.revmirror.engine.snapshot.SnapshotManifest;
import io.revmirror.protocol.read.SkippedRange;
import io.revmirror.protocol.snapshot.BackupAttachment;
import java.util.List;

/** The skipped ranges that a restored cluster inherits, because its rows keep their revisions. */
final class RestoredRanges {
  private RestoredRanges() {}

  /** Omits the ranges of a continuous backup whose tails start after the restored revision. */
  static List<SkippedRange> listRanges(SnapshotManifest backup, long firstRevision) {
    return BackupAttachment.decode(backup).skippedRanges().stream()
        .filter(range -> range.tail().committedRevision() < backup.revision())
        .map(range -> convertRange(range, backup.revision(), firstRevision))
        .toList();
  }

  /**
   * Excludes the restored commits from the skipped ones, and ends the range at {@code
   * firstRevision} at the latest. Clears the terms, which the new cluster uses again.
   */
  private static SkippedRange convertRange(
      SkippedRange range, long backupRevision, long firstRevision) {
    long afterRevision =
        backupRevision < range.beforeRevision()
            ? Math.clamp(range.afterRevision(), backupRevision, firstRevision - 1)
            : range.afterRevision();
    SkippedRange.Tail tail = range.tail();
    return new SkippedRange(
        afterRevision,
        Math.min(range.beforeRevision(), firstRevision),
        new SkippedRange.Tail(tail.committedRevision(), 0, 0, tail.hasIntactMajority()));
  }
}
