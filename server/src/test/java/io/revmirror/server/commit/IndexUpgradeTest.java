package io.revmirror.server.commit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.IndexState;
import io.revmirror.engine.model.IndexUpgrade.Phase;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.commit.Guard;
import io.revmirror.protocol.commit.Write;
import io.revmirror.server.index.IndexVerifier;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Upgrades indexes that were built by the legacy rules while the cluster was not upgraded. */
class IndexUpgradeTest {
  private static final int ROW_COUNT = 3000;
  private static final IndexSpec BY_OWNER =
      IndexSpec.of(
          "by_owner",
          "d/",
          IndexField.ofJson("/owner"),
          IndexField.ofJson("/year", FieldType.INTEGER));
  private static final IndexSpec BY_ADDRESS =
      IndexSpec.of("by_address", "d/", IndexField.ofJson("/emails/address"));
  private static final String UNINTERPRETABLE = "{'owner':'a','emails':'x'}";

  /** Each has one entry in {@link #BY_OWNER} and, except the last, one in {@link #BY_ADDRESS}. */
  private static final List<String> VALUES =
      List.of(
          "{'owner':'a','emails':[{'address':'x'}]}",
          "{'owner':'a','year':1,'emails':{'address':'x'}}",
          "{'owner':'b','year':[],'emails':[{},[{'address':'y'}]]}",
          UNINTERPRETABLE);

  @Test
  void repairRacingWritesAndLeaderChangesKeepsEveryRevisionVerifiable() {
    for (long seed = 0; seed < 4; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      try (TestLeader leader = new TestLeader(TestLeader.CONFIG)) {
        TestSession session = createLegacyIndexes(leader, BY_OWNER, BY_ADDRESS);
        TestTransaction load = session.beginTransaction();
        for (int index = 0; index < ROW_COUNT; index++) {
          load.putRow("d/" + index, VALUES.get(index % VALUES.size()));
        }
        load.expectCommit();
        assertThat(countMembers(leader, BY_OWNER)).isEqualTo(ROW_COUNT / VALUES.size());
        assertThat(countMembers(leader, BY_ADDRESS)).isEqualTo(ROW_COUNT / VALUES.size());

        leader.getPipeline().setClusterUpgraded(true);
        while (findIndex(leader, BY_ADDRESS).upgrade().phase().compareTo(Phase.REPAIRING) <= 0) {
          submitRandomWrites(session, random);
          leader.advanceTime(Duration.ofMillis(20));
          if (random.nextInt(6) == 0) {
            leader.changeLeader(random.nextInt(3));
          }
          leader.commitNext();
          assertThat(IndexVerifier.findMismatches(leader.getView())).as("seed %d", seed).isEmpty();
          assertThat(leader.getView().getCatalog().definitions())
              .allMatch(IndexDefinition::isReady);
        }

        long rowCount = leader.getView().getRowCount();
        long uninterpretableCount =
            IntStream.range(0, ROW_COUNT)
                .filter(
                    index ->
                        UNINTERPRETABLE.replace('\'', '"').equals(leader.getValue("d/" + index)))
                .count();
        assertThat(countMembers(leader, BY_OWNER)).isEqualTo(rowCount);
        assertThat(countMembers(leader, BY_ADDRESS)).isEqualTo(rowCount - uninterpretableCount);
      }
    }
  }

  @Test
  void instantFieldNeedsAnUpgradedCluster() {
    IndexSpec spec = IndexSpec.of("by_time", "d/", IndexField.ofJson("/at", FieldType.INSTANT));
    try (TestLeader leader = new TestLeader(TestLeader.CONFIG)) {
      TestSession session = createLegacyIndexes(leader);
      session
          .beginTransaction()
          .addWrite(new Write.CreateIndex(spec))
          .expectFailure(ErrorCode.PRECONDITION_FAILED);
      leader.getPipeline().setClusterUpgraded(true);
      assertThat(session.createIndex(spec).spec()).isEqualTo(spec);
    }
  }

