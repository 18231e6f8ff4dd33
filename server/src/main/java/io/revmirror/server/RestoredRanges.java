package io.revmirror.server;

import io.revmirror.engine.snapshot.SnapshotManifest;
import io.revmirror.protocol.read.SkippedRange;
import io.revmirror.protocol.snapshot.BackupAttachment;
import java.util.List;
import java.util.stream.Stream;

/**
 * The skipped ranges of a restored cluster: the revisions between the backup and its first one, and
 * the ranges of the backup, because rows keep their revisions.
 */
final class RestoredRanges {
  private RestoredRanges() {}

  /** Omits the ranges of a continuous backup whose tails start after the restored revision. */
  static List<SkippedRange> listRanges(SnapshotManifest backup, long firstRevision) {
    Stream<SkippedRange> inheritedRanges =
        BackupAttachment.decode(backup).skippedRanges().stream()
            .filter(range -> range.tail().committedRevision() < backup.revision())
            .map(range -> convertRange(range, backup.revision()));
    return Stream.concat(
            inheritedRanges, Stream.of(new SkippedRange(backup.revision(), firstRevision)))
        .map(SkippedRange::toRestoredRange)
        .toList();
  }

  /** Of a range that ends after {@code backupRevision}, keeps only the tail up to that revision. */
  private static SkippedRange convertRange(SkippedRange range, long backupRevision) {
    return backupRevision < range.beforeRevision()
        ? new SkippedRange(backupRevision, backupRevision, range.tail())
        : range;
  }
}
