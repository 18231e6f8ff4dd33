package io.revmirror.client.internal.sync;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.client.internal.Futures;
import io.revmirror.protocol.delay.RecentLatencies;
import io.revmirror.protocol.runtime.Cancellable;
import io.revmirror.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Asks a second node for the next batches when a caller has waited for the stream unusually long.
 * That hides a lost packet or a short stall of the source, and a slow source until the mirror has
 * left it. Loop-confined.
 *
 * <p>Delays are multiples of the median latency of this mirror's commits. At most one fetch is
 * outstanding, and at most one starts per median. Fetches that end no wait, as when the leader or
 * this mirror's link is slow, may take 2% of the time, so that a stall adds little load.
 */
final class StreamHedger {
  private static final int COMMIT_DELAY_FACTOR = 2;

  private static final int DEBT_FACTOR = 50;
  private static final long MAX_DEBT_NANOS = SECONDS.toNanos(5);

  private record SentCommit(CompletableFuture<Boolean> arrival, long startNanos) {}

  private final EventLoop loop;
  private final LongSupplier clock;
  private final Function<CompletableFuture<?>, CompletableFuture<Boolean>> fetcher;
  private final RecentLatencies commitLatencies = new RecentLatencies(256);

  /** The commits that are not overdue yet, oldest first. They share {@code commitTimer}. */
  private final Queue<SentCommit> sentCommits = new ArrayDeque<>();

  private @Nullable Cancellable commitTimer;
  private boolean isFetching;
  private long nextFetchNanos;

  /** When the cost of the useless fetches has been repaid. */
  private long debtEndNanos;

  /** {@code fetcher} applies what a second node has, and yields whether that ended the wait. */
  StreamHedger(
      EventLoop loop,
      LongSupplier clock,
      Function<CompletableFuture<?>, CompletableFuture<Boolean>> fetcher) {
    this.loop = loop;
    this.clock = clock;
    this.fetcher = fetcher;
    nextFetchNanos = clock.getAsLong();
    debtEndNanos = nextFetchNanos;
  }

  /** Watches a commit that has just been sent. {@code arrival} yields whether a batch had it. */
  void watchCommit(CompletableFuture<Boolean> arrival) {
    long startNanos = clock.getAsLong();
    if (commitLatencies.getMedianNanos() > 0) {
      sentCommits.add(new SentCommit(arrival, startNanos));
      if (commitTimer == null) {
        commitTimer = loop.schedule(getCommitDelayNanos(), this::checkSentCommits);
      }
    }
    Futures.addCallback(
        arrival,
        (hasArrived, _) -> {
          if (Boolean.TRUE.equals(hasArrived)) {
            commitLatencies.addSample(clock.getAsLong() - startNanos);
          }
          removeEndedCommits();
        });
  }

  /** Watches a wait for a revision that the leader has already assigned. */
  void watchRevision(CompletableFuture<?> arrival) {
    scheduleFetch(arrival, commitLatencies.getMedianNanos(), clock.getAsLong());
  }

  private long getCommitDelayNanos() {
    return COMMIT_DELAY_FACTOR * commitLatencies.getMedianNanos();
  }

  private void removeEndedCommits() {
    while (!sentCommits.isEmpty() && sentCommits.element().arrival().isDone()) {
      sentCommits.remove();
    }
    if (sentCommits.isEmpty() && commitTimer != null) {
      commitTimer.cancel();
      commitTimer = null;
    }
  }

  private void checkSentCommits() {
    commitTimer = null;
    while (commitTimer == null && !sentCommits.isEmpty()) {
      long remainingNanos =
          sentCommits.element().startNanos() + getCommitDelayNanos() - clock.getAsLong();
      if (remainingNanos > 0) {
        commitTimer = loop.schedule(remainingNanos, this::checkSentCommits);
      } else {
        SentCommit overdue = sentCommits.remove();
        removeEndedCommits();
        onOverdue(overdue.arrival(), overdue.startNanos());
      }
    }
  }

  private void scheduleFetch(CompletableFuture<?> arrival, long delayNanos, long startNanos) {
    if (delayNanos > 0 && !arrival.isDone()) {
      Cancellable timer = loop.schedule(delayNanos, () -> onOverdue(arrival, startNanos));
      Futures.addCallback(arrival, (_, _) -> timer.cancel());
    }
  }

  private void onFetched(long startNanos, boolean hasEndedWait) {
    isFetching = false;
    long nowNanos = clock.getAsLong();
    long costNanos =
        DEBT_FACTOR * Math.max(nowNanos - startNanos, commitLatencies.getMedianNanos());
    long debtNanos = Math.max(0, debtEndNanos - nowNanos) + (hasEndedWait ? -costNanos : costNanos);
    debtEndNanos = nowNanos + Math.min(debtNanos, 2 * MAX_DEBT_NANOS);
  }

  private void onOverdue(CompletableFuture<?> arrival, long startNanos) {
    long nowNanos = clock.getAsLong();
    if (!isFetching && nowNanos - nextFetchNanos >= 0 && debtEndNanos - nowNanos < MAX_DEBT_NANOS) {
      isFetching = true;
      nextFetchNanos = nowNanos + commitLatencies.getMedianNanos();
      Futures.addCallback(
          fetcher.apply(arrival),
          (hasEndedWait, _) -> onFetched(nowNanos, Boolean.TRUE.equals(hasEndedWait)));
    }
    // The commit may be queued at the leader, so the checks back off exponentially.
    scheduleFetch(arrival, (nowNanos - startNanos) / 2, startNanos);
  }
}
