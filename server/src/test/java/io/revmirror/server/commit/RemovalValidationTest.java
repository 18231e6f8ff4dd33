package io.revmirror.server.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.protocol.commit.Committed;
import io.revmirror.protocol.commit.Conflict;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that validate only the removals in their ranges, as those of a revert do. */
class RemovalValidationTest {
  @AutoClose
  private final TestLeader leader =
      new TestLeader(TestLeader.CONFIG.withConflictWindowBytes(16 << 20));

  private final TestSession session = new TestSession(leader);
  private final IndexDefinition byUser =
      session.createIndex(IndexSpec.of("by_user", "g/", IndexField.ofJson("/u")));
  private long readRevision;

  @BeforeEach
  void startRecordingRemovals() {
    readRevision =
        session
            .beginTransaction()
            .putRow("g/1", "{'u':'ann'}")
            .putRow("g/2", "{'u':'bob'}")
            .putRow("r/1", "x")
            .expectCommit();
    readRevision = beginRestore(false).expectCommit();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void otherChangesDoNotConflict(boolean isExpensive) {
    session
        .beginTransaction()
        .putRow("g/3", "{'u':'ann'}")
        .putRow("r/1", "y")
        .putRow("r/2", "x")
        .deleteRow("g/2")
        .expectCommit();

    beginRestore(isExpensive).expectCommit();
  }

  @ParameterizedTest
  @ValueSource(strings = {"g/1", "r/1", "restored"})
  void pendingDeleteConflicts(String key) {
    var _ = session.beginTransaction().deleteRow(key).submit();

    beginRestore(false).expectConflict();
  }

  @Test
  void removalDuringTheEvaluationConflicts() {
    TestTransaction removal =
        new TestSession(leader).beginTransaction().putRow("g/1", "{'u':'bob'}");
    TestTransaction restore = beginRestore(true);
    // So many keys need a scan, which is created without the ranges.
    IntStream.range(0, 3000).forEach(index -> restore.readKey("key/" + index));
    leader.setEvaluationTime(Duration.ofMillis(100));
    var reply = restore.submit();

    var removalReply = removal.submit();
    leader.commitAll();
    assertThat(removalReply.resultNow()).isInstanceOf(Committed.class);
    assertThat(reply).isNotDone();
    leader.advanceTime(Duration.ofSeconds(1));
    leader.commitAll();

    assertThat(reply.resultNow()).isInstanceOf(Conflict.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removalThatTheLeaderNoLongerHasConflicts(boolean isLeaderNew) {
    session.beginTransaction().deleteRow("g/1").expectCommit();
    if (isLeaderNew) {
      leader.changeLeader(0);
    } else {
      for (int index = 0; index < 150; index++) {
        session.beginTransaction().putRow("x".repeat(4000), "x").expectCommit();
        session.beginTransaction().deleteRow("x".repeat(4000)).expectCommit();
      }
    }

    beginRestore(false).expectConflict();
  }

  private TestTransaction beginRestore(boolean isExpensive) {
    TestTransaction restore =
        session
            .beginTransactionAt(readRevision)
            .validateOnlyRemovals()
            .readEntry(byUser, "ann")
            .readRange(Keys.ROW_SPACE, KeyRange.ofPrefix(Keys.fromString("r/")))
            .readKey("restored")
            .putRow("restored", "x");
    return isExpensive ? restore.makeExpensive() : restore;
  }
}
