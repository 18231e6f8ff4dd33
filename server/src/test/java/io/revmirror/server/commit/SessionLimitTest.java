package io.revmirror.server.commit;

import static io.revmirror.server.commit.TestTransaction.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.commit.Committed;
import io.revmirror.protocol.commit.Resolved;
import io.revmirror.server.session.PendingSessions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Leaders that start from a checkpoint of 0.4.0 with the outcomes of many closed clients. */
class SessionLimitTest {
  private static final int OUTCOMES_PER_MIB = 1 << 16;

  /** With these, an outcome takes the 16 bytes of {@link #OUTCOMES_PER_MIB}. */
  private static final long SEQUENCE_STEP = 1L << 42;

  private static final long REVISION_STEP = 1L << 33;
  private static final long BASE_REVISION = 1L << 52;
  private static final Resolved NOT_COMMITTED = new Resolved(false, 0);

  @AutoClose private final TestLeader leader = new TestLeader(TestLeader.CONFIG);

  @ParameterizedTest
  @CsvSource({"31, 2100", "32, 2048", "48, 16"})
  void sessionThatAcknowledgesNothingIsLimitedByTheSizeOfTheTable(int tableMib, int expectedCount) {
    restartWithClosedSessions(tableMib);
    TestSession session = new TestSession(leader);
    List<CompletableFuture<Message>> replies = new ArrayList<>();

    for (int count = 0; count < 2100; count++) {
      replies.add(session.beginTransaction().putRow("a", "").submit());
      leader.commitAll();
    }

    assertThat(replies.subList(0, expectedCount))
        .allMatch(reply -> reply.resultNow() instanceof Committed);
    replies
        .subList(expectedCount, replies.size())
        .forEach(reply -> assertFailure(reply.resultNow(), ErrorCode.OVERLOADED));
    session.beginTransaction().acknowledgeEarlier().putRow("a", "").expectCommit();
  }

  @Test
  void fullTableKeepsItsOutcomesAndGrowsAgainOnceTheyHaveExpired() {
    restartWithClosedSessions(64);
    TestSession session = new TestSession(leader);
    TestTransaction unknown = session.beginTransaction().putRow("a", "");
    long revision = unknown.expectCommit();

    session
        .beginTransaction()
        .acknowledgeEarlier(unknown.getId())
        .putRow("b", "")
        .expectFailure(ErrorCode.SESSION_EXPIRED);
    assertThat(leader.resolveOutcome(new TransactionId(1, 1))).isEqualTo(NOT_COMMITTED);
    leader.compactHistory();
    leader.restartFromCheckpoint();

    assertThat(leader.resolveOutcome(unknown.getId())).isEqualTo(new Resolved(true, revision));
    assertThat(leader.resolveOutcome(new TransactionId(1, 7 * SEQUENCE_STEP)))
        .isEqualTo(new Resolved(true, BASE_REVISION + 7 * REVISION_STEP));

    leader.advanceTime(Duration.ofHours(25));
    TestSession later = new TestSession(leader);
    for (int count = 0; count < 20; count++) {
      later.beginTransaction().putRow("a", "").expectCommit();
    }
  }

  @Test
  void fullTableResolvesUnsentIdsFinallyWithoutGrowing() {
    restartWithClosedSessions(64);
    TestSession session = new TestSession(leader);
    TestTransaction committed = session.beginTransaction().putRow("a", "");
    long revision = committed.expectCommit();
    List<TestTransaction> delayed =
        Stream.generate(() -> session.beginTransaction().putRow("b", "")).limit(100).toList();
    long tableBytes = leader.copyState().copySessions().getEncodedBytes();

    delayed.forEach(
        attempt -> assertThat(leader.resolveOutcome(attempt.getId())).isEqualTo(NOT_COMMITTED));
    leader.compactHistory();
    leader.restartFromCheckpoint();

    assertThat(leader.copyState().copySessions().getEncodedBytes()).isEqualTo(tableBytes);
    session.beginTransaction().putRow("c", "").expectCommit();
    delayed.forEach(attempt -> attempt.expectFailure(ErrorCode.TRANSACTION_FENCED));
    assertThat(leader.resolveOutcome(committed.getId())).isEqualTo(new Resolved(true, revision));
  }

  @Test
  void fencedRangeDoesNotHideAnAcknowledgedCommit() {
    restartWithClosedSessions(64);
    TestSession session = new TestSession(leader);
    TestTransaction committed = session.beginTransaction().putRow("a", "");
    long revision = committed.expectCommit();
    assertThat(leader.resolveOutcome(session.beginTransaction().getId())).isEqualTo(NOT_COMMITTED);

    for (int count = 0; count < PendingSessions.WATERMARK_STEP; count++) {
      session.beginTransaction().acknowledgeEarlier().putRow("b", "").expectCommit();
    }

    assertThat(leader.resolveOutcome(committed.getId())).isEqualTo(new Resolved(true, revision));
  }

  private void restartWithClosedSessions(int tableMib) {
    ByteWriter attachment = new ByteWriter().writeVarLong(0);
    attachment.writeByte(2).writeVarLong(0).writeVarInt(tableMib);
    for (long sessionId = 1; sessionId <= tableMib; sessionId++) {
      attachment.writeLong(sessionId).writeLong(0).writeRaw(new byte[] {1, 1, 0, 0, 0});
      attachment.writeVarInt(OUTCOMES_PER_MIB);
      for (long index = 1; index <= OUTCOMES_PER_MIB; index++) {
        attachment.writeVarLong(index * SEQUENCE_STEP);
        attachment.writeVarLong(BASE_REVISION + index * REVISION_STEP).writeVarLong(0);
      }
      attachment.writeVarInt(0);
    }
    leader.restartFromAttachment(attachment.toByteArray());
  }
}
