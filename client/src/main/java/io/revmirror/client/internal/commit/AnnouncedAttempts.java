package io.revmirror.client.internal.commit;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.client.internal.ClientContext;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/**
 * The ended attempts whose ids the application has saved. They stay above the watermark until it
 * has had time to record the result of the call, so that it can still resolve them after a crash.
 * Time is counted in ticks, which stop while the process is paused.
 */
final class AnnouncedAttempts {
  static final long RETENTION_TICKS = SECONDS.toNanos(10) / ClientContext.TICK_NANOS;

  /** A call that has not ended after this time, or so many later attempts, counts as blocked. */
  private static final long BLOCKED_TICKS = SECONDS.toNanos(60) / ClientContext.TICK_NANOS;

  /** A quarter of the outcomes that the store keeps above the watermark of a session. */
  private static final long BLOCKED_SEQUENCE_COUNT = 1 << 16;

  private record Unreported(long sequence, CompletableFuture<?> callResult, long endTick) {}

  private record Reported(long sequence, long releaseTick) {}

  private final Queue<Unreported> unreported = new ArrayDeque<>();
  private final Queue<Reported> reported = new ArrayDeque<>();
  private long tickCount;

  void addAttempt(long sequence, CompletableFuture<?> callResult) {
    unreported.add(new Unreported(sequence, callResult, tickCount));
  }

  /**
   * Passes the sequences of blocked calls to {@code retainer}, and forgets them. A blocking call
   * cannot end while its {@code beforeCommit} action runs, and would hold the watermark for good.
   */
  void removeBlockedAttempts(long lastSequence, LongConsumer retainer) {
    while (!unreported.isEmpty()
        && !unreported.element().callResult().isDone()
        && (tickCount - unreported.element().endTick() > BLOCKED_TICKS
            || lastSequence - unreported.element().sequence() > BLOCKED_SEQUENCE_COUNT)) {
      retainer.accept(unreported.remove().sequence());
    }
  }

  /** Counts one tick, and passes the sequences whose retention has ended to {@code releaser}. */
  void countTick(LongConsumer releaser) {
    tickCount++;
    while (!unreported.isEmpty() && unreported.element().callResult().isDone()) {
      reported.add(new Reported(unreported.remove().sequence(), tickCount + RETENTION_TICKS));
    }
    while (!reported.isEmpty() && reported.element().releaseTick() <= tickCount) {
      releaser.accept(reported.remove().sequence());
    }
  }
}
