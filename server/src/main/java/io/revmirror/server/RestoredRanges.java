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
    return listRanges(
        BackupAttachment.decode(backup).skippedRanges(), backup.revision(), firstRevision);
  }

  static List<SkippedRange> listRanges(
      List<SkippedRange> backupRanges, long backupRevision, long firstRevision) {
    List<SkippedRange> passedRanges =
        backupRanges.stream().filter(range -> range.beforeRevision() <= backupRevision).toList();
    Stream<SkippedRange> inheritedRanges =
        backupRanges.stream()
            .filter(range -> range.tail().committedRevision() < backupRevision)
            .map(
                range ->
                    convertRange(range, backupRevision)
                        .toRestoredRange(isPartlyRenumbered(range, passedRanges, backupRevision)));
    SkippedRange omittedRange = new SkippedRange(backupRevision, firstRevision);
    return Stream.concat(inheritedRanges, Stream.of(omittedRange.toRestoredRange(false))).toList();
  }

  /** The renumbered rows of such a tail are above its later rows, until those follow. */
  private static boolean isPartlyRenumbered(
      SkippedRange range, List<SkippedRange> passedRanges, long backupRevision) {
    return range.hasRenumberedTail()
        && SkippedRange.renumberRevision(range.afterRevision(), passedRanges) > backupRevision
        && range.beforeRevision() < backupRevision;
  }

  /** Of a range that ends after {@code backupRevision}, keeps only the tail up to that revision. */
  private static SkippedRange convertRange(SkippedRange range, long backupRevision) {
    return backupRevision < range.beforeRevision()
        ? new SkippedRange(backupRevision, backupRevision, range.tail())
        : range;
  }
}
