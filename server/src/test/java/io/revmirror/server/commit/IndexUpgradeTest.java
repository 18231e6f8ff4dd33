package io.revmirror.server.commit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.batch.ChangeBatchBuilder;
import io.revmirror.engine.extract.IndexKeyExtractor;
import io.revmirror.engine.extract.RowParser;
import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.IndexState;
import io.revmirror.engine.model.IndexUpgrade;
import io.revmirror.engine.model.IndexUpgrade.Phase;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.commit.Guard;
import io.revmirror.server.index.IndexVerifier;
import io.revmirror.server.state.BatchMark;
import io.revmirror.server.state.BatchMetadata;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Upgrades indexes that version 0.2.0 built by the legacy rules. */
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
        TestSession session =
            inheritLegacyIndexes(
                leader,
                createRows(ROW_COUNT, index -> VALUES.get(index % VALUES.size())),
                BY_OWNER,
                BY_ADDRESS);
        assertThat(countMembers(leader, BY_OWNER)).isEqualTo(ROW_COUNT / VALUES.size());
        assertThat(countMembers(leader, BY_ADDRESS)).isEqualTo(ROW_COUNT / VALUES.size());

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
  void everyViolatingRowIsNamedUntilItIsCorrected() {
    try (TestLeader leader = new TestLeader(TestLeader.CONFIG)) {
      List<String> invalidKeys = IntStream.range(10, 60).mapToObj(index -> "d/z" + index).toList();
      Map<String, String> rows = new HashMap<>(Map.of("d/a", VALUES.get(0), "d/b", VALUES.get(1)));
      invalidKeys.forEach(key -> rows.put(key, UNINTERPRETABLE));
      TestSession session = inheritLegacyIndexes(leader, rows, BY_ADDRESS.asUnique());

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
      Map<String, String> rows = createRows(10 * ROW_COUNT, _ -> "{}");
      rows.put("d/last", VALUES.get(0));
      TestSession session = inheritLegacyIndexes(leader, rows, BY_ADDRESS.asUnique());
      IndexDefinition index = findIndex(leader, BY_ADDRESS);
      Guard guard = new Guard.IndexCountAtMost(index.id(), TestTransaction.getEntryRange("x"), 0);
      List<Supplier<TestTransaction>> transactions =
          List.of(
              () -> session.beginTransaction().putRow("d/duplicate", VALUES.get(0)),
              () -> session.beginTransaction().addGuard(guard).putRow("other", ""),
              () -> session.beginTransaction().readEntry(index, "x").putRow("other", ""));
      List<CompletableFuture<Message>> replies = new ArrayList<>();
      transactions.forEach(pending -> replies.add(pending.get().submit()));
      while (findIndex(leader, BY_ADDRESS).upgrade().phase() == Phase.PENDING) {
        leader.commitNext();
      }
      transactions.forEach(repairing -> replies.add(repairing.get().submit()));
      session.beginTransaction().deleteRow("d/0").putRow("other", "").expectCommit();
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
      String key = "d/" + "k".repeat(3000);
      List<String> emails =
          IntStream.range(0, 1000).mapToObj(index -> "{'address':'" + index + "'}").toList();
      TestSession session =
          inheritLegacyIndexes(leader, Map.of(key, "{'emails':" + emails + "}"), BY_ADDRESS);

      session.beginTransaction().putRow("other", "").expectCommit();

      assertThat(listViolatingKeys(leader)).containsExactly(key);
      session.beginTransaction().deleteRow(key).expectCommit();
      assertThat(listViolatingKeys(leader)).isEmpty();
    }
  }

  @Test
  void repairedEntryConflictsWithEarlierReadsAndCountsForGuards() {
    try (TestLeader leader = new TestLeader(TestLeader.CONFIG)) {
      TestSession session =
          inheritLegacyIndexes(leader, Map.of("d/1", "{'owner':'a'}"), BY_OWNER.asUnique());
      long readRevision = leader.getView().getRevision();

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
  void updateOfARepairedMemberConflicts() {
    try (TestLeader leader = new TestLeader(TestLeader.CONFIG)) {
      TestSession session = inheritLegacyIndexes(leader, Map.of("d/1", "{'owner':'a'}"), BY_OWNER);
      IndexDefinition index = findIndex(leader, BY_OWNER);

      session.beginTransaction().putRow("other", "").expectCommit();
      TestTransaction reader = session.beginTransaction().readRows(index, "a");
      session.beginTransaction().putRow("d/1", "{'owner':'a'}").expectCommit();
      reader.putRow("other", "").expectConflict();
    }
  }

  @Test
  void unfinishedLegacyBuildRestartsUnderTheCurrentRules() {
    try (TestLeader leader = new TestLeader(TestLeader.CONFIG)) {
      TestSession session =
          inheritLegacyState(
              leader,
              createRows(10 * ROW_COUNT, _ -> "{'owner':'a'}"),
              List.of(IndexDefinition.ofBuilding(1, BY_OWNER, BY_OWNER.keyPrefix())));

      session.beginTransaction().putRow("other", "").expectCommit();

      assertThat(findIndex(leader, BY_OWNER)).isEqualTo(IndexDefinition.ofReady(2, BY_OWNER));
      assertThat(countMembers(leader, BY_OWNER)).isEqualTo(10 * ROW_COUNT);
    }
  }

  private static Map<String, String> createRows(int rowCount, IntFunction<String> valueFactory) {
    return IntStream.range(0, rowCount)
        .boxed()
        .collect(toMap(index -> "d/" + index, valueFactory::apply));
  }

  static TestSession inheritLegacyIndexes(
      TestLeader leader, Map<String, String> rows, IndexSpec... specs) {
    return inheritLegacyState(
        leader,
        rows,
        IntStream.range(0, specs.length)
            .mapToObj(index -> IndexDefinition.ofReady(index + 1, specs[index]))
            .toList());
  }

  /** Commits {@code rows} with their legacy entries in the ready {@code indexes}. */
  private static TestSession inheritLegacyState(
      TestLeader leader, Map<String, String> rows, List<IndexDefinition> indexes) {
    TestSession session = new TestSession(leader);
    long revision = leader.getView().getRevision() + 1;
    ChangeBatchBuilder builder =
        new ChangeBatchBuilder(revision - 1, leader.getView().getHistoryHash());
    builder.beginCommit(TransactionId.NONE);
    List<IndexDefinition> legacyIndexes =
        indexes.stream().map(index -> index.withUpgrade(IndexUpgrade.PENDING)).toList();
    legacyIndexes.forEach(builder::putIndex);
    RowParser parser = new RowParser(indexes.stream().map(IndexDefinition::spec).toList());
    rows.forEach(
        (key, value) -> {
          StoredRow row =
              new StoredRow(
                  key.getBytes(UTF_8),
                  value.replace('\'', '"').getBytes(UTF_8),
                  revision,
                  revision,
                  1);
          builder.putRow(row.key(), row.value(), revision, 1);
          for (IndexDefinition index : legacyIndexes) {
            if (index.isReady()) {
              new IndexKeyExtractor(index)
                  .extractNewKeys(parser.openNewRow(row))
                  .forEach(indexKey -> builder.addIndexEntry(index.id(), indexKey, row.key()));
            }
          }
        });
    leader.inheritBatch(
        builder
            .endCommit()
            .build(new BatchMetadata(0, BatchMark.NONE, 0, List.of()).encode(new byte[0])));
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
