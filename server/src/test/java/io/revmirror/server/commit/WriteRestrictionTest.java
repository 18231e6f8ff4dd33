package io.revmirror.server.commit;

import static io.revmirror.protocol.ErrorCode.QUOTA_EXCEEDED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.INTEGER;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.commit.Committed;
import io.revmirror.protocol.commit.Write;
import io.revmirror.server.validation.BackfillStep;
import io.revmirror.server.validation.WriteRestriction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriteRestrictionTest {
  private static final IndexSpec BY_TAG = IndexSpec.of("by_tag", "d/", IndexField.ofJson("/tags"));
  private static final WriteRestriction NO_GROWTH =
      new WriteRestriction("full", 0, Integer.MAX_VALUE, 0);

  @AutoClose private final TestLeader leader = new TestLeader(TestLeader.CONFIG);
  private final TestSession session = new TestSession(leader);

  @Test
  void refusesOnlyCommitsThatGrowRowsOrIndexes() {
    session.createIndex(BY_TAG);
    session
        .beginTransaction()
        .putRow("a", "12")
        .putRow("d/1", "{'other':'abcdefghij'}")
        .expectCommit();
    leader.getPipeline().setWriteRestriction(NO_GROWTH);

    assertThat(session.beginTransaction().putRow("b", "").expectFailure(QUOTA_EXCEEDED))
        .isEqualTo("full");
    session.beginTransaction().putRow("a", "123").expectFailure(QUOTA_EXCEEDED);
    session.beginTransaction().putRow("a", "123").makeExpensive().expectFailure(QUOTA_EXCEEDED);
    session.beginTransaction().putRow("d/1", "{'tags':['a','b']}").expectFailure(QUOTA_EXCEEDED);
    session
        .beginTransaction()
        .deleteRow("a")
        .putRow("b", "")
        .putRow("c", "")
        .expectFailure(QUOTA_EXCEEDED);
    session
        .beginTransaction()
        .addWrite(new Write.CreateIndex(IndexSpec.of("new", "d/", IndexField.ofJson("/x"))))
        .expectFailure(QUOTA_EXCEEDED);
    assertThat(leader.getValue("a")).isEqualTo("12");

    session.createIndex(BY_TAG);
    session.beginTransaction().putRow("a", "34").expectCommit();
    session.beginTransaction().putRow("a", "5").makeExpensive().expectCommit();
    session.beginTransaction().deleteRow("a").putRow("b", "5").expectCommit();
    session.beginTransaction().deleteRow("d/1").expectCommit();
    session.beginTransaction().addWrite(new Write.DropIndex("by_tag")).expectCommit();
  }

  @Test
  void headroomAdmitsOnlySmallUpdatesOfExistingRows() {
    session.createIndex(BY_TAG);
    session.beginTransaction().putRow("a", "true").putRow("d/1", "{}").expectCommit();
    leader
        .getPipeline()
        .setWriteRestriction(new WriteRestriction("full", 0, Integer.MAX_VALUE, 1 << 20));
    session
        .beginTransaction()
        .putRow("a", "false")
        .putRow("d/1", "{'tags':['revoked']}")
        .expectCommit();
    session.beginTransaction().putRow("a", "x".repeat(5 + 257)).expectFailure(QUOTA_EXCEEDED);
    session.beginTransaction().putRow("a", "false!").putRow("b", "").expectFailure(QUOTA_EXCEEDED);
  }

  @Test
  void headroomAdmitsOneSmallRowTogetherWithADelete() {
    leader
        .getPipeline()
        .setWriteRestriction(new WriteRestriction("full", 0, Integer.MAX_VALUE, 1 << 20));
    session.beginTransaction().putRow("revoked/ann", "{}").expectFailure(QUOTA_EXCEEDED);
    session.beginTransaction().deleteRow("grants/ann/").putRow("revoked/ann", "{}").expectCommit();

    session
        .beginTransaction()
        .deleteRow("x")
        .putRow("a", "")
        .putRow("b", "")
        .expectFailure(QUOTA_EXCEEDED);
    session
        .beginTransaction()
        .deleteRow("x")
        .putRow("a", "x".repeat(512))
        .expectFailure(QUOTA_EXCEEDED);
    leader.getPipeline().setWriteRestriction(NO_GROWTH);
    session.beginTransaction().deleteRow("x").putRow("a", "").expectFailure(QUOTA_EXCEEDED);
  }

  @Test
  void deletesSucceedWithoutHeadroomEvenIfTheyFindNoRow() {
    session.beginTransaction().putRow("a", "1").expectCommit();
    leader
        .getPipeline()
        .setWriteRestriction(new WriteRestriction("full", -1, Integer.MAX_VALUE, 0));
    session.beginTransaction().deleteRow("absent").expectCommit();
    session.beginTransaction().deleteRow("absent").putRow("a", "2").expectFailure(QUOTA_EXCEEDED);

    TestTransaction job = session.beginTransaction();
    for (int index = 0; index < 2000; index++) {
      job.deleteRow("absent/" + index);
    }
    job.expectFailure(QUOTA_EXCEEDED);
    session.beginTransaction().deleteRow("a").expectCommit();
  }

  @Test
  void newRowsOfOnePrefixLeaveHeadroomForOthers() {
    setHeadroom(400);
    beginInsert("device/1").expectCommit();
    setHeadroom(250);
    beginInsert("device/2").expectCommit();
    setHeadroom(100);
    beginInsert("device/3").expectFailure(QUOTA_EXCEEDED);
    beginInsert("revoked/ann").expectCommit();
    session.beginTransaction().putRow("device/1", "x".repeat(101)).expectCommit();

    leader.getPipeline().setWriteRestriction(WriteRestriction.NONE);
    setHeadroom(100);
    beginInsert("device/3").expectCommit();
  }

  @Test
  void refusalIsFinalForItsTransactionId() {
    leader.getPipeline().setWriteRestriction(NO_GROWTH);
    TestTransaction refused = session.beginTransaction().putRow("a", "1");
    refused.expectFailure(QUOTA_EXCEEDED);
    leader.getPipeline().setWriteRestriction(WriteRestriction.NONE);
    refused.expectFailure(ErrorCode.TRANSACTION_FENCED);
    session.beginTransaction().putRow("a", "1").expectCommit();
  }

  @Test
  void fragmentationRefusesOnlyRowsThatGrowBeyondTheFreeBlocks() {
    session.beginTransaction().putRow("a", "123456").expectCommit();
    leader
        .getPipeline()
        .setWriteRestriction(new WriteRestriction("fragmented", Long.MAX_VALUE, 4, Long.MAX_VALUE));
    session.beginTransaction().putRow("b", "123").putRow("a", "654321").expectCommit();
    session.beginTransaction().putRow("c", "1234").expectFailure(QUOTA_EXCEEDED);
  }

  @Test
  void indexBuildWaitsForRoom() {
    TestTransaction load = session.beginTransaction();
    for (int index = 0; index < 2 * BackfillStep.MAX_ROW_COUNT; index++) {
      load.putRow("d/" + index, "{'tags':'a'}");
    }
    load.expectCommit();
    leader.setEvaluationTime(Duration.ofMillis(1));
    var _ = session.beginTransaction().addWrite(new Write.CreateIndex(BY_TAG)).submit();
    leader.getPipeline().setWriteRestriction(NO_GROWTH);
    session.beginTransaction().deleteRow("absent").expectCommit();
    assertThat(leader.getView().getCatalog().findByName("by_tag").isReady()).isFalse();

    leader.getPipeline().setWriteRestriction(WriteRestriction.NONE);
    session.beginTransaction().deleteRow("absent").expectCommit();
    assertThat(leader.getView().getCatalog().findByName("by_tag").isReady()).isTrue();
  }

  @Test
  void overdueCheckpointDelaysLargeDeletesButNotSmallOnes() {
    session.createIndex(BY_TAG);
    TestTransaction load = session.beginTransaction();
    for (int index = 0; index < 200; index++) {
      load.putRow("d/" + index, "{'tags':'" + "x".repeat(400) + "'}");
    }
    load.expectCommit();

    setCheckpointOverdue(true);
    beginDeletion("d/", 200).expectFailure(ErrorCode.OVERLOADED);
    beginDeletion("d/", 1).expectCommit();
    session.beginTransaction().putRow("new", "x".repeat(100_000)).expectFailure(QUOTA_EXCEEDED);

    setCheckpointOverdue(false);
    beginDeletion("d/", 200).expectCommit();
  }

  @Test
  void deletesStayWithinAnOutdatedReportOfFreeSpaceUntilSpaceReturns() {
    String prefix = "job/" + "x".repeat(946);
    for (int jobCount = 0; jobCount < 2; jobCount++) {
      setFreeDiskBytes(6 << 20);
      // Each row logs about 1,000 bytes, and each smaller size of commit gets further.
      long initialBytes = leader.getProposedBytes();
      List<Integer> commitCounts = new ArrayList<>();
      for (int rowCount : new int[] {100, 50, 1}) {
        int commitCount = deleteUntilRefused(prefix, rowCount, 6 << 20);
        commitCounts.add(commitCount);
      }
      assertThat(commitCounts).startsWith(49, 7).last(INTEGER).isBetween(300, 302);
      assertThat(leader.getProposedBytes() - initialBytes).isLessThan((6L << 20) - (256 << 10));
      beginInsert("revoked/" + jobCount).expectCommit();
      beginDeletion("grants/ann/", 20).expectCommit();
      setDiskHeadroom(1, false);
    }
  }

  @Test
  void reportedCommitsAreNotCountedTwice() {
    String prefix = "job/" + "x".repeat(946);
    for (long freeBytes = 12 << 20; freeBytes > 4 << 20; freeBytes -= 96_000) {
      setFreeDiskBytes(freeBytes);
      beginDeletion(prefix, 100).expectCommit();
    }
  }

  @Test
  void commitsThatShareALogEntryAreChargedItsSize() {
    setFreeDiskBytes(1 << 20);

    for (int roundCount = 0; roundCount < 50; roundCount++) {
      var replies = Stream.generate(() -> beginDeletion("job/", 1).submit()).limit(100).toList();
      leader.commitAll();

      assertThat(replies).allMatch(reply -> reply.resultNow() instanceof Committed);
    }
  }

  @Test
  void growingRowsTakeOnlyTheShareOfTheirPrefix() {
    session.beginTransaction().putRow("devices/1", "").putRow("devices/2", "").expectCommit();
    leader.getPipeline().setWriteRestriction(new WriteRestriction("full", 0, 1 << 20, 200));
    String note = "x".repeat(200);
    session.beginTransaction().putRow("devices/1", note).expectCommit();

    session.beginTransaction().putRow("devices/2", note).expectFailure(QUOTA_EXCEEDED);

    beginInsert("revoked/ann").expectCommit();
    session.beginTransaction().putRow("devices/1", "").expectCommit();
    session.beginTransaction().putRow("devices/2", note).expectCommit();
  }

  @Test
  void absentDeletesOfOnePrefixLeaveRoomForAPrefixDeletion() {
    setDiskHeadroom(0, false);
    IntStream.range(0, 1024).forEach(_ -> beginDeletion("sessions/", 1).call());
    beginDeletion("sessions/", 1).expectFailure(QUOTA_EXCEEDED);

    session
        .beginTransaction()
        .addWrite(new Write.DeleteAbsentKeys(KeyRange.ofPrefix(Keys.fromString("grants/ann/"))))
        .expectCommit();
  }

  @Test
  void refusedBulkDeleteLeavesRoomForASmallOneUnderItsPrefix() {
    String prefix = "job/" + "x".repeat(96);
    var _ = deleteUntilRefused(prefix, 300, 4 << 20);

    beginDeletion(prefix, 100).expectCommit();
  }

  @Test
  void smallDeletesStayWithinTheFreeSpace() {
    setFreeDiskBytes(300_000);

    beginDeletion("x".repeat(950), 50).expectFailure(ErrorCode.OVERLOADED);
    beginDeletion("x".repeat(950), 1).expectCommit();
  }

  @Test
  void fullDiskRefusesWritesWithoutALogEntry() {
    session.beginTransaction().putRow("a", "1").expectCommit();
    ChangeBatch lastBatch = leader.getLastBatch();
    setFreeDiskBytes(10_000);

    session.beginTransaction().putRow("b", "1").expectFailure(ErrorCode.OVERLOADED);
    session.beginTransaction().deleteRow("a").expectFailure(ErrorCode.OVERLOADED);
    CompletableFuture<?> procedure = leader.getPipeline().submitProcedure(0, 0, _ -> true);
    leader.commitAll();

    assertThat(procedure.exceptionNow()).hasMessageContaining("free space");
    assertThat(leader.getLastBatch()).isSameAs(lastBatch);
    setFreeDiskBytes(1 << 20);
    session.beginTransaction().deleteRow("a").expectCommit();
  }

  @Test
  void smallDeletesAreBoundedForEachOverdueCheckpoint() {
    String prefix = "x".repeat(950);
    for (int checkpointCount = 0; checkpointCount < 2; checkpointCount++) {
      setCheckpointOverdue(true);
      for (int commitCount = 0; commitCount < 20; commitCount++) {
        beginDeletion(prefix, 50).expectCommit();
      }
      beginDeletion(prefix, 50).expectFailure(ErrorCode.OVERLOADED);
      setCheckpointOverdue(false);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revocationAndItsRetrySucceedWithoutDiskHeadroom(boolean isOverdue) {
    setDiskHeadroom(0, isOverdue);
    beginInsert("revoked/ann").expectCommit();
    beginInsert("revoked/ann").expectCommit();

    beginInsert("revoked/bob").putRow("second", "").expectFailure(QUOTA_EXCEEDED);
    session.beginTransaction().putRow("revoked/ann", "y".repeat(100)).expectFailure(QUOTA_EXCEEDED);
  }

  @Test
  void smallDeletesOfOnePrefixLeaveRoomForBothStepsOfARevocation() {
    session.beginTransaction().putRow("grants/ann/0", "").expectCommit();
    setDiskHeadroom(0, true);
    String prefix = "job/" + "x".repeat(1995);
    for (int commitCount = 0; commitCount < 512; commitCount++) {
      beginDeletion(prefix, 1).expectCommit();
    }
    beginDeletion(prefix, 1).expectFailure(ErrorCode.OVERLOADED);

    beginInsert("revoked/ann").expectCommit();
    beginDeletion("grants/ann/", 1).expectCommit();
  }

  @Test
  void reserveIsBoundedByPrefixAndRenewedWhenHeadroomReturns() {
    String longKey = "x".repeat(3800);
    int rowCount = 0;
    for (int cycle = 0; cycle < 2; cycle++) {
      for (int commitCount = 0; commitCount < 261; commitCount++) {
        setDiskHeadroom(0, commitCount % 2 == 0);
        beginInsert("device/" + rowCount++, longKey).expectCommit();
      }
      beginInsert("device/last", longKey).expectFailure(QUOTA_EXCEEDED);
      beginInsert("revoked/" + cycle).expectCommit();
      setDiskHeadroom(1, false);
    }
  }

  private void setDiskHeadroom(long headroomBytes, boolean isOverdue) {
    leader
        .getPipeline()
        .setWriteRestriction(
            new WriteRestriction(
                "full", -1, Integer.MAX_VALUE, headroomBytes, isOverdue, true, Long.MAX_VALUE));
  }

  private void setFreeDiskBytes(long freeBytes) {
    leader
        .getPipeline()
        .setWriteRestriction(
            new WriteRestriction("full", -1, Integer.MAX_VALUE, 1 << 20, false, true, freeBytes));
  }

  /** Returns how many commits succeed while every report shows {@code freeBytes}. */
  private int deleteUntilRefused(String prefix, int rowCount, long freeBytes) {
    for (int commitCount = 0; commitCount < 10_000; commitCount++) {
      setFreeDiskBytes(freeBytes);
      Message reply = beginDeletion(prefix, rowCount).call();
      if (!(reply instanceof Committed)) {
        TestTransaction.assertFailure(reply, ErrorCode.OVERLOADED);
        return commitCount;
      }
    }
    throw new AssertionError("no delete of " + rowCount + " rows was refused");
  }

  private void setCheckpointOverdue(boolean isOverdue) {
    setDiskHeadroom(1 << 20, isOverdue);
  }

  private TestTransaction beginDeletion(String prefix, int rowCount) {
    TestTransaction transaction = session.beginTransaction();
    for (int index = 0; index < rowCount; index++) {
      transaction.deleteRow(prefix + index);
    }
    return transaction;
  }

  private void setHeadroom(long headroomBytes) {
    leader
        .getPipeline()
        .setWriteRestriction(new WriteRestriction("full", 0, Integer.MAX_VALUE, headroomBytes));
  }

  private TestTransaction beginInsert(String key) {
    return beginInsert(key, "absent");
  }

  private TestTransaction beginInsert(String key, String deletedKey) {
    return session.beginTransaction().putRow(key, "x".repeat(100)).deleteRow(deletedKey);
  }
}
