package io.revmirror.server.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.commit.Committed;
import io.revmirror.protocol.commit.Conflict;
import io.revmirror.protocol.commit.Write;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConflictDetectionTest {
  @AutoClose private final TestLeader leader = new TestLeader(TestLeader.CONFIG);
  private final TestSession session = new TestSession(leader);
  private final IndexDefinition byOwner =
      session.createIndex(IndexSpec.of("by_owner", "d/", IndexField.ofJson("/owner")));

  @Test
  void readOfTheCatalogConflictsWithTheEndOfABuildButNotWithItsProgress() {
    TestTransaction load = session.beginTransaction();
    for (int index = 0; index < 5000; index++) {
      load.putRow("listed/" + index, "{'owner':'a'}");
    }
    load.expectCommit();
    IndexSpec spec = IndexSpec.of("listed", "listed/", IndexField.ofJson("/owner"));
    var _ = session.beginTransaction().addWrite(new Write.CreateIndex(spec)).submit();
    while (leader.getView().getCatalog().findByName("listed") == null) {
      leader.commitNext();
    }
    long readRevision = leader.getView().getRevision();
    while (leader.getView().getRevision() == readRevision) {
      leader.commitNext();
    }

    var duringBuild =
        session.beginTransactionAt(readRevision).readCatalog().putRow("a", "").submit();
    session.beginTransaction().putRow("b", "").expectCommit();

    assertThat(duringBuild.resultNow()).isInstanceOf(Committed.class);
    assertThat(leader.getView().getCatalog().findByName("listed").isReady()).isTrue();
    session.beginTransactionAt(readRevision).readCatalog().putRow("a", "").expectConflict();
    leader.restartFromCheckpoint();
    session.beginTransactionAt(readRevision).readCatalog().putRow("a", "").expectConflict();
    session.beginTransaction().readCatalog().putRow("a", "").expectCommit();
  }

  @Test
  void rejectsWriteSkewOnceTheOtherCommitIsDurable() {
    var first = session.beginTransaction().readKey("a").readKey("b").putRow("a", "off").submit();
    var second = session.beginTransaction().readKey("a").readKey("b").putRow("b", "off").submit();
    assertThat(second).isNotDone();
    int entryCount = leader.getMarks().size();
    leader.commitAll();

    Conflict conflict = (Conflict) second.resultNow();
    assertThat(conflict.key()).isEqualTo(Keys.fromString("a"));
    assertThat(first.resultNow()).isEqualTo(new Committed(conflict.revision()));
    assertThat(leader.getMarks()).as("log entries").hasSize(entryCount + 1);
  }

  @Test
  void rejectsPhantomsInKeyRangesAndEmptyIndexEntries() {
    KeyRange devices = KeyRange.ofPrefix(Keys.fromString("d/"));
    var rangeReader = session.beginTransaction().readRange(Keys.ROW_SPACE, devices).putRow("x", "");
    var entryReader = session.beginTransaction().readEntry(byOwner, "acme").putRow("x", "");
    var prefixReader = session.beginTransaction().readEntry(byOwner, "ac").putRow("x", "");
    session.beginTransaction().putRow("d/1", "{'owner':'acme'}").expectCommit();

    rangeReader.expectConflict();
    entryReader.expectConflict();
    prefixReader.expectCommit();
  }

  @Test
  void countsChangesThatWereUndone() {
    session.beginTransaction().putRow("d/1", "{'owner':'acme'}").expectCommit();
    var rowReader = session.beginTransaction().readKey("d/1").putRow("x", "");
    var absenceReader = session.beginTransaction().readKey("temporary").putRow("x", "");
    var entryReader = session.beginTransaction().readEntry(byOwner, "acme").putRow("x", "");
    session.beginTransaction().deleteRow("d/1").putRow("temporary", "").expectCommit();
    session
        .beginTransaction()
        .putRow("d/1", "{'owner':'acme'}")
        .deleteRow("temporary")
        .expectCommit();

    rowReader.expectConflict();
    absenceReader.expectConflict();
    entryReader.expectConflict();
  }

  @Test
  void deletesThatFindNoRowConflictAlsoAfterARestart() {
    var delayedPut = session.beginTransaction().readKey("a").putRow("a", "");
    var rangeValidator = session.beginTransaction().readKey("").putRow("b/1", "");
    var otherReader = session.beginTransaction().readKey("c").putRow("c", "");
    session.beginTransaction().deleteRow("a").expectCommit();
    session
        .beginTransaction()
        .addWrite(new Write.DeleteAbsentKeys(KeyRange.ofPrefix(Keys.fromString("b/"))))
        .expectCommit();
    leader.restartFromCheckpoint();

    delayedPut.expectConflict();
    rangeValidator.expectConflict();
    otherReader.expectCommit();
  }

  @ParameterizedTest
  @CsvSource({"pending, 0", "applied, 0", "restarted, 0", "pending, 3000", "applied, 3000"})
  void rangeDeletionConflictsOnlyWithTheReadsInItsRange(String state, int otherKeyCount) {
    List<String> keys = List.of("b/", "b/1", "b", "b0");
    List<TestTransaction> delayedPuts = new ArrayList<>();
    for (String key : keys) {
      TestTransaction put = session.beginTransaction().readKey(key).putRow(key, "");
      for (int index = 0; index < otherKeyCount; index++) {
        put.readKey((index % 2 == 0 ? "a/" : "c/") + index);
      }
      delayedPuts.add(put);
    }
    // No key is as long as the end of the second range.
    var _ =
        session
            .beginTransaction()
            .addWrite(new Write.DeleteAbsentKeys(KeyRange.ofPrefix(Keys.fromString("b/"))))
            .addWrite(
                new Write.DeleteAbsentKeys(
                    new KeyRange(Keys.fromString("y"), Keys.fromString("z".repeat(70_000)))))
            .submit();
    if (!state.equals("pending")) {
      leader.commitAll();
    }
    if (state.equals("restarted")) {
      leader.restartFromCheckpoint();
    }

    var replies = delayedPuts.stream().map(TestTransaction::submit).toList();
    leader.commitAll();

    assertThat(replies)
        .map(reply -> reply.resultNow() instanceof Committed)
        .containsExactly(false, false, true, true);
    assertThat(((Conflict) replies.get(1).resultNow()).key()).isEqualTo(Keys.fromString("b/1"));
    session.beginTransaction().readKey("b/2").putRow("b/2", "").expectCommit();
  }

  @Test
  void updateThatKeepsTheIndexKeyDoesNotChangeTheEntry() {
    session.beginTransaction().putRow("d/1", "{'owner':'acme'}").expectCommit();
    var entryReader = session.beginTransaction().readEntry(byOwner, "acme").putRow("x", "");
    session.beginTransaction().putRow("d/1", "{'owner':'acme','speed':3}").expectCommit();
    entryReader.expectCommit();
  }

  @Test
  void droppedIndexConflictsWithItsReadersEvenIfRecreated() {
    var entryReader = session.beginTransaction().readEntry(byOwner, "acme").putRow("x", "");
    session.beginTransaction().addWrite(new Write.DropIndex("by_owner")).expectCommit();
    session.createIndex(byOwner.spec());
    entryReader.expectConflict();
  }

  @Test
  void evictedChangeIsReportedAsTooOldAndNeverMissed() {
    List<TestTransaction> readers = new ArrayList<>();
    for (int index = 0; index < 1500; index++) {
      String key = "k".repeat(1000 + index) + index;
      readers.add(session.beginTransaction().readKey(key).putRow("x", ""));
      session.beginTransaction().putRow(key, "").expectCommit();
    }
    List<Message> replies = readers.stream().map(TestTransaction::call).toList();

    int tooOldCount = (int) replies.stream().takeWhile(Failure.class::isInstance).count();
    assertThat(tooOldCount).isBetween(1000, 1100);
    replies
        .subList(0, tooOldCount)
        .forEach(reply -> TestTransaction.assertFailure(reply, ErrorCode.REVISION_TOO_OLD));
    assertThat(replies.subList(tooOldCount, replies.size())).hasOnlyElementsOfType(Conflict.class);
  }

  @Test
  void windowAfterRestartReachesAsFarAsTheRetainedHistory() {
    var beforeCompaction = session.beginTransaction().readKey("a").putRow("x", "");
    session.beginTransaction().putRow("a", "").expectCommit();
    leader.compactHistory();
    var changedReader = session.beginTransaction().readKey("b").putRow("x", "");
    var unchangedReader = session.beginTransaction().readKey("a").putRow("x", "");
    session.beginTransaction().putRow("b", "").expectCommit();
    leader.restartFromCheckpoint();

    beforeCompaction.expectFailure(ErrorCode.REVISION_TOO_OLD);
    changedReader.expectConflict();
    unchangedReader.expectCommit();
  }
}
