package io.revmirror.bench.reload;

import static java.util.Objects.requireNonNull;

import io.revmirror.bench.fleet.RevisionTimeline;
import io.revmirror.bench.system.Timing;
import io.revmirror.bench.worker.WorkerResult;

/**
 * The offsets in a phase at which a mirror began to load, and at which it served a default read.
 */
record LoadInterval(long startNanos, long servingNanos) {
  static LoadInterval fromColdMirror(WorkerResult mirror) {
    long connectNanos = requireNonNull(mirror.values().get(ReloadWorkload.CONNECT_OFFSET_NANOS))[0];
    return new LoadInterval(connectNanos, RevisionTimeline.fromResult(mirror).sinceNanos()[0]);
  }

  double getSeconds() {
    return (double) (servingNanos - startNanos) / Timing.NANOS_PER_SECOND;
  }
}
