package io.revmirror.server.consensus;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.LongSupplier;

/** The callbacks that wait for the engine to publish a revision. Confined to the core loop. */
final class RevisionWaiters {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(2);

  private record Waiter(long revision, long deadlineNanos, Runnable callback) {}

  private final Queue<Waiter> waiters =
      new PriorityQueue<>(Comparator.comparingLong(Waiter::revision));
  private final LongSupplier publishedRevision;
  private final LongSupplier nanoClock;

  RevisionWaiters(LongSupplier publishedRevision, LongSupplier nanoClock) {
    this.publishedRevision = publishedRevision;
    this.nanoClock = nanoClock;
  }

  void addWaiter(long revision, Runnable callback) {
    waiters.add(new Waiter(revision, nanoClock.getAsLong() + TIMEOUT_NANOS, callback));
  }

  /** Runs the callbacks in revision order, while each one is published or has timed out. */
  void releaseWaiters() {
    while (!waiters.isEmpty() && canRelease(waiters.element())) {
      waiters.remove().callback().run();
    }
  }

  boolean isEmpty() {
    return waiters.isEmpty();
  }

  private boolean canRelease(Waiter waiter) {
    return waiter.revision() <= publishedRevision.getAsLong()
        || nanoClock.getAsLong() - waiter.deadlineNanos() >= 0;
  }
}
