package io.revmirror.bench.fleet;

import static java.util.Objects.requireNonNull;

import io.revmirror.bench.worker.WorkerResult;
import java.util.Arrays;

/** The revisions that one mirror's default reads showed, ascending, and when each first showed. */
public record RevisionTimeline(long[] revisions, long[] sinceNanos) {
  /** Returns the timeline of a worker that ran a {@link ReadLoad}. */
  public static RevisionTimeline fromResult(WorkerResult mirror) {
    return new RevisionTimeline(
        requireNonNull(mirror.values().get(ReadLoad.VISIBLE_REVISIONS)),
        requireNonNull(mirror.values().get(ReadLoad.VISIBLE_SINCE_NANOS)));
  }

  /**
   * Returns when a read first included {@code revision}. The last read is fresh and includes all.
   */
  public long getVisibleNanos(long revision) {
    int index = Arrays.binarySearch(revisions, revision);
    return sinceNanos[Math.min(index >= 0 ? index : -index - 1, sinceNanos.length - 1)];
  }
}
