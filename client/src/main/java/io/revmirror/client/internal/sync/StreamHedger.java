package io.revmirror.client.internal.sync;

import io.revmirror.client.internal.Futures;
import io.revmirror.client.internal.cluster.RecentLatencies;
import io.revmirror.protocol.runtime.Cancellable;
import io.revmirror.protocol.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Asks a second node for the next batches when a caller has waited for the stream unusually long.
 * That hides a lost packet or a short stall of the source, and a slow source until the mirror has
 * left it. Loop-confined.
 *
 * <p>Delays are multiples of the median latency of this mirror's commits, so hedging becomes rare
 * again when everything is slow. At most one fetch is outstanding, and at most one starts per
 * median.
 */
final class StreamHedger {
  private static final int COMMIT_DELAY_FACTOR = 2;
  private static final int SLOW_FETCH_BACKOFF_FACTOR = 16;
  private static final long MAX_BACKOFF_NANOS = 1_000_000_000;

  private final EventLoop loop;
  private final LongSupplier clock;
  private final Supplier<CompletableFuture<?>> fetcher;
  private final RecentLatencies commitLatencies = new RecentLatencies(256);

  private boolean isFetching;
  private long nextFetchNanos;

  /** {@code fetcher} completes once it has applied what a second node had. */
  StreamHedger(EventLoop loop, LongSupplier clock, Supplier<CompletableFuture<?>> fetcher) {
    this.loop = loop;
    this.clock = clock;
    this.fetcher = fetcher;
    nextFetchNanos = clock.getAsLong();
  }

  /** Watches a commit that has just been sent. {@code arrival} yields whether a batch had it. */
  void watchCommit(CompletableFuture<Boolean> arrival) {
    long startNanos = clock.getAsLong();
    scheduleFetch(arrival, COMMIT_DELAY_FACTOR * commitLatencies.getMedianNanos(), startNanos);
    Futures.addCallback(
        arrival,
        (hasArrived, _) -> {
          if (Boolean.TRUE.equals(hasArrived)) {
            commitLatencies.addSample(clock.getAsLong() - startNanos);
          }
        });
  }

  /** Watches a wait for a revision that the leader has already assigned. */
  void watchRevision(CompletableFuture<?> arrival) {
    scheduleFetch(arrival, commitLatencies.getMedianNanos(), clock.getAsLong());
  }

  private void scheduleFetch(CompletableFuture<?> arrival, long delayNanos, long startNanos) {
    if (delayNanos > 0 && !arrival.isDone()) {
      Cancellable timer = loop.schedule(delayNanos, () -> onOverdue(arrival, startNanos));
      Futures.addCallback(arrival, (_, _) -> timer.cancel());
    }
  }

  /**
   * A fetch that is slower than a commit may have queued on this mirror's link, which more
   * duplicates would overload.
   */
  private void onFetched(long startNanos, boolean hasSucceeded) {
    isFetching = false;
    if (!hasSucceeded) {
      return;
    }
    long excessNanos = clock.getAsLong() - startNanos - commitLatencies.getMedianNanos();
    nextFetchNanos += Math.clamp(SLOW_FETCH_BACKOFF_FACTOR * excessNanos, 0, MAX_BACKOFF_NANOS);
  }

  private void onOverdue(CompletableFuture<?> arrival, long startNanos) {
    long nowNanos = clock.getAsLong();
    if (!isFetching && nowNanos - nextFetchNanos >= 0) {
      isFetching = true;
      nextFetchNanos = nowNanos + commitLatencies.getMedianNanos();
      Futures.addCallback(fetcher.get(), (_, failure) -> onFetched(nowNanos, failure == null));
    }
    // The commit may be queued at the leader, so the checks back off exponentially.
    scheduleFetch(arrival, (nowNanos - startNanos) / 2, startNanos);
  }
}
