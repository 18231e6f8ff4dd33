package io.revmirror.server.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.ExpectedFailure;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.commit.Committed;
import io.revmirror.protocol.commit.Conflict;
import io.revmirror.protocol.commit.RetryTiming;
import io.revmirror.protocol.commit.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Retries whose reads overlap without being equal, in simulated steps of a millisecond. */
class OverlappingRetryLockTest {
  private static final int LATENCY_MILLIS = 2;
  private static final KeyRange ROWS = KeyRange.ofPrefix(Keys.fromString("d/"));
  private static final String VALUE = "{'owner':'acme'}";

  @AutoClose private final TestLeader leader = new TestLeader(CommitConfig.DEFAULT);
  private final TestSession session = new TestSession(leader);
  private final ActionSchedule schedule = new ActionSchedule(leader);

  /** Threads that each repeat one transaction. */
  private final class Workers {
    final TestSession workerSession;
    final int bodyMillis;
    final Consumer<TestTransaction> body;
    int attemptCount;
    int commitCount;

    /** The total duration of the transactions that took over 100 ms. */
    int stalledMillis;

    Workers(int threadCount, int bodyMillis, Consumer<TestTransaction> body) {
      this(session, threadCount, bodyMillis, body);
    }

    Workers(
        TestSession workerSession,
        int threadCount,
        int bodyMillis,
        Consumer<TestTransaction> body) {
      this.workerSession = workerSession;
      this.bodyMillis = bodyMillis;
      this.body = body;
      for (int index = 0; index < threadCount; index++) {
        schedule.addAction(
            schedule.getNowMillis() + index % 7, () -> runAttempt(schedule.getNowMillis(), null));
      }
    }

    private void runAttempt(int startMillis, Conflict conflict) {
      attemptCount++;
      TestTransaction request = workerSession.beginTransaction();
      body.accept(request);
      if (conflict != null) {
        request.useGrant(conflict);
      }
      request.reportTiming(
          new RetryTiming(
              1000 * bodyMillis,
              1000 * LATENCY_MILLIS,
              Math.max(0, startMillis + 9000 - schedule.getNowMillis()),
              false));
      schedule.addAction(
          schedule.getNowMillis() + bodyMillis + LATENCY_MILLIS,
          () -> {
            var _ = request.submit().thenAccept(reply -> onReply(startMillis, reply));
          });
    }

    private void onReply(int startMillis, Message reply) {
      commitCount += reply instanceof Committed ? 1 : 0;
      if (reply instanceof Committed && schedule.getNowMillis() - startMillis > 100) {
        stalledMillis += schedule.getNowMillis() - startMillis;
      }
      schedule.addAction(
          schedule.getNowMillis() + 1,
          () ->
              runAttempt(
                  reply instanceof Committed ? schedule.getNowMillis() : startMillis,
                  reply instanceof Conflict conflict ? conflict : null));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "prefix, 1, 20",
    "prefix, 5, 20",
    "prefix, 5, 1",
    "index, 1, 20",
    "index, 5, 5",
    "keys, 5, 20"
  })
  void readerOfManyRowsCommitsBesideHotKeys(String readKind, int hotKeyCount, int bodyMillis) {
    IndexSpec spec = IndexSpec.of("by_owner", "d/", IndexField.ofJson("/owner"));
    session.beginTransaction().addWrite(new Write.CreateIndex(spec)).expectCommit();
    IndexDefinition index = leader.getView().getCatalog().findByName(spec.name());
    List<Workers> writers = new ArrayList<>();
    for (int keyIndex = 0; keyIndex < hotKeyCount; keyIndex++) {
      String key = "d/" + keyIndex;
      writers.add(new Workers(8, 0, txn -> txn.readKey(key).putRow(key, VALUE)));
    }
    schedule.runUntil(100);

    Workers reader =
        new Workers(
            1,
            bodyMillis,
            txn -> {
              switch (readKind) {
                case "prefix" -> txn.readRange(Keys.ROW_SPACE, ROWS);
                case "index" -> txn.readRows(index, "acme");
                default -> {
                  for (int keyIndex = 0; keyIndex < 100; keyIndex++) {
                    txn.readKey("d/" + keyIndex);
                  }
                }
              }
              txn.putRow("total", "");
            });
    schedule.runUntil(2100);

    assertThat(reader.commitCount).isGreaterThan(10);
    assertThat(reader.attemptCount).isLessThanOrEqualTo(3 * (reader.commitCount + 1));
    for (Workers writer : writers) {
      assertThat(writer.commitCount).isGreaterThan(100);
      assertThat(writer.attemptCount).isLessThanOrEqualTo(2 * (writer.commitCount + 8));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 100})
  void readerCommitsBesideDeletionsOfAnEmptyPrefix(int readKeyCount) {
    Write deletion = new Write.DeleteAbsentKeys(KeyRange.ofPrefix(Keys.fromString("d/5/")));
    Workers deleters = new Workers(2, 0, txn -> txn.addWrite(deletion));
    Workers reader =
        new Workers(
            1,
            20,
            txn -> {
              if (readKeyCount == 0) {
                txn.readRange(Keys.ROW_SPACE, ROWS);
              }
              for (int keyIndex = 0; keyIndex < readKeyCount; keyIndex++) {
                txn.readKey("d/5/" + keyIndex);
              }
              txn.putRow("total", "");
            });
    schedule.runUntil(2000);

    assertThat(reader.commitCount).isGreaterThan(10);
    assertThat(reader.attemptCount).isLessThanOrEqualTo(3 * (reader.commitCount + 1));
    assertThat(deleters.commitCount).isGreaterThan(100);
  }

