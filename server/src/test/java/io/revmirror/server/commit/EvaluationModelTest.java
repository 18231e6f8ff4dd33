package io.revmirror.server.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.protocol.commit.Guard;
import io.revmirror.protocol.commit.Write;
import io.revmirror.server.index.IndexVerifier;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * Lets cheap commits overtake expensive ones, then repeats all requests on the core loop alone, in
 * the order of their replies. Every reply and the final state must be the same.
 */
class EvaluationModelTest {
  private record Reply(long requestSeed, Object result) {}

  @Test
  void overtakenEvaluationsEqualASerialExecution() {
    for (long seed = 0; seed < 12; seed++) {
      try (TestLeader concurrent = new TestLeader(TestLeader.CONFIG);
          TestLeader serial = new TestLeader(TestLeader.CONFIG)) {
        TestSession session = openIndexedSession(serial);
        for (Reply reply : runConcurrently(concurrent, new SplittableRandom(seed))) {
          CompletableFuture<?> expected =
              submitRequest(serial, session, reply.requestSeed(), false);
          serial.commitAll();
          assertThat(reply.result()).isEqualTo(expected.resultNow());
        }
        assertThat(concurrent.getView().getDigest()).isEqualTo(serial.getView().getDigest());
        assertThat(IndexVerifier.findMismatches(concurrent.getView())).isEmpty();
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
  }

  private static List<Reply> runConcurrently(TestLeader leader, SplittableRandom random) {
    TestSession session = openIndexedSession(leader);
    leader.setEvaluationTime(Duration.ofNanos(500_000));
    List<Reply> replies = new ArrayList<>();
    int expensiveCount = leader.getEvaluationCount();
    for (int step = 0; step < 600; step++) {
      long requestSeed = random.nextLong();
      boolean isExpensive = random.nextInt(3) == 0;
      expensiveCount += isExpensive ? 1 : 0;
      var _ =
          submitRequest(leader, session, requestSeed, isExpensive)
              .thenAccept(result -> replies.add(new Reply(requestSeed, result)));
      leader.advanceTime(Duration.ofNanos(random.nextInt(600_000)));
      while (random.nextInt(5) == 0) {
        leader.commitNext();
      }
    }
    leader.advanceTime(Duration.ofSeconds(1));
    leader.commitAll();
    assertThat(replies).hasSize(600);
    assertThat(leader.getEvaluationCount()).as("with repetitions").isGreaterThan(expensiveCount);
    return replies;
  }

  private static TestSession openIndexedSession(TestLeader leader) {
    TestSession session = new TestSession(leader);
    session.createIndex(RandomTransaction.BY_TAG);
    session.createIndex(RandomTransaction.BY_SERIAL);
    return session;
  }

  private static CompletableFuture<?> submitRequest(
      TestLeader leader, TestSession session, long requestSeed, boolean isExpensive) {
    SplittableRandom random = new SplittableRandom(requestSeed);
    if (random.nextInt(4) == 0) {
      return submitRangeDelete(leader, random, isExpensive);
    }
    TestTransaction request = session.beginTransaction();
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      String key = RandomTransaction.chooseKey(random);
      String tag = "t" + random.nextInt(3);
      switch (random.nextInt(8)) {
        case 0 -> request.deleteRow(key);
        case 1 -> request.addWrite(new Write.Increment(Keys.fromString(key), "/serial", 1));
        case 2 -> request.addGuard(new Guard.KeyAbsent(Keys.fromString(key)));
        case 3 ->
            request.addGuard(new Guard.IndexCountAtMost(1, TestTransaction.getEntryRange(tag), 3));
        default ->
            request.putRow(key, "{'tags':['%s'],'serial':%d}".formatted(tag, random.nextInt(40)));
      }
    }
    return (isExpensive ? request.makeExpensive() : request).submit();
  }

  /** The result has the rows deleted, the number that remain in the range, and the revision. */
  private static CompletableFuture<?> submitRangeDelete(
      TestLeader leader, SplittableRandom random, boolean isExpensive) {
    KeyRange range = new KeyRange(Keys.fromString(RandomTransaction.chooseKey(random)), null);
    boolean reverse = random.nextBoolean();
    boolean countsRows = random.nextBoolean();
    int limit = random.nextInt(3);
    Procedure<List<Object>> procedure =
        draft -> {
          if (isExpensive) {
            draft.getMeter().markExpensive();
          }
          List<StoredRow> rows = new ArrayList<>();
          draft.scanRows(range, reverse, limit, rows::add);
          rows.forEach(row -> draft.deleteRow(row.key()));
          return List.of(rows, countsRows ? draft.countRows(range) : 0);
        };
    return leader
        .getPipeline()
        .submitProcedure(1, 0, procedure)
        .thenApply(result -> List.of(result.value(), result.revision()));
  }
}
