package io.revmirror.server.consensus;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import io.revmirror.engine.Engine;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;

/**
 * Keeps the row versions of recent revisions readable, for the etcd API and change feeds. The
 * engine drops the oldest earlier if they exceed its memory bound.
 */
public final class RowHistory {
  private static final long SAMPLE_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long RETENTION_NANOS = MINUTES.toNanos(1);
  private static final long HOLD_NANOS = HOURS.toNanos(24);

  /** Kept however old they are, so that a store with few writes keeps a useful history. */
  private static final long MIN_RETAINED_REVISIONS = 1000;

  private record Sample(long timeNanos, long revision) {}

  private final Deque<Sample> samples = new ArrayDeque<>();
  private OptionalLong holdStartNanos = OptionalLong.empty();
  private long compactedRevision;

  RowHistory() {}

  /** For {@link #HOLD_NANOS}, only the memory bound and compactions drop versions. */
  public void renewHold(long nowNanos) {
    holdStartNanos = OptionalLong.of(nowNanos);
  }

  void startHistory(Engine engine) {
    engine.retainRowHistoryFrom(engine.getRevision());
  }

  void advanceLowerBound(Engine engine, long nowNanos) {
    if (!samples.isEmpty() && nowNanos - samples.getLast().timeNanos() < SAMPLE_INTERVAL_NANOS) {
      return;
    }
    samples.addLast(new Sample(nowNanos, engine.getRevision()));
    long maxBoundRevision =
        isHeld(nowNanos) ? compactedRevision : engine.getRevision() - MIN_RETAINED_REVISIONS;
    while (nowNanos - samples.getFirst().timeNanos() > RETENTION_NANOS) {
      engine.retainRowHistoryFrom(Math.min(samples.removeFirst().revision(), maxBoundRevision));
    }
  }

  /** Under a hold it takes {@link #RETENTION_NANOS}, because a running feed is slightly behind. */
  void compactHistory(Engine engine, long nowNanos) {
    compactedRevision = engine.getRevision();
    if (!isHeld(nowNanos)) {
      startHistory(engine);
    }
  }

  boolean isHeld(long nowNanos) {
    return holdStartNanos.isPresent() && nowNanos - holdStartNanos.getAsLong() < HOLD_NANOS;
  }
}
