package io.revmirror.server.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.protocol.commit.Committed;
import io.revmirror.protocol.commit.Conflict;
import io.revmirror.protocol.commit.Write;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Reads of an index range in both of its spaces. */
class IndexedRowsReadTest {
  @AutoClose private final TestLeader leader = new TestLeader(CommitConfig.DEFAULT);
  private final TestSession session = new TestSession(leader);
  private final IndexDefinition byOwner =
      session.createIndex(
          IndexSpec.of("by_owner", "d/", IndexField.ofJson("/owner"), IndexField.ofJson("/site")));

  /** Why the leader's window lacks the updates after a read revision. */
  enum Gap {
    LEADER_CHANGE,
    OVERSIZED_COMMIT,
    EVICTION
  }

  @BeforeEach
  void putRows() {
    session
        .beginTransaction()
        .putRow("d/a", "{'owner':'acme'}")
        .putRow("d/g", "{'owner':'globex','site':'x'}")
        .expectCommit();
  }

  @Test
  void pendingUpdateOfAnEntryWithANullFieldConflictsOnlyWithReadersOfItsRows() {
    int evaluationCount = leader.getEvaluationCount();
    var rowsReader = beginWrite().readRows(byOwner, "acme");
    var keysReader = beginWrite().readEntry(byOwner, "acme");
    var otherReader = beginWrite().readRows(byOwner, "globex");
    var update = updateRow().submit();
    assertThat(update).isNotDone();

    rowsReader.expectConflict();
    keysReader.expectCommit();
    otherReader.expectCommit();
    assertThat(leader.getEvaluationCount()).as("scans").isEqualTo(evaluationCount);
  }

  @ParameterizedTest
  @EnumSource
  void conflictsAreExactBeyondTheWindowOfUpdates(Gap gap) {
    var changedReader = beginWrite().readRows(byOwner, "acme");
    var unchangedReader = beginWrite().readRows(byOwner, "globex");
    updateRow().expectCommit();
    switch (gap) {
      case LEADER_CHANGE -> leader.changeLeader(0);
      case OVERSIZED_COMMIT -> rewriteRowWithLongKey(300, 2);
      case EVICTION -> rewriteRowWithLongKey(200, 25);
    }
    int evaluationCount = leader.getEvaluationCount();

    changedReader.expectConflict();
    unchangedReader.expectCommit();
    assertThat(leader.getEvaluationCount()).as("scans").isEqualTo(evaluationCount + 2);
  }

  @Test
  void retryLockAfterAConflictOnTheEntryAlsoDefersUpdatesOfItsRows() {
    var reader = beginWrite().readRows(byOwner, "acme");
    session.beginTransaction().putRow("d/b", "{'owner':'acme'}").expectCommit();
    Conflict conflict = (Conflict) reader.submit().resultNow();
    var retry = beginWrite().readRows(byOwner, "acme").useGrant(conflict);
    var update = updateRow().submit();
    leader.commitAll();

    long revision = retry.expectCommit();
    assertThat(update).isCompletedWithValue(new Committed(revision + 1));
  }

  @Test
  void rangeThatIsComparedWithManyChangesIsExpensive() {
    var reader = beginWrite().readRange(Keys.ROW_SPACE, KeyRange.ofPrefix(Keys.fromString("x/a")));
    var load = session.beginTransaction();
    IntStream.range(0, 25_000).forEach(index -> load.putRow("x/" + index, ""));
    load.expectCommit();
    int evaluationCount = leader.getEvaluationCount();

    reader.expectCommit();
    assertThat(leader.getEvaluationCount()).isEqualTo(evaluationCount + 1);
  }

  @Test
  void droppedIndexConflicts() {
    var reader = beginWrite().readRows(byOwner, "acme");
    session.beginTransaction().addWrite(new Write.DropIndex("by_owner")).expectCommit();
    reader.expectConflict();
  }

  private TestTransaction beginWrite() {
    return session.beginTransaction().putRow("result", "");
  }

  private TestTransaction updateRow() {
    return session.beginTransaction().putRow("d/a", "{'owner':'acme','year':1}");
  }

  private void rewriteRowWithLongKey(int entryCount, int commitCount) {
    String owners =
        IntStream.range(0, entryCount).mapToObj(index -> "'o" + index + "'").toList().toString();
    for (int index = 0; index < commitCount; index++) {
      session
          .beginTransaction()
          .putRow("d/" + "k".repeat(4000), "{'owner':" + owners + "}")
          .expectCommit();
    }
  }
}
