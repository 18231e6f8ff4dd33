package io.revmirror.client.internal.history;

import io.revmirror.client.history.model.ChangeSelection;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.OriginSection;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.LongSummaryStatistics;
import java.util.Objects;

/**
 * Finds the revisions that enclose every commit in the time range of a selection. Times have no
 * order, so it reads all segments that may have one.
 */
public final class TimeBounds {
  private final Instant minTime;
  private final Instant maxTime;
  private final LongSummaryStatistics revisions = new LongSummaryStatistics();
  private boolean hasCommitAtMinTime;
  private boolean hasCommitAtMaxTime;

  private TimeBounds(ChangeSelection selection) {
    minTime = selection.getMinTime().orElse(Instant.MIN);
    maxTime = selection.getMaxTime().orElse(Instant.MAX);
  }

  /** Gives a revision to each end of {@code selection} that has only a time. */
  public static ChangeSelection addRevisions(ArchiveReader archive, ChangeSelection selection)
      throws IOException {
    boolean needsFirst =
        selection.getMinTime().isPresent() && selection.getFirstRevision().isEmpty();
    boolean needsLast = selection.getMaxTime().isPresent() && selection.getLastRevision().isEmpty();
    if (!needsFirst && !needsLast) {
      return selection;
    }
    TimeBounds bounds = new TimeBounds(selection);
    bounds.scanSegments(archive);
    // A time that no saved commit has may lie outside the backup or in a gap. The lookup checks it.
    long firstRevision = bounds.revisions.getMin();
    if (needsFirst && !bounds.hasCommitAtMinTime) {
      firstRevision = Math.min(firstRevision, archive.findRevisionAt(bounds.minTime) + 1);
    }
    long lastRevision = bounds.revisions.getMax();
    if (needsLast && !bounds.hasCommitAtMaxTime) {
      lastRevision = Math.max(lastRevision, archive.findRevisionAt(bounds.maxTime));
    }
    ChangeSelection bounded = needsFirst ? selection.withFirstRevision(firstRevision) : selection;
    return needsLast ? bounded.withLastRevision(lastRevision) : bounded;
  }

  private void scanSegments(ArchiveReader archive) throws IOException {
    try {
      archive.catalog().segments().parallelStream()
          .filter(segment -> !Instant.ofEpochMilli(segment.maxTimeMillis()).isBefore(minTime))
          .filter(segment -> !Instant.ofEpochMilli(segment.minTimeMillis()).isAfter(maxTime))
          .forEach(segment -> scanSegment(archive, segment));
    } catch (UncheckedIOException e) {
      throw Objects.requireNonNull(e.getCause());
    }
  }

  private void scanSegment(ArchiveReader archive, Segment segment) {
    try {
      archive.readSegment(
          segment,
          segment.lastRevision(),
          (batch, _) ->
              OriginSection.readTimeMillis(batch).stream()
                  .mapToObj(Instant::ofEpochMilli)
                  .filter(time -> !time.isBefore(minTime) && !time.isAfter(maxTime))
                  .forEach(time -> addBatch(batch, time)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private synchronized void addBatch(ChangeBatch batch, Instant time) {
    revisions.accept(batch.getBaseRevision() + 1);
    revisions.accept(batch.getRevision());
    hasCommitAtMinTime |= time.equals(minTime);
    hasCommitAtMaxTime |= time.equals(maxTime);
  }
}
