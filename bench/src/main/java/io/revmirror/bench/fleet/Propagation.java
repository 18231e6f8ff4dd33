package io.revmirror.bench.fleet;

import io.revmirror.bench.report.Latencies;
import io.revmirror.bench.worker.CommitSamples;
import io.revmirror.bench.worker.Phase;
import java.util.List;

/**
 * The time from a commit's acknowledgement until the slowest mirror shows it. The sample is the
 * direct writer's commits: their calls return at the acknowledgement, while a mirror's call also
 * waits for its own copy.
 */
final class Propagation {
  private Propagation() {}

  static Latencies measureDelays(
      Phase phase, List<CommitSamples> directWrites, List<RevisionTimeline> timelines) {
    Latencies delays = new Latencies();
    for (CommitSamples samples : directWrites) {
      for (int index = 0; index < samples.revisions().length; index++) {
        long revision = samples.revisions()[index];
        long acknowledgedNanos = samples.finishedNanos()[index];
        if (revision != CommitSamples.FAILED && phase.isMeasured(acknowledgedNanos)) {
          long slowestNanos = acknowledgedNanos;
          for (RevisionTimeline timeline : timelines) {
            if (acknowledgedNanos >= timeline.joinNanos()) {
              slowestNanos = Math.max(slowestNanos, timeline.getVisibleNanos(revision));
            }
          }
          delays.recordNanos(slowestNanos - acknowledgedNanos);
        }
      }
    }
    return delays;
  }
}
