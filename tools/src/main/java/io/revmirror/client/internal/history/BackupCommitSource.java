package io.revmirror.client.internal.history;

import io.revmirror.client.FeedPosition;
import io.revmirror.client.internal.StreamPosition;
import io.revmirror.client.internal.feed.CommitSource;
import io.revmirror.client.internal.feed.FeedFilter;
import io.revmirror.client.internal.feed.FeedPositions;
import io.revmirror.client.internal.feed.RawCommit;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeCursor;
import java.io.IOException;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** The commits of a change feed that a continuous backup had saved when this source was opened. */
final class BackupCommitSource implements CommitSource {
  /** A poll returns after this many batches without a selected change, to check its timeout. */
  private static final int MAX_BATCHES_PER_POLL = 1024;

  private final ArchiveReader archive;
  private final StreamPosition end;
  private final FeedFilter filter;
  private final Iterator<Segment> segments;
  private final @Nullable ReplayedRows rows;
  private BlockCodec.@Nullable SegmentReader segment;
  private @Nullable ChangeCursor cursor;
  private long revision;

  /** {@code end} has the cluster's history, and the last revision to return. */
  BackupCommitSource(
      ArchiveReader archive,
      long afterRevision,
      StreamPosition end,
      FeedFilter filter,
      boolean includesPreviousRows)
      throws IOException {
    this.archive = archive;
    this.end = end;
    this.filter = filter;
    revision = afterRevision;
    segments = archive.selectSegments(afterRevision, end.revision()).iterator();
    rows =
        includesPreviousRows
            ? ReplayedRows.load(archive, filter, afterRevision, end.revision())
            : null;
  }

  @Override
  public @Nullable RawCommit pollCommit(long deadlineNanos) {
    int batchCount = 0;
    while (!hasEnded() && batchCount < MAX_BATCHES_PER_POLL) {
      if (cursor == null || !cursor.nextCommit()) {
        cursor = readBatch().openCursor();
        batchCount++;
      } else if (cursor.getRevision() > revision) {
        revision = cursor.getRevision();
        RawCommit commit = filter.readCommit(cursor, end.clusterId(), end.history());
        if (commit != null) {
          if (rows != null) {
            rows.replayCommit(commit);
          }
          return commit;
        }
      }
    }
    return null;
  }

  @Override
  public FeedPosition getPosition() {
    return FeedPositions.createPosition(end.clusterId(), end.history(), revision);
  }

  @Override
  public boolean hasEnded() {
    return revision >= end.revision();
  }

  @Override
  public void close() {
    try (rows) {
      closeSegment();
    } catch (IOException e) {
      throw DefaultBackupSourceProvider.createReadFailure(archive.directory(), e);
    }
  }

  /** The selected segments reach the end, and each throws unless it has its last revision. */
  private ChangeBatch readBatch() {
    try {
      ChangeBatch batch = segment == null ? null : segment.readBatch();
      while (batch == null) {
        closeSegment();
        segment =
            new BlockCodec.SegmentReader(
                archive.disk(), archive.directory(), segments.next(), end.revision());
        batch = segment.readBatch();
      }
      return batch;
    } catch (IOException e) {
      throw DefaultBackupSourceProvider.createReadFailure(archive.directory(), e);
    }
  }

  private void closeSegment() throws IOException {
    if (segment != null) {
      segment.close();
      segment = null;
    }
  }
}
