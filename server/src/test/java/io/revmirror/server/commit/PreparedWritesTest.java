package io.revmirror.server.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.commit.Write;
import io.revmirror.server.index.IndexVerifier;
import io.revmirror.server.validation.PreparedWrites;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Each last request is prepared on a view that lacks the uncommitted requests before it. */
class PreparedWritesTest {
  @AutoClose private final TestLeader leader = new TestLeader(TestLeader.CONFIG);
  private final TestSession session = new TestSession(leader);

  @Test
  void insertIsCreatedAtItsFinalRevisionAndUpdateKeepsItsCreateRevision() {
    long createRevision = session.beginTransaction().putRow("old", "").expectCommit();
    var _ = session.beginTransaction().putRow("other", "").submit();
    long revision = session.beginTransaction().putRow("old", "").putRow("new", "").expectCommit();

    assertRow("old", createRevision, revision, 2);
    assertRow("new", revision, revision, 1);
  }

  @Test
  void deleteOfAKeyThatWasAbsentInTheViewRemovesAPendingInsert() {
    var _ = session.beginTransaction().putRow("a", "").submit();
    session.beginTransaction().deleteRow("a").expectCommit();

    assertThat(leader.getValue("a")).isNull();
  }

  @Test
  void writeMaintainsAnIndexThatReplacedAnotherAfterTheView() {
    session.createIndex(IndexSpec.of("index", "", IndexField.ofJson("/first")));
    IndexSpec replacement = IndexSpec.of("index", "", IndexField.ofJson("/second"));
    var _ = session.beginTransaction().addWrite(new Write.DropIndex("index")).submit();
    var _ = session.beginTransaction().addWrite(new Write.CreateIndex(replacement)).submit();
    session.beginTransaction().putRow("a", "{'second':'x'}").expectCommit();

    assertThat(leader.getView().countIndex(2, KeyRange.ALL)).isEqualTo(1);
    assertThat(IndexVerifier.findMismatches(leader.getView())).isEmpty();
  }

  @Test
  void preparationOnUnpublishedBatchesEqualsThatOnThePublishedView() {
    session.createIndex(IndexSpec.of("index", "", IndexField.ofJson("/tag")));
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 200; round++) {
      leader.setPublicationPaused(true);
      for (int count = random.nextInt(1, 8); count > 0; count--) {
        var _ = createRandomWrites(random).submit();
        if (random.nextBoolean()) {
          leader.commitAll();
        }
      }
      leader.commitAll();
      CommitRequest request = createRandomWrites(random).buildRequest();

      PreparedWrites actual = leader.prepareWrites(request);
      leader.setPublicationPaused(false);

      assertThat(actual.baseRevision()).isEqualTo(request.readRevision());
      assertThat(actual.changes())
          .usingRecursiveComparison()
          .isEqualTo(leader.prepareWrites(request).changes());
    }
  }

  @Test
  void preparationStopsBeforeAnUnpublishedCatalogChange() {
    IndexSpec spec = IndexSpec.of("index", "", IndexField.ofJson("/tag"));
    assertPreparationStopsBefore(transaction -> transaction.addWrite(new Write.CreateIndex(spec)));

    assertThat(IndexVerifier.findMismatches(leader.getView())).isEmpty();
  }

  @Test
  void preparationStopsBeforeAnUnpublishedBatchWithManyRows() {
    assertPreparationStopsBefore(
        transaction -> IntStream.range(0, 3000).forEach(id -> transaction.putRow("k" + id, "")));
  }

  @Test
  void preparationStopsBeforeALargeUnpublishedBatch() {
    assertPreparationStopsBefore(transaction -> transaction.putRow("b", "x".repeat(600_000)));
  }

  private void assertPreparationStopsBefore(Consumer<TestTransaction> writer) {
    leader.setPublicationPaused(true);
    long createRevision = session.beginTransaction().putRow("a", "{'tag':'x'}").expectCommit();
    TestTransaction unusable = session.beginTransaction();
    writer.accept(unusable);
    unusable.expectCommit();
    session.beginTransaction().putRow("a", "{'tag':'y'}").expectCommit();
    TestTransaction last = session.beginTransaction().putRow("a", "{'tag':'z'}");

    assertThat(leader.prepareWrites(last.buildRequest()).baseRevision()).isEqualTo(createRevision);
    last.expectCommit();
    assertThat(leader.getView().getRow(Keys.fromString("a")).version()).isEqualTo(3);
  }

  private TestTransaction createRandomWrites(SplittableRandom random) {
    TestTransaction transaction = session.beginTransaction();
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      String key = "k" + random.nextInt(6);
      if (random.nextInt(3) == 0) {
        transaction.deleteRow(key);
      } else {
        transaction.putRow(key, "{'tag':'%d'}".formatted(random.nextInt(3)));
      }
    }
    return transaction;
  }

  private void assertRow(String key, long createRevision, long modRevision, long version) {
    byte[] rawKey = Keys.fromString(key);
    assertThat(leader.getView().getRow(rawKey))
        .isEqualTo(new StoredRow(rawKey, new byte[0], createRevision, modRevision, version));
  }
}
