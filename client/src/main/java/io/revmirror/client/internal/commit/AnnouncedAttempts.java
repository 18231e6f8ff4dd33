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

  private record Unreported(long sequence, CompletableFuture<?> callResult) {}

  private record Reported(long sequence, long releaseTick) {}

  private final Queue<Unreported> unreported = new ArrayDeque<>();
  private final Queue<Reported> reported = new ArrayDeque<>();
  private long tickCount;

  void addAttempt(long sequence, CompletableFuture<?> callResult) {
    unreported.add(new Unreported(sequence, callResult));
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
