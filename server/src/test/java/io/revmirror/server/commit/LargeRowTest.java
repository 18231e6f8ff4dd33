package io.revmirror.server.commit;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.ExpectedFailure;
import io.revmirror.engine.batch.ChangeBatchBuilder;
import io.revmirror.engine.batch.CommitAuthor;
import io.revmirror.engine.batch.LeaseChange;
import io.revmirror.engine.extract.IndexKeyExtractor;
import io.revmirror.engine.extract.RowParser;
import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.IndexState;
import io.revmirror.engine.model.IndexUpgrade;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.Lease;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.commit.Committed;
import io.revmirror.protocol.commit.Write;
import io.revmirror.protocol.wire.FrameCodec;
import io.revmirror.server.index.IndexVerifier;
import io.revmirror.server.state.BatchMark;
import io.revmirror.server.state.BatchMetadata;
import io.revmirror.server.validation.CommitDraft;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Rows with more index entries than {@code maxCommitBytes} admits. */
class LargeRowTest {
  /** Each entry repeats the key, so 256 tags take about 1 MiB in an index. */
  private static final String LARGE_KEY = "a/" + "k".repeat(4070);

  private static final int TAGS_PER_MEBIBYTE = 256;
  private static final long LEASE_ID = 7;
  private static final LeaseManager.LeaseCaller CALLER =
      new LeaseManager.LeaseCaller(-1, Lease.UNRESTRICTED_SCOPE_ID, CommitAuthor.STORE, () -> {});

  enum Deleter {
    DELETE,
    PREFIX_DELETE,
    PROCEDURE,
    EXPIRY,
    LEASE
  }

  private TestLeader leader;
  private TestSession session;

  @AfterEach
  void closeLeader() {
    assertThat(IndexVerifier.findMismatches(leader.getView())).isEmpty();
    leader.close();
  }

  @ParameterizedTest
  @EnumSource
  void rowOfAnEarlierReleaseIsDeletedUnderTheLowestCommitLimit(Deleter deleter) {
    startLeader(1 << 10, 3, false);
    inheritLargeRow(4);
    List<IndexDefinition> indexes = leader.getView().getCatalog().definitions();

    deleteLargeRow(deleter);

    assertThat(leader.getValue(LARGE_KEY)).isNull();
    assertThat(leader.getView().getCatalog().definitions()).isEqualTo(indexes);
  }

  @ParameterizedTest
  @EnumSource
  void rowBeyondOneFrameIsDeletedWhileIndexesAreRebuilt(Deleter deleter) {
    startLeader(1 << 20, 5, false);
    session.beginTransaction().putRow("a/small", "{'tags':['1']}").expectCommit();
    inheritLargeRow(7);
    int nextIndexId = leader.getView().getCatalog().nextIndexId();

    deleteLargeRow(deleter);

    assertThat(leader.getValue(LARGE_KEY)).isNull();
    assertThat(leader.getLargestProposalBytes()).isLessThan(FrameCodec.MAX_BODY_BYTES);
    assertThat(leader.getView().getCatalog().definitions())
        .hasSize(6)
        .allMatch(IndexDefinition::isReady)
        .filteredOn(index -> index.id() >= nextIndexId)
        .hasSize(2);
  }

  @Test
  void rebuildAcceptsEveryRowThatTheIndexHeld() {
    startLeader(1 << 20, 4, false);
    inheritLargeRow(LARGE_KEY + "2", 3);
    inheritLargeRow(7);

    session.beginTransaction().deleteRow(LARGE_KEY).expectCommit();
    leader.restartFromCheckpoint();
    leader.advanceTime(Duration.ofSeconds(5));
    leader.commitAll();

    assertThat(leader.getView().getRowCount()).isOne();
    assertThat(leader.getView().getCatalog().definitions())
        .allMatch(index -> index.isReady() && index.upgrade().equals(IndexUpgrade.NONE));
  }

  @Test
  void rowThatCannotBeDeletedDelaysNoOtherExpiry() {
    startLeader(1 << 20, 4, true);
    inheritLargeRow(7);
    leader.setEvaluationTime(Duration.ofSeconds(1));
    passTime(Duration.ofSeconds(4));

    for (int row = 0; row < 40; row++) {
      var _ =
          session.beginTransaction().putRow("a/small", "{'at':'1970-01-01T00:00:01Z'}").submit();
      leader.commitAll();
      assertThat(leader.getValue("a/small")).isNotNull();
      passTime(Duration.ofMillis(200));
      assertThat(leader.getValue("a/small")).isNull();
    }

    assertThat(leader.getValue(LARGE_KEY)).isNotNull();
    leader.setEvaluationTime(Duration.ZERO);
    session.beginTransaction().addWrite(new Write.DropIndex("tags0")).expectCommit();
    passTime(Duration.ofSeconds(15));
    assertThat(leader.getValue(LARGE_KEY)).isNull();
  }

