package io.revmirror.server.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.ExpectedFailure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.commit.Committed;
import io.revmirror.protocol.commit.Conflict;
import io.revmirror.protocol.commit.RetryTiming;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Fast and slow read-modify-writes of one key, in simulated steps of a millisecond. */
class SlowHolderTest {
  private static final int TIMEOUT_MILLIS = 9000;
  private static final int FAST_LATENCY_MILLIS = 2;

  @AutoClose private final TestLeader leader = new TestLeader(CommitConfig.DEFAULT);
  private final TestSession session = new TestSession(leader);
  private final ActionSchedule schedule = new ActionSchedule(leader);
  private final SplittableRandom random = new SplittableRandom(1);

  /**
   * Transactions with one body time and latency, which read {@code readKeys} and write the first.
   */
  private final class Series {
    final List<Integer> latenciesMillis = new ArrayList<>();
    final int bodyMillis;
    final int latencyMillis;
    final List<String> readKeys;
    int startedCount;
    int attemptCount;

    Series(int bodyMillis, int latencyMillis, String... readKeys) {
      this.bodyMillis = bodyMillis;
      this.latencyMillis = latencyMillis;
      this.readKeys = List.of(readKeys);
    }

    Series startAtRate(double ratePerSecond, int durationMillis) {
      for (; startedCount < ratePerSecond * durationMillis / 1000; startedCount++) {
        int startMillis = random.nextInt(durationMillis);
        schedule.addAction(startMillis, () -> runAttempt(startMillis, null));
      }
      return this;
    }

    int getPercentileMillis(int percent) {
      assertThat(latenciesMillis).as("commits").hasSize(startedCount);
      return latenciesMillis.stream().sorted().toList().get((startedCount - 1) * percent / 100);
    }

    private void runAttempt(int startMillis, Conflict conflict) {
      attemptCount++;
      TestTransaction request = session.beginTransaction().putRow(readKeys.getFirst(), "");
      readKeys.forEach(request::readKey);
      if (conflict != null) {
        request.useGrant(conflict);
      }
      int windowMillis = Math.max(0, startMillis + TIMEOUT_MILLIS - schedule.getNowMillis());
      request.reportTiming(
          new RetryTiming(1000 * bodyMillis, 1000 * latencyMillis, windowMillis, false));
      schedule.addAction(
          schedule.getNowMillis() + bodyMillis + latencyMillis,
          () -> {
            var _ = request.submit().thenAccept(reply -> onReply(startMillis, reply));
          });
    }

    private void onReply(int startMillis, Message reply) {
      if (reply instanceof Committed) {
        latenciesMillis.add(schedule.getNowMillis() - startMillis);
      } else if (reply instanceof Conflict conflict
          && schedule.getNowMillis() < startMillis + TIMEOUT_MILLIS) {
        runAttempt(startMillis, conflict);
      }
    }
  }

  @Test
  void slowBodiesCommitAtTheirSecondAttempt() {
    Series fast = new Series(0, FAST_LATENCY_MILLIS, "hot").startAtRate(20, 20_000);
    Series slow = new Series(300, FAST_LATENCY_MILLIS, "hot").startAtRate(0.3, 20_000);
    schedule.runUntil(30_000);

    assertThat(slow.latenciesMillis).hasSize(slow.startedCount);
    assertThat(slow.attemptCount).isLessThanOrEqualTo(2 * slow.startedCount);
    assertThat(fast.getPercentileMillis(75)).isLessThan(10);
    assertThat(fast.getPercentileMillis(100)).isLessThan(350);
  }

  @Test
  void excessOfSlowBodiesTakesAboutAQuarterOfTheTime() {
    Series fast = new Series(0, FAST_LATENCY_MILLIS, "hot").startAtRate(20, 30_000);
    Series slow = new Series(300, FAST_LATENCY_MILLIS, "hot").startAtRate(5, 30_000);
    schedule.runUntil(31_000);

    assertThat(slow.latenciesMillis).hasSizeBetween(22, 30);
    assertThat(fast.getPercentileMillis(65)).isLessThan(10);
  }

  @Test
  void slowBodiesOfOneClientBlockFewKeysAtATime() {
    List<Series> fast = new ArrayList<>();
    List<Series> slow = new ArrayList<>();
    for (int index = 0; index < 64; index++) {
      fast.add(new Series(0, FAST_LATENCY_MILLIS, "hot" + index).startAtRate(10, 8000));
      slow.add(new Series(300, FAST_LATENCY_MILLIS, "hot" + index).startAtRate(1, 8000));
    }
    schedule.runUntil(8500);

    assertThat(fast.stream().flatMap(series -> series.latenciesMillis.stream()))
        .hasSize(5120)
        .filteredOn(latencyMillis -> latencyMillis > 20)
        .hasSizeLessThan(5120 * 6 / 100);
    assertThat(slow.stream().mapToInt(series -> series.latenciesMillis.size()).sum())
        .isGreaterThan(50);
  }

