package io.revmirror.server.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.ExpectedFailure;
import io.revmirror.engine.batch.ChangeBatchBuilder;
import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.IndexTrees;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.Limits;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.commit.Committed;
import io.revmirror.protocol.commit.Guard;
import io.revmirror.protocol.commit.Write;
import io.revmirror.server.state.BatchMark;
import io.revmirror.server.state.BatchMetadata;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class InvalidCommitTest {
  private final TestLeader leader = new TestLeader(TestLeader.CONFIG);
  private final TestSession session = new TestSession(leader);
  private final IndexDefinition byTag =
      session.createIndex(
          IndexSpec.of("by_tag", "d/", IndexField.ofJson("/tags", FieldType.INTEGER)));

  @AfterEach
  void checkThatNothingWasWritten() {
    assertThat(leader.getValue("valid")).isNull();
    leader.close();
  }

  @Test
  void acceptsRowsAtTheLimitsAndRejectsLargerOnes() {
    String key = "k".repeat(Limits.MAX_KEY_BYTES);
    String value = "v".repeat(Limits.MAX_VALUE_BYTES);
    session.beginTransaction().putRow(key, value).expectCommit();
    beginWithValidRow().putRow(key + "k", "").expectFailure(ErrorCode.KEY_TOO_LARGE);
    beginWithValidRow().deleteRow("").expectFailure(ErrorCode.INVALID_KEY);
    beginWithValidRow().putRow("k", value + "v").expectFailure(ErrorCode.VALUE_TOO_LARGE);
    beginWithValidRow()
        .putRow("a", value)
        .putRow("b", value)
        .expectFailure(ErrorCode.COMMIT_TOO_LARGE);
  }

  /** Ids are never reused, and share an {@code int} with the flags of {@link IndexTrees}. */
  @Test
  void refusesAnIndexOnceTheIdsAreExhausted() {
    IndexSpec spec = IndexSpec.of("last", "e/", IndexField.ofJson("/name"));
    int lastId = IndexTrees.MAX_CREATED_INDEX_ID;
    ChangeBatchBuilder builder =
        new ChangeBatchBuilder(leader.getView().getRevision(), leader.getView().getHistoryHash());
    builder.beginCommit(TransactionId.NONE);
    builder.putIndex(IndexDefinition.ofBuilding(lastId - 1, spec, spec.keyPrefix()));
    builder.endCommit().beginCommit(TransactionId.NONE);
    builder.dropIndex(lastId - 1);
    long clockMillis = BatchMetadata.decode(leader.getLastBatch()).clockMillis();
    leader.inheritBatch(
        builder
            .endCommit()
            .build(
                new BatchMetadata(clockMillis, BatchMark.NONE, 0, List.of()).encode(new byte[0])));

    assertThat(session.createIndex(spec).id()).isEqualTo(lastId);
    session
        .beginTransaction()
        .addWrite(new Write.CreateIndex(IndexSpec.of("next", "f/", IndexField.ofJson("/name"))))
        .expectFailure(ErrorCode.LIMIT_EXCEEDED);
  }

  @Test
  void commitLimitIncludesDerivedIndexChanges() {
    String value = "{'tags':" + IntStream.range(0, 1000).boxed().toList() + "}";
    beginWithValidRow()
        .putRow("d/" + "k".repeat(4000), value)
        .expectFailure(ErrorCode.COMMIT_TOO_LARGE);
  }

  @Test
  void commitLimitCountsOnlyTheLastValueOfAnIncrementedRow() {
    session
        .beginTransaction()
        .putRow("row", "{'text':'" + "v".repeat(12_000) + "'}")
        .expectCommit();
    assertThat(createIncrements("row", 800).call()).isInstanceOf(Committed.class);
  }

  @Test
  void limitOnReplacedRowsCountsOnlyTheStoredValueOfAnIncrementedRow() {
    session
        .beginTransaction()
        .putRow("stored", "{'text':'" + "v".repeat(15_000) + "'}")
        .expectCommit();
    for (var reply :
        List.of(createIncrements("stored", 1100).call(), createIncrements("absent", 2500).call())) {
      ExpectedFailure.assertFails(
          "replaces or reads", () -> assertThat(reply).isInstanceOf(Committed.class));
    }
  }

  private TestTransaction createIncrements(String key, int fieldCount) {
    TestTransaction transaction = session.beginTransaction();
    for (int index = 0; index < fieldCount; index++) {
      transaction.addWrite(new Write.Increment(Keys.fromString(key), "/n" + index, 1));
    }
    return transaction;
  }

  @Test
  void boundsTheBytesThatASmallRequestMakesTheLeaderRead() {
    long revision = session.beginTransaction().putRow("large", "v".repeat(1 << 20)).expectCommit();
    TestTransaction transaction = beginWithValidRow();
    for (int index = 0; index < 1000; index++) {
      transaction.addGuard(new Guard.ModRevisionEquals(Keys.fromString("large"), revision));
    }
    transaction.expectFailure(ErrorCode.COMMIT_TOO_LARGE);
  }

  @Test
  void namesKeyIndexAndCauseOfAnUninterpretableValue() {
    assertThat(
            beginWithValidRow()
                .putRow("d/1", "{'tags':'a'}")
                .expectFailure(ErrorCode.INVALID_VALUE))
        .contains("d/1", "by_tag", "expected integer");
    Write increment = new Write.Increment(Keys.fromString("c"), "no-slash", 1);
    beginWithValidRow().addWrite(increment).expectFailure(ErrorCode.INVALID_VALUE);
  }

  @Test
  void rejectsReferencesToUnknownIndexesAndRevisions() {
    beginWithValidRow().readRange(99, KeyRange.ALL).expectFailure(ErrorCode.INDEX_NOT_FOUND);
    beginWithValidRow()
        .addGuard(new Guard.IndexCountAtMost(99, KeyRange.ALL, 1))
        .expectFailure(ErrorCode.INDEX_NOT_FOUND);
    session
        .beginTransaction()
        .addWrite(new Write.DropIndex("other"))
        .expectFailure(ErrorCode.INDEX_NOT_FOUND);
    session
        .beginTransactionAt(1000)
        .readKey("a")
        .putRow("valid", "")
        .expectFailure(ErrorCode.FUTURE_REVISION);
  }

  @Test
  void indexCreationIsIdempotentButNeverRedefines() {
    assertThat(session.createIndex(byTag.spec())).isEqualTo(byTag);
    session
        .beginTransaction()
        .addWrite(new Write.CreateIndex(byTag.spec().asUnique()))
        .expectFailure(ErrorCode.INDEX_EXISTS);
    beginWithValidRow()
        .addWrite(new Write.DropIndex("by_tag"))
        .expectFailure(ErrorCode.INVALID_REQUEST);
  }

  private TestTransaction beginWithValidRow() {
    return session.beginTransaction().putRow("valid", "");
  }
}