  @Test
  void rowBeyondOneFrameInUniqueIndexesIsDeleted() {
    startLeader(1 << 20, 4, true);
    inheritLargeRow(7);

    Message reply = session.beginTransaction().deleteRow(LARGE_KEY).call();

    ExpectedFailure.assertFails(
        "COMMIT_TOO_LARGE", () -> assertThat(reply).isInstanceOf(Committed.class));
  }

  @Test
  void keyThatCannotBeDeletedKeepsNoOtherKeyOfItsLease() {
    startLeader(1 << 20, 4, true);
    inheritLargeRow(7);
    attachLargeRow();
    for (String key : List.of("0", "b", "c")) {
      runProcedure(draft -> draft.getLeases().putRow(Keys.fromString(key), new byte[1], LEASE_ID));
    }

    var revocation = leader.getPipeline().getLeases().revokeLease(CALLER, LEASE_ID);
    for (int step = 0; step < 1000 && !revocation.isDone(); step++) {
      leader.advanceTime(Duration.ofMillis(100));
      leader.commitAll();
    }

    assertThat(revocation).isCompletedExceptionally();
    assertThat(leader.getView().getRowCount()).isOne();
  }

  @Test
  void updatesCannotGrowTheEntriesOfARowBeyondTheLimit() {
    startLeader(8 << 20, 3, false);
    session.beginTransaction().putRow(LARGE_KEY, formatValue(2)).expectCommit();

    assertThat(
            session
                .beginTransaction()
                .putRow(LARGE_KEY, formatValue(3))
                .expectFailure(ErrorCode.INVALID_VALUE))
        .contains("in all indexes");
  }

  @Test
  void rowOfAnEarlierReleaseCanBeUpdatedAndShrunk() {
    startLeader(8 << 20, 3, false);
    inheritLargeRow(4);

    session
        .beginTransaction()
        .putRow(LARGE_KEY, formatValue(4).replace("]", ",'added']"))
        .expectCommit();
    session.beginTransaction().putRow(LARGE_KEY, formatValue(3)).expectCommit();
  }

  @Test
  void rowOfAnEarlierReleaseCannotOutgrowItsDeletion() {
    startLeader(8 << 20, 4, false);
    inheritLargeRow(5);

    session
        .beginTransaction()
        .putRow(LARGE_KEY, formatValue(6).replace("]", ",'a','b','c','d','e']"))
        .expectFailure(ErrorCode.INVALID_VALUE);
  }

  @Test
  void buildFailsInsteadOfGrowingTheEntriesOfARowBeyondTheLimit() {
    startLeader(8 << 20, 2, false);
    session.beginTransaction().putRow(LARGE_KEY, formatValue(3)).expectCommit();

    session.createIndex(IndexSpec.of("later", "a/", IndexField.ofJson("/tags")));
    passTime(Duration.ofSeconds(5));

    IndexDefinition index = leader.getView().getCatalog().findByName("later");
    assertThat(index.state()).isEqualTo(IndexState.FAILED);
    assertThat(index.describeUnavailability()).contains("the entries of key");
  }

  @Test
  void onlyOneDeletionIsExemptFromTheCommitLimit() {
    startLeader(3 << 19, 1, false);
    List<String> keys = List.of(LARGE_KEY + 1, LARGE_KEY + 2, LARGE_KEY + 3);
    keys.forEach(key -> session.beginTransaction().putRow(key, formatValue(1)).expectCommit());
    TestTransaction deletion = session.beginTransaction();
    keys.forEach(deletion::deleteRow);

    deletion.expectFailure(ErrorCode.COMMIT_TOO_LARGE);
  }

  private void startLeader(int maxCommitBytes, int tagIndexCount, boolean isUnique) {
    leader = new TestLeader(TestLeader.CONFIG.withMaxCommitBytes(maxCommitBytes));
    session = new TestSession(leader);
    session.createIndex(
        IndexSpec.of("expiry", "a/", IndexField.ofJson("/at", FieldType.INSTANT)).asExpiring());
    for (int index = 0; index < tagIndexCount; index++) {
      IndexSpec spec = IndexSpec.of("tags" + index, "a/", IndexField.ofJson("/tags"));
      session.createIndex(isUnique ? spec.asUnique() : spec);
    }
  }

