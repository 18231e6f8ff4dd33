package io.revmirror.server.commit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.batch.ChangeBatchBuilder;
import io.revmirror.engine.extract.IndexKeyExtractor;
import io.revmirror.engine.extract.ParsedRow;
import io.revmirror.engine.extract.RowParser;
import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.IndexState;
import io.revmirror.engine.model.IndexUpgrade;
import io.revmirror.engine.model.IndexViolation;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.commit.Guard;
import io.revmirror.protocol.commit.Write;
import io.revmirror.server.index.IndexEntryChange;
import io.revmirror.server.index.IndexVerifier;
import io.revmirror.server.state.BatchMark;
import io.revmirror.server.state.BatchMetadata;
import io.revmirror.server.validation.CatalogChange;
import io.revmirror.server.validation.ChangeSet;
import io.revmirror.server.validation.WriteRestriction;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An index that was stored without its empty joins is repaired by the next leader. */
class EmptyJoinRepairTest {
  private static final int ROW_COUNT = 3000;
  private static final IndexSpec BY_USER =
      IndexSpec.of(
          "by_user",
          "g/",
          IndexField.ofKeySegment(0, FieldType.STRING),
          IndexField.ofJson("/actions/name"),
          IndexField.ofJson("/actions/scope"));
  private static final IndexSpec BY_EXPIRY =
      IndexSpec.of("by_expiry", "g/", IndexField.ofJson("/at", FieldType.INSTANT));

  /** Each has one entry, which 0.4.0 omits for the first two. */
  private static final List<String> VALUES =
      List.of("{'actions':[]}", "{'actions':[{'x':1}]}", "{}", "{'actions':[{'name':'a'}]}");

  @AutoClose private final TestLeader leader = new TestLeader(TestLeader.CONFIG);
  private final TestSession session = new TestSession(leader);

  @Test
  void newIndexHasEmptyJoins() {
    createIndex(BY_USER);
    session.beginTransaction().putRow("g/ann/1", VALUES.getFirst()).expectCommit();

    assertThat(getIndex().getQueryState()).isEqualTo(IndexState.READY);
    createGuardedWrite(0).expectFailure(ErrorCode.GUARD_FAILED);
  }

