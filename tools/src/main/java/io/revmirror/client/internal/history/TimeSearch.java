package io.revmirror.client.internal.history;

import io.revmirror.client.RevmirrorException;
import io.revmirror.client.internal.Failures;
import io.revmirror.protocol.ErrorCode;
import java.io.IOException;
import java.time.Instant;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Converts a time to a revision, without assuming that times rise with revisions.
 *
 * <p>Only verified times count: those of the commits that the backup received live, and that its
 * clock agreed with. The result is the one revision that separates the commits up to {@code time}
 * from the later ones. If there is none, or an unverified commit is next to it, the search fails.
 */
record TimeSearch(ArchiveReader reader, Instant time) {
  private record TimedBatch(long baseRevision, long revision, long timeMillis) {}

  long findRevision() throws IOException {
    long revision = findRevisionBeforeLaterCommit();
    for (Segment segment : reader.catalog().segments()) {
      if (segment.lastRevision() > revision
          && segment.maxTimeMillis() != 0
          && !isLater(segment.minTimeMillis())) {
        TimedBatch earlier = findBatch(segment, revision, millis -> !isLater(millis));
        if (earlier != null) {
          throw createClockFailure(
              "revision %d has a later time, but revision %d an earlier one"
                  .formatted(revision + 1, earlier.revision()));
        }
      }
    }
    requireCommittedInTime(revision);
    return revision;
  }

  private long findRevisionBeforeLaterCommit() throws IOException {
    Catalog catalog = reader.catalog();
    for (Segment segment : catalog.segments()) {
      TimedBatch later =
          isLater(segment.maxTimeMillis()) ? findBatch(segment, 0, this::isLater) : null;
      if (later != null) {
        // A backup of 0.3.0 verified no time, but it cannot have saved a commit from its future.
        if (segment.minTimeMillis() == 0
            && later.timeMillis() > catalog.confirmedTimeMillis() + BackupClock.MAX_SKEW_MILLIS) {
          throw createClockFailure(
              "revision " + later.revision() + " has a time after the backup's end");
        }
        return later.baseRevision();
      }
    }
    Instant confirmedTime = Instant.ofEpochMilli(catalog.confirmedTimeMillis());
    if (time.isAfter(confirmedTime)) {
      throw Failures.fromCode(
          ErrorCode.FUTURE_REVISION,
          "the backup is complete only up to " + confirmedTime + ", not " + time);
    }
    return catalog.getLastRevision();
  }

  /** A snapshot's time substitutes for that of a commit that the backup does not hold. */
  private void requireCommittedInTime(long revision) throws IOException {
    Catalog catalog = reader.catalog();
    for (Segment segment : catalog.segments()) {
      if (segment.baseRevision() < revision && revision <= segment.lastRevision()) {
        TimedBatch batch = findBatch(segment, revision - 1, _ -> true);
        if (batch == null || batch.revision() != revision) {
          throw createClockFailure(
              "the backup did not receive revision %d within %d ms of its recorded time, by its own clock"
                  .formatted(revision, BackupClock.MAX_SKEW_MILLIS));
        }
        if (revision >= catalog.getFirstRevision()) {
          return;
        }
      }
    }
    for (SnapshotEntry entry : catalog.snapshots()) {
      if (entry.revision() == revision && entry.timeMillis() == SnapshotEntry.UNKNOWN_TIME) {
        throw createClockFailure(
            "no leader's clock agreed with the backup's at the snapshot of revision " + revision);
      }
      if (entry.revision() == revision && !isLater(entry.timeMillis())) {
        return;
      }
    }
    long startMillis = catalog.snapshots().getFirst().timeMillis();
    throw Failures.fromCode(
        ErrorCode.COMPACTED,
        "%s is before the backup's start%s, or in a gap"
            .formatted(
                time,
                startMillis == SnapshotEntry.UNKNOWN_TIME
                    ? ""
                    : " at " + Instant.ofEpochMilli(startMillis)));
  }

  /** Returns the first batch after {@code baseRevision} with a verified time that matches. */
  private @Nullable TimedBatch findBatch(Segment segment, long baseRevision, LongPredicate matcher)
      throws IOException {
    @Nullable TimedBatch[] result = new TimedBatch[1];
    reader.readSegment(
        segment,
        segment.lastRevision(),
        (batch, timeMillis) -> {
          if (result[0] == null
              && batch.getRevision() > baseRevision
              && timeMillis != 0
              && matcher.test(timeMillis)) {
            result[0] = new TimedBatch(batch.getBaseRevision(), batch.getRevision(), timeMillis);
          }
        });
    return result[0];
  }

  private boolean isLater(long timeMillis) {
    return Instant.ofEpochMilli(timeMillis).isAfter(time);
  }

  private RevmirrorException createClockFailure(String cause) {
    return Failures.fromCode(
        ErrorCode.PRECONDITION_FAILED,
        "%s does not identify a revision: %s; pass a revision".formatted(time, cause));
  }
}
