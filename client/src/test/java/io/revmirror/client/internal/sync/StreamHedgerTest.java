package io.revmirror.client.internal.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StreamHedgerTest {
  private static final long MEDIAN_NANOS = 4_000_000;

  private final ManualEventLoop loop = new ManualEventLoop();
  private final List<Long> fetchTimesNanos = new ArrayList<>();
  private final StreamHedger hedger = new StreamHedger(loop, loop::getNanoTime, this::startFetch);
  private CompletableFuture<Boolean> fetchResult = CompletableFuture.completedFuture(true);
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
    assertThat(fetchTimesNanos).containsExactly(8_000_000L, 12_000_000L, 18_000_000L, 27_000_000L);
  }

  @Test
  void commitBehindAnEndedOneIsOverdueTwoMediansAfterItsOwnStart() {
    CompletableFuture<Boolean> firstArrival = new CompletableFuture<>();
    hedger.watchCommit(firstArrival);
    loop.advanceClock(MEDIAN_NANOS);
    hedger.watchCommit(new CompletableFuture<>());
    firstArrival.complete(true);
    loop.advanceClock(2 * MEDIAN_NANOS);
    assertThat(fetchTimesNanos).containsExactly(3 * MEDIAN_NANOS);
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
    assertThat(fetchTimesNanos).containsExactly(2 * MEDIAN_NANOS, 12 * MEDIAN_NANOS);
  }

  @Test
  void oneSlowFetchDoesNotDelayTheNext() {
    fetchResult = new CompletableFuture<>();
    runCommits(1, 5 * MEDIAN_NANOS);
    fetchResult.complete(false);
    runCommits(1, 2 * MEDIAN_NANOS);
    assertThat(fetchTimesNanos).containsExactly(2 * MEDIAN_NANOS, 7 * MEDIAN_NANOS);
  }

  @ParameterizedTest
  @CsvSource({"true, 1000", "false, 45"})
  void onlyFetchesThatEndAWaitMayFollowEachOther(boolean endsWait, int expectedCount) {
    fetchResult = CompletableFuture.completedFuture(endsWait);
    for (int index = 0; index < 1000; index++) {
      CompletableFuture<Boolean> arrival = new CompletableFuture<>();
      hedger.watchRevision(arrival);
      loop.advanceClock(MEDIAN_NANOS);
      arrival.complete(true);
    }
    assertThat(fetchTimesNanos).hasSize(expectedCount);
  }

  @Test
  void fetchesEndWhenAllCommitsStaySlow() {
    runCommits(256, 50 * MEDIAN_NANOS);
    fetchTimesNanos.clear();
    runCommits(1, 50 * MEDIAN_NANOS);
    assertThat(fetchTimesNanos).isEmpty();
  }

  private CompletableFuture<Boolean> startFetch(CompletableFuture<?> arrival) {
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