  @Test
  void storedIndexDoesNotAnswerUntilItIsRepaired() {
    inheritIndex(ROW_COUNT, index -> "g/ann/" + index, _ -> VALUES.getFirst());
    assertThat(getIndex().getQueryState()).isEqualTo(IndexState.BUILDING);

    for (int step = 0; step < 100 && getIndex().upgrade().omitsEmptyJoins(); step++) {
      leader.advanceTime(Duration.ofMillis(20));
      leader.commitAll();
    }

    assertThat(getIndex().upgrade()).isEqualTo(IndexUpgrade.NONE);
    assertThat(countMembers()).isEqualTo(ROW_COUNT);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void repairRacingWritesAndLeaderChangesAddsEveryRow(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    inheritIndex(ROW_COUNT, index -> "g/ann/" + index, index -> VALUES.get(index % VALUES.size()));
    assertThat(countMembers()).isEqualTo(ROW_COUNT / 2);

    for (int step = 0; getIndex().getQueryState() != IndexState.READY; step++) {
      assertThat(step).isLessThan(1000);
      TestTransaction update = session.beginTransaction();
      for (int index = 0; index < 20; index++) {
        update.putRow(
            "g/ann/" + random.nextInt(ROW_COUNT), VALUES.get(random.nextInt(VALUES.size())));
      }
      var _ = update.deleteRow("g/ann/" + random.nextInt(ROW_COUNT)).submit();
      leader.advanceTime(Duration.ofMillis(20));
      if (random.nextInt(6) == 0) {
        leader.changeLeader(random.nextInt(3));
      }
      leader.commitNext();
      assertThat(IndexVerifier.findMismatches(leader.getView())).isEmpty();
    }

    assertThat(countMembers()).isEqualTo(leader.getView().getRowCount() - 1);
    leader.commitAll();
    assertThat(countMembers()).isEqualTo(leader.getView().getRowCount() - 1);
    createGuardedWrite(countMembers() - 1).expectFailure(ErrorCode.GUARD_FAILED);
  }

  @Test
  void buildThatWaitsAtAQuotaDoesNotDelayTheRepair() {
    leader.setEvaluationTime(Duration.ofSeconds(1));

    inheritIndex(
        ROW_COUNT,
        index -> "g/ann/" + index,
        _ -> "{}",
        IndexDefinition.ofBuilding(2, BY_EXPIRY, BY_EXPIRY.keyPrefix()));
    leader.getPipeline().setWriteRestriction(new WriteRestriction("full", 0, 0, 0));
    leader.setEvaluationTime(Duration.ZERO);
    leader.advanceTime(Duration.ofSeconds(1));

    session.beginTransaction().deleteRow("other").expectCommit();
    assertThat(leader.getView().getCatalog().findByName(BY_EXPIRY.name()).state())
        .isEqualTo(IndexState.BUILDING);
    assertThat(getIndex().getQueryState()).isEqualTo(IndexState.READY);
  }

  @Test
  void rowWhoseEmptyJoinIsTooLongIsNamedAndCanBeDeleted() {
    String key = "g/" + "k".repeat(4090);
    inheritIndex(1, _ -> key, _ -> VALUES.getFirst());
    leader.commitAll();

    createGuardedWrite(0).expectFailure(ErrorCode.INDEX_NOT_READY);
    assertThat(getIndex().upgrade().violations()).hasSize(1);
    session.beginTransaction().deleteRow(key).expectCommit();
    createGuardedWrite(0).expectCommit();
  }

  /**
   * Commits {@link #BY_USER} and its rows as 0.5.0 stored them beside a 0.4.0 node, and a row that
   * it does not cover.
   */
  private void inheritIndex(
      int rowCount,
      IntFunction<String> keys,
      IntFunction<String> values,
      IndexDefinition... otherIndexes) {
    IndexDefinition index =
        IndexDefinition.ofReady(1, BY_USER)
            .withUpgrade(
                new IndexUpgrade(
                    IndexUpgrade.Phase.COMPLETE,
                    0,
                    false,
                    List.of(
                        new IndexViolation(
                            new byte[0], new byte[0], "the index may omit rows with empty arrays")),
                    true));
    ChangeBatchBuilder batch =
        new ChangeBatchBuilder(leader.getView().getRevision(), leader.getView().getHistoryHash());
    for (IndexDefinition stored :
        Stream.concat(Stream.of(index), Stream.of(otherIndexes)).toList()) {
      new ChangeSet(0, List.of(), List.of(), new CatalogChange(null, stored))
          .writeTo(batch.beginCommit(TransactionId.NONE));
      batch.endCommit();
    }
    long revision = batch.getRevision() + 1;
    batch.beginCommit(TransactionId.NONE).putRow("a".getBytes(UTF_8), new byte[0], revision, 1);
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      byte[] key = keys.apply(rowIndex).getBytes(UTF_8);
      byte[] value = values.apply(rowIndex).replace('\'', '"').getBytes(UTF_8);
      batch.putRow(key, value, revision, 1);
      ParsedRow row =
          new RowParser(List.of(BY_USER))
              .openNewRow(new StoredRow(key, value, revision, revision, 1));
      for (byte[] indexKey : new IndexKeyExtractor(index).extractNewKeys(row)) {
        batch.addIndexEntry(
            new IndexEntryChange(index, indexKey, key, 1).getTreeId(), indexKey, key);
      }
    }
    leader.inheritBatch(
        batch
            .endCommit()
            .build(new BatchMetadata(0, BatchMark.NONE, 0, List.of()).encode(new byte[0])));
  }

  private void createIndex(IndexSpec spec) {
    session.beginTransaction().addWrite(new Write.CreateIndex(spec)).expectCommit();
  }

  private TestTransaction createGuardedWrite(long maxCount) {
    Guard guard =
        new Guard.IndexCountAtMost(getIndex().id(), TestTransaction.getEntryRange("ann"), maxCount);
    return session.beginTransaction().addGuard(guard).putRow("other", "");
  }

  private IndexDefinition getIndex() {
    return leader.getView().getCatalog().definitions().getFirst();
  }

  private long countMembers() {
    return leader.getView().countIndex(getIndex().id(), KeyRange.ALL);
  }
}
