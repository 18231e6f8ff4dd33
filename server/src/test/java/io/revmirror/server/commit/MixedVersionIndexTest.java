package io.revmirror.server.commit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.batch.ChangeBatchBuilder;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.IndexState;
import io.revmirror.engine.model.IndexUpgrade;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.WireVersion;
import io.revmirror.protocol.commit.Guard;
import io.revmirror.protocol.commit.Write;
import io.revmirror.server.index.IndexVerifier;
import io.revmirror.server.state.BatchMark;
import io.revmirror.server.state.BatchMetadata;
import io.revmirror.server.validation.WriteRestriction;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Indexes follow the rules that every member knows, and are repaired after the upgrade. */
class MixedVersionIndexTest {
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

  private final TestLeader leader = new TestLeader(TestLeader.CONFIG);
  private final TestSession session = new TestSession(leader);

  @AfterEach
  void closeLeader() {
    leader.close();
  }

  @Test
  void newIndexHasEmptyJoins() {
    createIndex(BY_USER);
    session.beginTransaction().putRow("g/ann/1", VALUES.getFirst()).expectCommit();

    assertThat(getIndex().getQueryState()).isEqualTo(IndexState.READY);
    createGuardedWrite(0).expectFailure(ErrorCode.GUARD_FAILED);
  }

  @Test
  void indexOfAMixedClusterIsStoredAsIn040AndDoesNotAnswer() {
    leader.setClusterVersion(WireVersion.V0_4_0);
    createIndex(BY_USER);
    long revision = session.beginTransaction().putRow("g/ann/1", VALUES.getFirst()).expectCommit();
    IndexDefinition built = getIndex();
    leader.changeLeader(0);
    leader.commitAll();

    ByteWriter writer = new ByteWriter();
    getIndex().writeTo(writer);
    String message =
        HexFormat.of().formatHex("the index may omit rows with empty arrays".getBytes(UTF_8));
    assertThat(HexFormat.of().formatHex(writer.toByteArray()))
        .endsWith("013103000001000029" + message + "0000");
    assertThat(getIndex()).isEqualTo(built);
    assertThat(countMembers()).isZero();
    // A new leader checks the listed violations once.
    assertThat(leader.getView().getRevision()).isEqualTo(revision + 1);
    createGuardedWrite(0).expectFailure(ErrorCode.INDEX_NOT_READY);
  }

  @Test
  void newLeaderListsAViolationThatStopsTheQueriesOf040Mirrors() {
    leader.setClusterVersion(WireVersion.V0_4_0);
    leader.inheritBatch(
        new ChangeBatchBuilder(1, 0)
            .beginCommit(TransactionId.NONE)
            .putIndex(
                IndexDefinition.ofReady(1, BY_USER)
                    .withUpgrade(IndexUpgrade.NONE.withOmitsEmptyJoins(true)))
            .endCommit()
            .build(new BatchMetadata(0, BatchMark.NONE, 0, List.of()).encode(new byte[0])));
    leader.commitAll();

    IndexDefinition asIn040 =
        getIndex().withUpgrade(getIndex().upgrade().withOmitsEmptyJoins(false));
    assertThat(asIn040.getQueryState()).isEqualTo(IndexState.BUILDING);

    leader.setClusterVersion(WireVersion.CURRENT);
    session.beginTransaction().putRow("other", "").expectCommit();
    assertThat(getIndex().upgrade()).isEqualTo(IndexUpgrade.NONE);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void repairRacingWritesAndLeaderChangesAddsEveryRow(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    leader.setClusterVersion(WireVersion.V0_4_0);
    createIndex(BY_USER);
    TestTransaction load = session.beginTransaction();
    for (int index = 0; index < ROW_COUNT; index++) {
      load.putRow("g/ann/" + index, VALUES.get(index % VALUES.size()));
    }
    load.putRow("a", "not covered").expectCommit();
    assertThat(countMembers()).isEqualTo(ROW_COUNT / 2);

    leader.setClusterVersion(WireVersion.CURRENT);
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
    leader.setClusterVersion(WireVersion.V0_4_0);
    createIndex(BY_USER);
    TestTransaction load = session.beginTransaction();
    for (int index = 0; index < ROW_COUNT; index++) {
      load.putRow("g/ann/" + index, "{}");
    }
    load.expectCommit();
    leader.setEvaluationTime(Duration.ofSeconds(1));
    var _ = session.beginTransaction().addWrite(new Write.CreateIndex(BY_EXPIRY)).submit();
    leader.commitNext();
    leader.changeLeader(0);
    leader.getPipeline().setWriteRestriction(new WriteRestriction("full", 0, 0, 0));
    leader.setEvaluationTime(Duration.ZERO);

    leader.setClusterVersion(WireVersion.CURRENT);
    session.beginTransaction().deleteRow("other").expectCommit();
    assertThat(leader.getView().getCatalog().findByName(BY_EXPIRY.name()).state())
        .isEqualTo(IndexState.BUILDING);
    assertThat(getIndex().getQueryState()).isEqualTo(IndexState.READY);
  }

  @Test
  void rowWhoseEmptyJoinIsTooLongIsNamedAndCanBeDeleted() {
    String key = "g/" + "k".repeat(4090);
    leader.setClusterVersion(WireVersion.V0_4_0);
    createIndex(BY_USER);
    session.beginTransaction().putRow(key, VALUES.getFirst()).expectCommit();

    leader.setClusterVersion(WireVersion.CURRENT);
    createGuardedWrite(0).expectFailure(ErrorCode.INDEX_NOT_READY);
    assertThat(getIndex().upgrade().violations()).hasSize(1);
    session.beginTransaction().deleteRow(key).expectCommit();
    createGuardedWrite(0).expectCommit();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"2030-01-01T00:00:00+0200", "2030-01-01T00:00:00+02", "2030-01-01T00:00Z"})
  void instantThat030CannotParseWaitsForTheUpgrade(String instant) {
    String value = "{'at':'" + instant + "'}";
    leader.setClusterVersion(WireVersion.V0_3_0);
    session.beginTransaction().putRow("g/1", value).expectCommit();
    createIndex(BY_EXPIRY);
    assertThat(getIndex().state()).isEqualTo(IndexState.FAILED);

    session.beginTransaction().putRow("g/1", "{'at':'2030-01-01T00:00:00+02:00'}").expectCommit();
    createIndex(BY_EXPIRY);
    assertThat(
            session.beginTransaction().putRow("g/1", value).expectFailure(ErrorCode.INVALID_VALUE))
        .contains("upgrade from 0.3.0");

    leader.setClusterVersion(WireVersion.V0_4_0);
    session.beginTransaction().putRow("g/1", value).expectCommit();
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