  @Test
  void readerOfAWideRangeCommitsBesideAHotNarrowOne() {
    KeyRange narrow = KeyRange.ofPrefix(Keys.fromString("d/5/"));
    new Workers(8, 0, txn -> txn.readRange(Keys.ROW_SPACE, narrow).putRow("d/5/1", ""));
    new Workers(2, 0, txn -> txn.putRow("d/6", ""));
    Workers reader =
        new Workers(1, 20, txn -> txn.readRange(Keys.ROW_SPACE, ROWS).putRow("d/5/total", ""));
    schedule.runUntil(2000);

    assertThat(reader.commitCount).isGreaterThan(10);
    assertThat(reader.attemptCount).isLessThanOrEqualTo(3 * (reader.commitCount + 1));
  }

  @Test
  void readerCommitsBesideWritersOfOverlappingRanges() {
    SplittableRandom random = new SplittableRandom(1);
    Workers writers =
        new Workers(
            40,
            0,
            txn -> {
              int first = 10 + random.nextInt(20);
              KeyRange range =
                  new KeyRange(Keys.fromString("d/" + first), Keys.fromString("d/" + (first + 20)));
              txn.readRange(Keys.ROW_SPACE, range).putRow("d/" + (first + random.nextInt(20)), "");
            });
    schedule.runUntil(500);
    Workers reader =
        new Workers(1, 50, txn -> txn.readRange(Keys.ROW_SPACE, ROWS).putRow("total", ""));
    schedule.runUntil(10_500);

    assertThat(reader.commitCount).isGreaterThan(10);
    assertThat(writers.commitCount).isGreaterThan(1000);
    ExpectedFailure.assertFails(
        "attempts of the writers",
        () ->
            assertThat(writers.attemptCount)
                .as("attempts of the writers")
                .isLessThan(4 * writers.commitCount));
  }

  @ParameterizedTest
  @CsvSource({
    "0, 0, 1, 4",
    "1, 0, 1, 4",
    "-1, 0, 1, 4",
    "0, 1, 1, 4",
    "1, 1, 1, 4",
    "1, 1, 3, 4",
    "1, 1, 1, 1"
  })
  void slowReadersWithMovingBoundsStallWritersForAQuarterOfTheTime(
      int startStep, int endStep, int hotKeyCount, int readerCount) {
    int durationMillis = 30_000;
    int threadCount = 4;
    List<Workers> writers = new ArrayList<>();
    for (int keyIndex = 0; keyIndex < hotKeyCount; keyIndex++) {
      String key = "d/" + keyIndex;
      writers.add(new Workers(threadCount, 0, txn -> txn.readKey(key).putRow(key, "")));
    }
    List<Workers> readers = new ArrayList<>();
    for (int index = 0; index < readerCount; index++) {
      int readerIndex = index;
      Consumer<TestTransaction> body =
          txn -> {
            int callIndex = readers.get(readerIndex).commitCount * readerCount + readerIndex;
            KeyRange range =
                new KeyRange(
                    Keys.fromString("c/" + (5000 + startStep * callIndex)),
                    Keys.fromString("e/" + (5000 + endStep * callIndex)));
            txn.readRange(Keys.ROW_SPACE, range).putRow("total", "");
          };
      readers.add(new Workers(new TestSession(leader), 1, 200 + 7 * index, body));
    }
    schedule.runUntil(durationMillis);

    for (Workers writer : writers) {
      assertThat(writer.commitCount).isGreaterThan(1000);
      assertThat((double) writer.stalledMillis / threadCount / durationMillis).isLessThan(0.3);
    }
    assertThat(readers).allSatisfy(reader -> assertThat(reader.commitCount).isGreaterThan(4));
  }

