package io.revmirror.client.internal.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StreamHedgerTest {
  private static final long MEDIAN_NANOS = 1000;

  private final ManualEventLoop loop = new ManualEventLoop();
  private final List<Long> fetchTimesNanos = new ArrayList<>();
  private final StreamHedger hedger = new StreamHedger(loop, loop::getNanoTime, this::startFetch);
  private CompletableFuture<?> fetchResult = CompletableFuture.allOf();
  private long originNanos;

  @BeforeEach
  void establishMedian() {
    for (int index = 0; index < 10; index++) {
      runCommits(1, MEDIAN_NANOS);
    }
    originNanos = loop.getNanoTime();
  }

  @Test
  void commitWithinTwoMediansCausesNoFetch() {
    runCommits(1, 2 * MEDIAN_NANOS - 1);
    loop.advanceClock(100 * MEDIAN_NANOS);
    assertThat(fetchTimesNanos).isEmpty();
  }

  @Test
  void overdueCommitsShareFetchesWithBackoff() {
    runCommits(5, 10 * MEDIAN_NANOS);
    loop.advanceClock(100 * MEDIAN_NANOS);
    assertThat(fetchTimesNanos).containsExactly(2000L, 3000L, 4500L, 6750L);
  }

  @Test
  void revisionIsOverdueAfterOneMedian() {
    hedger.watchRevision(new CompletableFuture<>());
    loop.advanceClock(2 * MEDIAN_NANOS);
    assertThat(fetchTimesNanos).containsExactly(MEDIAN_NANOS);
  }

  @Test
  void nextFetchWaitsUntilTheOutstandingOneHasFailed() {
    fetchResult = new CompletableFuture<>();
    runCommits(1, 10 * MEDIAN_NANOS);
    fetchResult.completeExceptionally(new IllegalStateException());
    runCommits(1, 2 * MEDIAN_NANOS);
    assertThat(fetchTimesNanos).containsExactly(2000L, 12_000L);
  }

  @Test
  void fetchesEndWhenAllCommitsStaySlow() {
    runCommits(256, 50 * MEDIAN_NANOS);
    fetchTimesNanos.clear();
    runCommits(1, 50 * MEDIAN_NANOS);
    assertThat(fetchTimesNanos).isEmpty();
  }

  private CompletableFuture<?> startFetch() {
    fetchTimesNanos.add(loop.getNanoTime() - originNanos);
    return fetchResult;
  }

  private void runCommits(int commitCount, long latencyNanos) {
    CompletableFuture<Boolean> arrival = new CompletableFuture<>();
    for (int index = 0; index < commitCount; index++) {
      hedger.watchCommit(arrival);
    }
    loop.advanceClock(latencyNanos);
    arrival.complete(true);
  }
}
