package io.revmirror.server.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.revmirror.engine.Engine;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Keeps the row versions of recent revisions readable, once a retention period has been set. The
 * engine drops the oldest earlier if they exceed its memory bound.
 */
public final class RowHistory {
  private static final long SAMPLE_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /** Kept however old they are, so that a store with few writes keeps a useful history. */
  private static final long MIN_RETAINED_REVISIONS = 1000;

  private record Sample(long timeNanos, long revision) {}

  private final Deque<Sample> samples = new ArrayDeque<>();
  private long retentionNanos;

  RowHistory() {}

  public void startRetention(Engine engine, long retentionNanos) {
    this.retentionNanos = retentionNanos;
    discardHistory(engine);
  }

  void advanceLowerBound(Engine engine, long nowNanos) {
    if (retentionNanos == 0
        || (!samples.isEmpty()
            && nowNanos - samples.getLast().timeNanos() < SAMPLE_INTERVAL_NANOS)) {
      return;
    }
    samples.addLast(new Sample(nowNanos, engine.getRevision()));
    while (nowNanos - samples.getFirst().timeNanos() > retentionNanos) {
      engine.retainRowHistoryFrom(
          Math.min(
              samples.removeFirst().revision(), engine.getRevision() - MIN_RETAINED_REVISIONS));
    }
  }

  void discardHistory(Engine engine) {
    if (retentionNanos != 0) {
      engine.retainRowHistoryFrom(engine.getRevision());
    }
  }
}
