package io.revmirror.bench.fleet;

import static java.util.Objects.requireNonNull;

import io.revmirror.bench.worker.WorkerResult;
import java.util.Arrays;

/**
 * The revisions that one mirror's default reads showed, ascending, and when each first showed.
 *
 * @param joinNanos when its reads began: 0, unless its process has restarted
 */
public record RevisionTimeline(long[] revisions, long[] sinceNanos, long joinNanos) {
  public RevisionTimeline(long[] revisions, long[] sinceNanos) {
    this(revisions, sinceNanos, 0);
  }

  /** Returns the timeline of a worker that ran a {@link ReadLoad}. */
  public static RevisionTimeline fromResult(WorkerResult mirror) {
    return new RevisionTimeline(
        requireNonNull(mirror.values().get(ReadLoad.VISIBLE_REVISIONS)),
        requireNonNull(mirror.values().get(ReadLoad.VISIBLE_SINCE_NANOS)),
        requireNonNull(mirror.values().get(ReadLoad.JOIN_NANOS))[0]);
  }

  /**
   * Returns when a read first included {@code revision}. The last read is fresh and includes all.
   */
  public long getVisibleNanos(long revision) {
    int index = Arrays.binarySearch(revisions, revision);
    return sinceNanos[Math.min(index >= 0 ? index : -index - 1, sinceNanos.length - 1)];
  }
}
