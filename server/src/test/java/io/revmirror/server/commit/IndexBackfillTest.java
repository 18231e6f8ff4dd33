package io.revmirror.server.commit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.EngineView;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexKeyBuilder;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.IndexState;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.commit.Guard;
import io.revmirror.protocol.commit.Write;
import io.revmirror.server.index.IndexVerifier;
import io.revmirror.server.validation.BackfillStep;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class IndexBackfillTest {
  private static final int ROW_COUNT = 8000;
  private static final IndexSpec BY_OWNER =
      IndexSpec.of("by_owner", "d/", IndexField.ofJson("/owner"));

  @Test
  void backfillRacingUpdatesAndLeaderChangesIndexesExactlyTheFinalRows() {
    for (long seed = 0; seed < 10; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      try (TestLeader leader = new TestLeader(TestLeader.CONFIG)) {
        TestSession session = loadRows(leader);
        var _ = session.beginTransaction().addWrite(new Write.CreateIndex(BY_OWNER)).submit();
        leader.commitNext();
        while (!findIndex(leader).isReady()) {
          submitRandomUpdates(session, random);
          leader.advanceTime(Duration.ofMillis(20));
          switch (random.nextInt(10)) {
            case 0 -> leader.changeLeader(random.nextInt(3));
            case 1, 2 -> {}
            default -> leader.commitNext();
          }
        }
        leader.commitAll();
        assertIndexMatchesRows(leader.getView(), findIndex(leader), seed);
      }
    }
  }

  @Test
  void backfillOutpacesBulkInsertsAheadOfItsCursorWhileMirrorsLag() {
    try (TestLeader leader = new TestLeader(TestLeader.CONFIG)) {
      TestSession session = loadRows(leader);
      List<TestSession> writers = Stream.generate(() -> new TestSession(leader)).limit(6).toList();
      var _ = session.beginTransaction().addWrite(new Write.CreateIndex(BY_OWNER)).submit();
      leader.commitNext();
      for (int millis = 0; millis < 3000 && !findIndex(leader).isReady(); millis++) {
        if (millis % 20 == 0) {
          writers.forEach(IndexBackfillTest::submitInsertsAtEnd);
          leader.reportStalledMirror();
        }
        leader.advanceTime(Duration.ofMillis(1));
        leader.commitNext();
      }

      assertThat(findIndex(leader).state()).isEqualTo(IndexState.READY);
    }
  }

  @Test
  void backfillTakesLargerStepsWithoutPausesWhileItsWorkerIsDelayed() {
    try (TestLeader leader = new TestLeader(TestLeader.CONFIG)) {
      TestSession session = loadRows(leader);
      int evaluationMillis = 100;
      leader.setEvaluationTime(Duration.ofMillis(evaluationMillis));
      var _ = session.beginTransaction().addWrite(new Write.CreateIndex(BY_OWNER)).submit();
      int stepCount = Math.ceilDiv(ROW_COUNT, BackfillStep.MAX_ROW_COUNT);
      for (int millis = 0; millis < stepCount * evaluationMillis / 2; millis++) {
        var _ = session.beginTransaction().putRow("other", "value").submit();
        leader.advanceTime(Duration.ofMillis(1));
        leader.commitNext();
      }

      assertThat(findIndex(leader).state()).isEqualTo(IndexState.READY);
    }
  }

  @Test
  void buildingIndexValidatesWritesAndRefusesCountGuards() {
    try (TestLeader leader = new TestLeader(TestLeader.CONFIG)) {
      TestSession session = loadRows(leader);
      var _ = session.beginTransaction().addWrite(new Write.CreateIndex(BY_OWNER)).submit();
      var guarded =
          session
              .beginTransaction()
              .addGuard(new Guard.IndexCountAtMost(1, KeyRange.ALL, 0))
              .submit();
      session.beginTransaction().putRow("d/z", "not JSON").expectFailure(ErrorCode.INVALID_VALUE);
      TestTransaction.assertFailure(guarded.resultNow(), ErrorCode.INDEX_NOT_READY);
    }
  }

  @Test
  void failedBuildNamesTheRowAndCanBeRetried() {
    try (TestLeader leader = new TestLeader(TestLeader.CONFIG)) {
      TestSession session = loadRows(leader);
      session.beginTransaction().putRow("d/z", "not JSON").expectCommit();
      assertThat(session.createIndex(BY_OWNER).failure())
          .contains("d/z", "by_owner", "invalid JSON");
      assertThat(IndexVerifier.findMismatches(leader.getView())).isEmpty();

      session.beginTransaction().putRow("d/z", "{'owner':'7'}").deleteRow("d/0").expectCommit();
      assertThat(session.createIndex(BY_OWNER.asUnique()).failure()).contains("d/z", "unique");

      session.beginTransaction().deleteRow("d/z").expectCommit();
      assertThat(session.createIndex(BY_OWNER.asUnique()).state()).isEqualTo(IndexState.READY);
    }
  }

  private static TestSession loadRows(TestLeader leader) {
    TestSession session = new TestSession(leader);
    TestTransaction load = session.beginTransaction();
    for (int index = 0; index < ROW_COUNT; index++) {
      load.putRow("d/" + index, "{'owner':'" + index + "'}");
    }
    load.expectCommit();
    return session;
  }

  private static void submitRandomUpdates(TestSession session, SplittableRandom random) {
    TestTransaction update = session.beginTransaction();
    for (int index = 0; index < 400; index++) {
      update.putRow("d/" + random.nextInt(2 * ROW_COUNT), "{'owner':'" + random.nextInt(9) + "'}");
      update.deleteRow("d/" + random.nextInt(2 * ROW_COUNT));
    }
    var _ = update.submit();
  }

  private static void submitInsertsAtEnd(TestSession session) {
    TestTransaction inserts = session.beginTransaction();
    for (int index = 0; index < 300; index++) {
      inserts.putRow("d/z" + inserts.getId() + "/" + index, "{'owner':'bulk'}");
    }
    var _ = inserts.submit();
  }

  private static IndexDefinition findIndex(TestLeader leader) {
    return leader.getView().getCatalog().findByName(BY_OWNER.name());
  }

  private static void assertIndexMatchesRows(EngineView view, IndexDefinition index, long seed) {
    assertThat(view.countIndex(index.id(), KeyRange.ALL))
        .as("seed %d", seed)
        .isEqualTo(view.getRowCount());
    view.scanIndex(
        index.id(),
        KeyRange.ALL,
        false,
        (indexKey, row) -> {
          Object owner = IndexKeyBuilder.decodeValues(BY_OWNER, indexKey).getFirst();
          assertThat(new String(row.value(), UTF_8))
              .as("seed %d", seed)
              .isEqualTo("{\"owner\":\"" + owner + "\"}");
          return true;
        });
  }
}