  @Test
  void everyViolatingRowIsNamedUntilItIsCorrected() {
    try (TestLeader leader = new TestLeader(TestLeader.CONFIG)) {
      TestSession session = createLegacyIndexes(leader);
      List<String> invalidKeys = IntStream.range(10, 60).mapToObj(index -> "d/z" + index).toList();
      TestTransaction load = session.beginTransaction();
      invalidKeys.forEach(key -> load.putRow(key, UNINTERPRETABLE));
      load.putRow("d/a", VALUES.get(0)).putRow("d/b", VALUES.get(1)).expectCommit();
      session.createIndex(BY_ADDRESS.asUnique());
      leader.getPipeline().setClusterUpgraded(true);
      session.beginTransaction().putRow("other", "").expectCommit();

      assertThat(listViolatingKeys(leader)).startsWith("d/a", "d/b", "d/z10").hasSize(20);
      assertThat(countMembers(leader, BY_ADDRESS)).isEqualTo(2);
      session
          .beginTransaction()
          .putRow("d/c", VALUES.get(0))
          .expectFailure(ErrorCode.UNIQUE_VIOLATION);
      session.beginTransaction().putRow("d/b", VALUES.get(0)).expectCommit();
      assertThat(listViolatingKeys(leader)).startsWith("d/a", "d/b");
      session.beginTransaction().deleteRow("d/b").expectCommit();

      List<String> namedKeys = new ArrayList<>();
      for (int round = 0; round < 3; round++) {
        assertThat(findIndex(leader, BY_ADDRESS).getQueryState()).isEqualTo(IndexState.BUILDING);
        namedKeys.addAll(listViolatingKeys(leader));
        TestTransaction correction = session.beginTransaction();
        listViolatingKeys(leader).forEach(key -> correction.putRow(key, "{}"));
        correction.expectCommit();
      }
      assertThat(namedKeys).isEqualTo(invalidKeys);
      assertThat(listViolatingKeys(leader)).isEmpty();
      assertThat(findIndex(leader, BY_ADDRESS).getQueryState()).isEqualTo(IndexState.READY);
    }
  }

  @Test
  void guardsReadsAndUniqueWritesAreRefusedUntilEveryRowIsRepaired() {
    try (TestLeader leader = new TestLeader(TestLeader.CONFIG)) {
      TestSession session = createLegacyIndexes(leader);
      TestTransaction load = session.beginTransaction();
      IntStream.range(0, 10 * ROW_COUNT).forEach(index -> load.putRow("d/" + index, "{}"));
      load.putRow("d/last", VALUES.get(0)).expectCommit();
      IndexDefinition index = session.createIndex(BY_ADDRESS.asUnique());
      Guard guard = new Guard.IndexCountAtMost(index.id(), TestTransaction.getEntryRange("x"), 0);
      List<Supplier<TestTransaction>> transactions =
          List.of(
              () -> session.beginTransaction().putRow("d/duplicate", VALUES.get(0)),
              () -> session.beginTransaction().addGuard(guard).putRow("other", ""),
              () -> session.beginTransaction().readEntry(index, "x").putRow("other", ""));
      transactions.forEach(pending -> pending.get().expectFailure(ErrorCode.INDEX_NOT_READY));
      session.beginTransaction().deleteRow("d/0").putRow("other", "").expectCommit();

      leader.getPipeline().setClusterUpgraded(true);
      var _ = session.beginTransaction().putRow("other", "").submit();
      while (findIndex(leader, BY_ADDRESS).upgrade().phase() == Phase.PENDING) {
        leader.commitNext();
      }
      var replies = transactions.stream().map(repairing -> repairing.get().submit()).toList();
      session.beginTransaction().putRow("other", "").expectCommit();
      assertThat(replies)
          .extracting(reply -> ((Failure) reply.join()).code())
          .containsOnly(ErrorCode.INDEX_NOT_READY);

      transactions.get(0).get().expectFailure(ErrorCode.UNIQUE_VIOLATION);
      transactions.get(1).get().expectFailure(ErrorCode.GUARD_FAILED);
      transactions.get(2).get().expectCommit();
    }
  }

  @Test
  void rowWithTooManyNewEntriesIsNamedAndCanBeDeleted() {
    try (TestLeader leader = new TestLeader(TestLeader.CONFIG)) {
      TestSession session = createLegacyIndexes(leader, BY_ADDRESS);
      String key = "d/" + "k".repeat(3000);
      List<String> emails =
          IntStream.range(0, 1000).mapToObj(index -> "{'address':'" + index + "'}").toList();
      session.beginTransaction().putRow(key, "{'emails':" + emails + "}").expectCommit();
      leader.getPipeline().setClusterUpgraded(true);
      session.beginTransaction().putRow("other", "").expectCommit();

      assertThat(listViolatingKeys(leader)).containsExactly(key);
      session.beginTransaction().deleteRow(key).expectCommit();
      assertThat(listViolatingKeys(leader)).isEmpty();
    }
  }

