package io.revmirror.server.stream;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.Deque;

/** Tells whether a revision was the newest within a timeout, to within a second. Thread-safe. */
final class RevisionTimeline {
  private static final long SAMPLE_INTERVAL_NANOS = SECONDS.toNanos(1);

  private record Sample(long revision, long replacedNanos) {}

  private final long timeoutNanos;
  private final Deque<Sample> samples = new ArrayDeque<>();

  RevisionTimeline(long timeoutNanos) {
    this.timeoutNanos = timeoutNanos;
  }

  /** Records that {@code revision} was the newest until {@code nowNanos}. */
  synchronized void recordRevision(long revision, long nowNanos) {
    if (samples.isEmpty()
        || nowNanos - samples.getLast().replacedNanos() >= SAMPLE_INTERVAL_NANOS) {
      removeExpiredSamples(nowNanos);
      samples.add(new Sample(revision, nowNanos));
    }
  }

  synchronized boolean isRecent(long revision, long nowNanos) {
    removeExpiredSamples(nowNanos);
    return !samples.isEmpty() && revision >= samples.getFirst().revision();
  }

  private void removeExpiredSamples(long nowNanos) {
    while (!samples.isEmpty() && nowNanos - samples.getFirst().replacedNanos() > timeoutNanos) {
      samples.removeFirst();
    }
  }
}