  @ParameterizedTest
  @CsvSource({"10, 4, 200", "2, 4, 200", "1, 6, 110"})
  void slowReadersShareTheQuarterOfAHotKeyWhileOtherRowsAreWritten(
      int putIntervalMillis, int readerCount, int bodyMillis) {
    assertThat(measureStalledFraction(0, putIntervalMillis, readerCount, bodyMillis))
        .isLessThan(0.3);
  }

  @Test
  void slowReadersShareTheQuarterOfAHotKeyWhileOtherRowsAreWrittenFarMoreOften() {
    double stalledFraction = measureStalledFraction(15, 2, 4, 200);

    ExpectedFailure.assertFails(
        "stalled fraction",
        () -> assertThat(stalledFraction).as("stalled fraction").isLessThan(0.3));
  }

  /** Runs one writer of a hot key, readers of random ranges around it, and puts of other rows. */
  private double measureStalledFraction(
      int writerBodyMillis, int putIntervalMillis, int readerCount, int readerBodyMillis) {
    int durationMillis = 30_000;
    SplittableRandom random = new SplittableRandom(1);
    Workers writer =
        new Workers(1, writerBodyMillis, txn -> txn.readKey("d/1500").putRow("d/1500", ""));
    for (int timeMillis = 0; timeMillis < durationMillis; timeMillis += putIntervalMillis) {
      String key = "d/" + random.nextInt(1000, 2000) + "/other";
      schedule.addAction(
          timeMillis,
          () -> {
            var _ = session.beginTransaction().putRow(key, "").submit();
          });
    }
    List<Workers> readers = new ArrayList<>();
    for (int index = 0; index < readerCount; index++) {
      int readerIndex = index;
      Consumer<TestTransaction> body =
          txn -> {
            // The attempts of one call have the same bounds.
            SplittableRandom bounds =
                new SplittableRandom(readers.get(readerIndex).commitCount * 100L + readerIndex);
            KeyRange range =
                new KeyRange(
                    Keys.fromString("d/" + bounds.nextInt(1000, 1500)),
                    Keys.fromString("d/" + bounds.nextInt(1501, 2000)));
            txn.readRange(Keys.ROW_SPACE, range).putRow("total", "");
          };
      readers.add(new Workers(new TestSession(leader), 1, readerBodyMillis + 7 * index, body));
    }
    schedule.runUntil(durationMillis);

    assertThat(writer.commitCount).isGreaterThan(500);
    assertThat(readers).allSatisfy(reader -> assertThat(reader.commitCount).isGreaterThan(4));
    return (double) writer.stalledMillis / durationMillis;
  }

  @Test
  void appendersThatReadTheLastRowRetryOneAtATime() {
    int threadCount = 50;
    Workers appenders =
        new Workers(
            threadCount,
            0,
            txn -> {
              long rowCount = leader.getView().getRowCount();
              byte[] lastKey = Keys.fromString("d/%06d".formatted(rowCount));
              txn.readRange(Keys.ROW_SPACE, new KeyRange(lastKey, ROWS.toExclusive()))
                  .putRow("d/%06d".formatted(rowCount + 1), "");
            });
    schedule.runUntil(2000);

    assertThat(appenders.commitCount).isGreaterThan(400);
    assertThat(appenders.attemptCount)
        .isLessThanOrEqualTo(2 * (appenders.commitCount + threadCount));
  }
}
