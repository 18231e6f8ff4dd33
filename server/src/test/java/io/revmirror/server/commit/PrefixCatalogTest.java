package io.revmirror.server.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.IndexTrees;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.PrefixCatalog;
import io.revmirror.engine.model.PrefixEntry;
import io.revmirror.engine.model.PrefixEntry.Kind;
import io.revmirror.engine.model.PrefixEntry.Status;
import io.revmirror.engine.model.SchemaDefinition;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.commit.Committed;
import io.revmirror.protocol.commit.Write;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PrefixCatalogTest {
  private static final PrefixEntry FIRST = createEntry("a/", 1);
  private static final PrefixEntry SECOND = createEntry("b/", 2);

  @AutoClose private final TestLeader leader = new TestLeader(TestLeader.CONFIG);

  @Test
  void entriesAreSortedReplacedAndDropped() {
    var _ = commitEntry(SECOND);
    var _ = commitEntry(createEntry("a/", 5));
    long revision = commitEntry(FIRST).resultNow();

    assertThat(getPrefixes().entries()).containsExactly(FIRST, SECOND);
    assertThat(commitEntry(FIRST)).isCompletedWithValue(revision);

    leader.changeLeader(0);
    var _ = commitEntry(PrefixEntry.ofDropped(Kind.KEYSPACE, FIRST.prefix()));
    assertThat(getPrefixes().entries()).containsExactly(SECOND);
  }

  @Test
  void manifestHasTheEntriesInADefinitionThatTheLastReleaseIgnores() {
    var _ = commitEntry(FIRST);
    new TestSession(leader).createIndex(IndexSpec.of("index", "", IndexField.ofJson("/a")));
    var _ = commitEntry(SECOND);
    IndexCatalog catalog = leader.getView().getCatalog();
    ByteWriter writer = new ByteWriter();
    catalog.writeTreesTo(writer);

    assertThat(catalog.prefixes().entries()).containsExactly(FIRST, SECOND);
    assertThat(IndexCatalog.readTreesFrom(new ByteReader(writer.toByteArray()))).isEqualTo(catalog);
    assertThat(IndexCatalog.readFrom(new ByteReader(writer.toByteArray())).definitions())
        .filteredOn(definition -> !IndexTrees.isNullTreeId(definition.id()))
        .isEqualTo(catalog.definitions());
  }

  @Test
  void sizeLimitRefusesOnlyRequestsThatGrowTheCatalog() {
    TestSession session = new TestSession(leader);
    PrefixEntry keyspace =
        new PrefixEntry(Kind.KEYSPACE, FIRST.prefix(), Status.READY, new byte[0]);
    session.beginTransaction().addWrite(new Write.PutPrefixEntry(keyspace)).expectCommit();
    assertThat(commitEntry(createEntry("b/", PrefixCatalog.MAX_BYTES))).isCompleted();

    session
        .beginTransaction()
        .addWrite(new Write.PutPrefixEntry(PrefixEntry.ofDropped(Kind.KEYSPACE, FIRST.prefix())))
        .expectCommit();
    session
        .beginTransaction()
        .addWrite(new Write.PutPrefixEntry(keyspace))
        .expectFailure(ErrorCode.LIMIT_EXCEEDED);
  }

  @ParameterizedTest
  @CsvSource({"1000, 100", "-1000000, 1"})
  void schemaCheckEndsAlthoughItsViolationsExceedTheSizeLimit(int freeBytes, int violationCount) {
    TestSession session = new TestSession(leader);
    TestTransaction rows = session.beginTransaction();
    IntStream.range(0, 100).forEach(row -> rows.putRow("a/" + row, "no JSON"));
    rows.expectCommit();
    leader.setEvaluationTime(Duration.ofSeconds(1));
    PrefixEntry schema =
        new PrefixEntry(Kind.SCHEMA, FIRST.prefix(), Status.BUILDING, Keys.fromString("{}"));
    var reply = session.beginTransaction().addWrite(new Write.PutPrefixEntry(schema)).submit();
    leader.advanceTime(Duration.ofSeconds(1));
    var _ = commitEntry(createEntry("b/", PrefixCatalog.MAX_BYTES - freeBytes));
    assertThat(reply.resultNow()).isInstanceOf(Committed.class);

    for (int second = 0; second < 10; second++) {
      leader.advanceTime(Duration.ofSeconds(1));
      leader.commitAll();
    }

    SchemaDefinition.Check check =
        SchemaDefinition.findDefinition(getPrefixes(), FIRST.prefix()).check().orElseThrow();
    assertThat(check.hasFailed()).isTrue();
    assertThat(check.violations()).hasSize(violationCount);
  }

  private static PrefixEntry createEntry(String prefix, int payloadBytes) {
    return new PrefixEntry(
        Kind.KEYSPACE, Keys.fromString(prefix), Status.BUILDING, new byte[payloadBytes]);
  }

  private CompletableFuture<Long> commitEntry(PrefixEntry entry) {
    CompletableFuture<Long> revision = leader.getPipeline().proposePrefixEntry(_ -> entry);
    leader.commitAll();
    assertThat(revision).isDone();
    return revision;
  }

  private PrefixCatalog getPrefixes() {
    return leader.getView().getCatalog().prefixes();
  }
}