  @Test
  void repairedEntryConflictsWithEarlierReadsAndCountsForGuards() {
    try (TestLeader leader = new TestLeader(TestLeader.CONFIG)) {
      TestSession session = createLegacyIndexes(leader);
      session.beginTransaction().putRow("d/1", "{'owner':'a'}").expectCommit();
      session.createIndex(BY_OWNER.asUnique());
      long readRevision = leader.getView().getRevision();
      leader.getPipeline().setClusterUpgraded(true);
      session.beginTransaction().putRow("other", "").expectCommit();
      IndexDefinition index = findIndex(leader, BY_OWNER);

      session
          .beginTransactionAt(readRevision)
          .readEntry(index, "a")
          .putRow("other", "")
          .expectConflict();
      session
          .beginTransaction()
          .addGuard(new Guard.IndexCountAtMost(index.id(), TestTransaction.getEntryRange("a"), 1))
          .putRow("d/2", "{'owner':'a'}")
          .expectFailure(ErrorCode.GUARD_FAILED);
      session
          .beginTransaction()
          .putRow("d/2", "{'owner':'a'}")
          .putRow("d/3", "{'owner':'a','year':" + Long.MAX_VALUE + "}")
          .expectCommit();
      assertThat(countMembers(leader, BY_OWNER)).isEqualTo(3);
    }
  }

  @Test
  void updateOfAMemberConflictsOnceTheUpgradeHasAddedIt() {
    try (TestLeader leader = new TestLeader(TestLeader.CONFIG)) {
      TestSession session = createLegacyIndexes(leader, BY_OWNER);
      IndexDefinition index = findIndex(leader, BY_OWNER);
      session.beginTransaction().putRow("d/1", "{'owner':'a'}").expectCommit();

      leader.getPipeline().setClusterUpgraded(true);
      session.beginTransaction().putRow("other", "").expectCommit();
      TestTransaction reader = session.beginTransaction().readRows(index, "a");
      session.beginTransaction().putRow("d/1", "{'owner':'a'}").expectCommit();
      reader.putRow("other", "").expectConflict();
    }
  }

  @Test
  void unfinishedLegacyBuildRestartsUnderTheCurrentRules() {
    try (TestLeader leader = new TestLeader(TestLeader.CONFIG)) {
      TestSession session = createLegacyIndexes(leader);
      TestTransaction load = session.beginTransaction();
      IntStream.range(0, 10 * ROW_COUNT)
          .forEach(index -> load.putRow("d/" + index, "{'owner':'a'}"));
      load.expectCommit();
      var _ = session.beginTransaction().addWrite(new Write.CreateIndex(BY_OWNER)).submit();
      leader.commitNext();
      leader.getPipeline().setClusterUpgraded(true);
      session.beginTransaction().putRow("other", "").expectCommit();

      assertThat(findIndex(leader, BY_OWNER)).isEqualTo(IndexDefinition.ofReady(2, BY_OWNER));
      assertThat(countMembers(leader, BY_OWNER)).isEqualTo(10 * ROW_COUNT);
    }
  }

  private static TestSession createLegacyIndexes(TestLeader leader, IndexSpec... specs) {
    leader.getPipeline().setClusterUpgraded(false);
    TestSession session = new TestSession(leader);
    Stream.of(specs).forEach(session::createIndex);
    return session;
  }

  private static void submitRandomWrites(TestSession session, SplittableRandom random) {
    TestTransaction update = session.beginTransaction();
    for (int index = 0; index < 10; index++) {
      update.putRow(
          "d/" + random.nextInt(ROW_COUNT), VALUES.get(random.nextInt(VALUES.size() - 1)));
    }
    var _ = update.deleteRow("d/" + random.nextInt(ROW_COUNT)).submit();
  }

  private static IndexDefinition findIndex(TestLeader leader, IndexSpec spec) {
    return leader.getView().getCatalog().findByName(spec.name());
  }

  private static long countMembers(TestLeader leader, IndexSpec spec) {
    return leader.getView().countIndex(findIndex(leader, spec).id(), KeyRange.ALL);
  }

  private static List<String> listViolatingKeys(TestLeader leader) {
    return findIndex(leader, BY_ADDRESS).upgrade().violations().stream()
        .map(violation -> new String(violation.key(), UTF_8))
        .toList();
  }
}
