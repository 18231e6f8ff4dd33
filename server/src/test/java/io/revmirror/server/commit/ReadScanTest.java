package io.revmirror.server.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.commit.Committed;
import io.revmirror.protocol.commit.Conflict;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadScanTest {
  /** When the other write is accepted, and whether it has been applied at the decision. */
  private enum Timing {
    APPLIED_BEFORE_SCAN,
    PENDING_BEFORE_SCAN,
    APPLIED_DURING_SCAN,
    PENDING_DURING_SCAN
  }

  @ParameterizedTest
  @CsvSource({
    "key/2999, other, true",
    "key/3000, other, false",
    "range/7/a, other, true",
    "range/7a, other, false",
    "d/new, read, true",
    "d/member, read, true",
    "d/member, other, true",
    "d/new, other, false"
  })
  void conflictsAreExactWheneverTheOtherWriteArrives(String key, String tag, boolean conflicts) {
    for (Timing timing : Timing.values()) {
      try (TestLeader leader = new TestLeader(TestLeader.CONFIG)) {
        TestSession session = new TestSession(leader);
        IndexDefinition index = session.createIndex(RandomTransaction.BY_TAG);
        long readRevision =
            session.beginTransaction().putRow("d/member", "{'tags':['read']}").expectCommit();
        TestTransaction reader = session.beginTransaction().readRows(index, "read");
        IntStream.range(0, 3000)
            .forEach(
                number ->
                    reader
                        .readKey("key/" + number)
                        .readRange(
                            Keys.ROW_SPACE,
                            KeyRange.ofPrefix(Keys.fromString("range/" + number + "/"))));
        TestTransaction writer =
            session.beginTransaction().putRow(key, "{'tags':['" + tag + "'],'n':1}");

        Message reply = runConcurrently(leader, reader.putRow("result", ""), writer, timing);

        if (conflicts) {
          assertThat(reply)
              .as("%s", timing)
              .isInstanceOfSatisfying(
                  Conflict.class,
                  conflict -> assertThat(conflict.revision()).isEqualTo(readRevision + 1));
        } else {
          assertThat(reply).as("%s", timing).isEqualTo(new Committed(readRevision + 2));
        }
      }
    }
  }

  private static Message runConcurrently(
      TestLeader leader, TestTransaction reader, TestTransaction writer, Timing timing) {
    leader.setEvaluationTime(Duration.ofMillis(100));
    if (timing == Timing.APPLIED_BEFORE_SCAN) {
      writer.expectCommit();
    } else if (timing == Timing.PENDING_BEFORE_SCAN) {
      var _ = writer.submit();
    }
    CompletableFuture<Message> reply = reader.submit();
    if (timing == Timing.APPLIED_DURING_SCAN || timing == Timing.PENDING_DURING_SCAN) {
      var _ = writer.submit();
    }
    if (timing == Timing.APPLIED_DURING_SCAN) {
      leader.commitAll();
    }
    assertThat(reply).isNotDone();
    leader.advanceTime(Duration.ofMillis(200));
    leader.commitAll();
    return reply.resultNow();
  }
}