  @Test
  void slightlySlowBodiesDoNotWaitForTheCooldownOfVerySlowOnes() {
    new Series(0, FAST_LATENCY_MILLIS, "other").startAtRate(100, 10_000);
    Series medium = new Series(10, FAST_LATENCY_MILLIS, "hot").startAtRate(20, 10_000);
    new Series(300, FAST_LATENCY_MILLIS, "hot").startAtRate(0.5, 10_000);
    schedule.runUntil(15_000);

    assertThat(medium.getPercentileMillis(100)).isLessThan(400);
  }

  @Test
  void slowBodyCommitsAlthoughItOnlyReadsSeveralHotKeys() {
    List.of("a", "b", "c")
        .forEach(key -> new Series(0, FAST_LATENCY_MILLIS, key).startAtRate(50, 2000));
    Series slow =
        new Series(300, FAST_LATENCY_MILLIS, "report", "a", "b", "c").startAtRate(1, 1000);
    schedule.runUntil(2000);

    assertThat(slow.latenciesMillis).hasSize(1);
    assertThat(slow.attemptCount).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"50, 2", "0, 52"})
  void equallySlowWritersAreNotLimited(int bodyMillis, int latencyMillis) {
    Series slow = new Series(bodyMillis, latencyMillis, "hot").startAtRate(40, 1000);
    schedule.runUntil(2500);

    assertThat(slow.latenciesMillis).hasSize(40);
    assertThat(slow.attemptCount).isLessThan(80);
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 40})
  void slowClientCommitsAndDelaysFewOthers(int latencyMillis) {
    Series fast = new Series(0, FAST_LATENCY_MILLIS, "hot").startAtRate(47.5, 20_000);
    Series slow = new Series(0, latencyMillis, "hot").startAtRate(5, 20_000);
    schedule.runUntil(21_000);

    assertThat(slow.latenciesMillis).hasSize(slow.startedCount);
    assertThat(fast.getPercentileMillis(95)).isLessThan(15);
  }

  @ParameterizedTest
  @ValueSource(ints = {40, 200})
  void slowClientsOnManyHotKeysStayOutOfTheOthersP99(int latencyMillis) {
    List<Series> fast = new ArrayList<>();
    List<Series> slow = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      fast.add(new Series(0, FAST_LATENCY_MILLIS, "hot" + index).startAtRate(47.5, 4000));
      slow.add(new Series(0, latencyMillis, "hot" + index).startAtRate(2.5, 4000));
    }
    schedule.runUntil(4500);

    List<Integer> latenciesMillis =
        fast.stream().flatMap(series -> series.latenciesMillis.stream()).sorted().toList();
    assertThat(latenciesMillis).hasSize(7600);
    assertThat(latenciesMillis.get(7600 * 99 / 100)).isLessThan(15);
    assertThat(slow).anyMatch(series -> !series.latenciesMillis.isEmpty());
  }

  /** A known issue: journal/bug-distant-mirror-starves.md. */
  @ParameterizedTest
  @ValueSource(ints = {100, 200})
  void distantClientCommitsBeforeItsTimeout(int latencyMillis) {
    List<Series> fast = new ArrayList<>();
    List<Series> slow = new ArrayList<>();
    for (int index = 0; index < 10; index++) {
      fast.add(new Series(0, FAST_LATENCY_MILLIS, "hot" + index).startAtRate(47.5, 30_000));
      slow.add(new Series(0, latencyMillis, "hot" + index).startAtRate(2.5, 30_000));
    }
    schedule.runUntil(40_000);

    assertThat(fast).allMatch(series -> series.latenciesMillis.size() == series.startedCount);
    int commitCount = slow.stream().mapToInt(series -> series.latenciesMillis.size()).sum();
    ExpectedFailure.assertFails(
        "distant commits", () -> assertThat(commitCount).as("distant commits").isEqualTo(750));
  }

  @Test
  void waiterIsAnsweredBeforeItsTimeoutAndAnUrgentWriteIsNotDeferred() {
    var holder =
        session
            .beginTransaction()
            .readKey("hot")
            .reportTiming(new RetryTiming(500_000, 0, 9000, false));
    var waiter =
        session.beginTransaction().readKey("hot").reportTiming(new RetryTiming(0, 0, 100, false));
    session.beginTransaction().putRow("hot", "").expectCommit();
    assertThat(holder.submit()).isDone();
    var reply = waiter.submit();
    leader.advanceTime(Duration.ofMillis(99));
    assertThat(reply).isNotDone();
    leader.advanceTime(Duration.ofMillis(1));
    assertThat(((Conflict) reply.resultNow()).grantToken()).isEqualTo(Conflict.NO_GRANT);

    var write =
        session
            .beginTransaction()
            .putRow("hot", "")
            .reportTiming(new RetryTiming(0, 0, 100, false))
            .submit();
    leader.commitAll();
    assertThat(write.resultNow()).isInstanceOf(Committed.class);
  }
}
