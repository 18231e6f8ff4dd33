package io.revmirror.server;

import io.revmirror.engine.Engine;
import io.revmirror.engine.disk.SnapshotFile;
import io.revmirror.engine.snapshot.ChunkDescriptor;
import io.revmirror.engine.snapshot.SnapshotManifest;
import io.revmirror.protocol.read.SkippedRange;
import io.revmirror.protocol.snapshot.BackupAttachment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.Stream;

/**
 * The skipped ranges of a restored cluster: the revisions between the backup and its first one, and
 * the ranges of the backup, because rows keep their revisions.
 */
final class RestoredRanges {
  /** September 2001 in microseconds. Only a restore or a recovery raises a revision that far. */
  private static final long MIN_CLOCK_REVISION = 1_000_000_000_000_000L;

  private RestoredRanges() {}

  /** Omits the ranges of a continuous backup whose tails start after the restored revision. */
  static List<SkippedRange> listRanges(SnapshotFile backup, long firstRevision) throws IOException {
    SnapshotManifest manifest = backup.getManifest();
    List<SkippedRange> ranges = new ArrayList<>(BackupAttachment.decode(manifest).skippedRanges());
    if (manifest.revision() >= MIN_CLOCK_REVISION
        && ranges.stream().noneMatch(range -> range.afterRevision() < MIN_CLOCK_REVISION)) {
      ranges.addFirst(inferFirstRange(backup));
    }
    return listRanges(ranges, manifest.revision(), firstRevision);
  }

  /**
   * Returns a range that contains the commits which a store's first restore omitted, for a backup
   * that does not record it: releases before 0.5.0 did not. It starts after the last revision that
   * a row still has from before that restore, so it may also contain commits that were kept.
   */
  private static SkippedRange inferFirstRange(SnapshotFile backup) throws IOException {
    LongAccumulator lastKeptRevision = new LongAccumulator(Math::max, Engine.INITIAL_REVISION);
    List<ChunkDescriptor> chunks = backup.getManifest().chunks();
    for (int index = 0; index < chunks.size(); index++) {
      chunks
          .get(index)
          .forEachRow(
              backup.readChunk(index),
              row -> {
                if (row.createRevision() < MIN_CLOCK_REVISION) {
                  lastKeptRevision.accumulate(
                      row.modRevision() < MIN_CLOCK_REVISION
                          ? row.modRevision()
                          : row.createRevision());
                }
              });
    }
    return new SkippedRange(lastKeptRevision.get(), MIN_CLOCK_REVISION);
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