  private void inheritLargeRow(int mebibytesPerIndex) {
    inheritLargeRow(LARGE_KEY, mebibytesPerIndex);
  }

  /** Stores the row as 0.6.0 could. */
  private void inheritLargeRow(String keyText, int mebibytesPerIndex) {
    long revision = leader.getView().getRevision() + 1;
    byte[] key = Keys.fromString(keyText);
    byte[] value = Keys.fromString(formatValue(mebibytesPerIndex).replace('\'', '"'));
    ChangeBatchBuilder builder =
        new ChangeBatchBuilder(revision - 1, leader.getView().getHistoryHash())
            .beginCommit(TransactionId.NONE)
            .putRow(key, value, revision, 1);
    StoredRow row = new StoredRow(key, value, revision, revision, 1);
    for (IndexDefinition index : leader.getView().getCatalog().definitions()) {
      new IndexKeyExtractor(index)
          .extractNewKeys(new RowParser(List.of(index.spec())).openNewRow(row))
          .forEach(indexKey -> builder.addIndexEntry(index.id(), indexKey, key));
    }
    inheritCommits(builder.endCommit());
  }

  private void attachLargeRow() {
    StoredRow row = leader.getView().getRow(Keys.fromString(LARGE_KEY));
    ChangeBatchBuilder builder =
        new ChangeBatchBuilder(leader.getView().getRevision(), leader.getView().getHistoryHash())
            .beginCommit(TransactionId.NONE)
            .addLeaseChange(
                new LeaseChange.Put(new Lease(LEASE_ID, 1, 2, Lease.UNRESTRICTED_SCOPE_ID, false)))
            .endCommit()
            .beginCommit(TransactionId.NONE)
            .addLeaseChange(new LeaseChange.Attach(LEASE_ID, row.key()))
            .putRow(row.key(), row.value(), row.createRevision(), row.version() + 1);
    inheritCommits(builder.endCommit());
  }

  private void inheritCommits(ChangeBatchBuilder builder) {
    long clockMillis = BatchMetadata.decode(leader.getLastBatch()).clockMillis();
    leader.inheritBatch(
        builder.build(
            new BatchMetadata(clockMillis, BatchMark.NONE, 0, List.of()).encode(new byte[0])));
  }

  private void deleteLargeRow(Deleter deleter) {
    byte[] key = Keys.fromString(LARGE_KEY);
    switch (deleter) {
      case DELETE -> session.beginTransaction().deleteRow(LARGE_KEY).expectCommit();
      case PREFIX_DELETE ->
          session
              .beginTransaction()
              .deleteRow(LARGE_KEY)
              .addWrite(new Write.DeleteAbsentKeys(KeyRange.ofKey(key)))
              .expectCommit();
      case PROCEDURE -> runProcedure(draft -> draft.deleteScannedRow(draft.getRow(key)));
      case EXPIRY -> passTime(Duration.ofSeconds(1));
      case LEASE -> attachLargeRow();
    }
    for (int second = 0; second < 10; second++) {
      leader.getPipeline().expireRows(OptionalLong::empty);
      leader.advanceTime(Duration.ofSeconds(1));
      leader.commitAll();
    }
  }

  private void runProcedure(Consumer<CommitDraft> body) {
    var result =
        leader
            .getPipeline()
            .submitProcedure(
                -2,
                0,
                draft -> {
                  body.accept(draft);
                  return true;
                });
    leader.commitAll();
    assertThat(result).isCompleted();
  }

  /** Lets the rows expire that are due in the first minute of the epoch. */
  private void passTime(Duration duration) {
    for (long millis = 0; millis < duration.toMillis(); millis += 50) {
      leader.getPipeline().expireRows(() -> OptionalLong.of(60_000));
      leader.commitAll();
      leader.advanceTime(Duration.ofMillis(50));
    }
  }

  private static String formatValue(int mebibytesPerIndex) {
    return IntStream.range(0, mebibytesPerIndex * TAGS_PER_MEBIBYTE)
        .mapToObj(tag -> "'" + tag + "'")
        .collect(joining(",", "{'at':'1970-01-01T00:00:00Z','tags':[", "]}"));
  }
}
