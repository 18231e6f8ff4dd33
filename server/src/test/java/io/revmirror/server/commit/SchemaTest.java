package io.revmirror.server.commit;

import static io.revmirror.protocol.ErrorCode.INVALID_VALUE;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.PrefixEntry;
import io.revmirror.engine.model.SchemaDefinition;
import io.revmirror.engine.model.SchemaDefinition.Check;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.commit.Write;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class SchemaTest {
  private static final String AT_MOST_5 = "{\"properties\":{\"n\":{\"maximum\":5}}}";
  private static final String AT_LEAST_1 = "{\"properties\":{\"n\":{\"minimum\":1}}}";

  /** The legacy rules accept "t5". Only RE2 admits the escaped dash. */
  private static final String LEGACY_PATTERN =
      "{\"properties\":{\"id\":{\"pattern\":\"^([Tt]ruck\\\\-5|T[0-9])$\"}}}";

  private static final int LARGE_ROW_COUNT = 20_000;

  @AutoClose private final TestLeader leader = new TestLeader(TestLeader.CONFIG);
  private final TestSession session = new TestSession(leader);

  @Test
  void putsIncrementsAndProceduresAreChecked() {
    setSchema("a/", AT_MOST_5);
    Write increment = new Write.Increment(Keys.fromString("a/1"), "/n", 1);
    putRow("a/1", 4).putRow("b/1", "no JSON").expectCommit();
    session.beginTransaction().addWrite(increment).expectCommit();

    assertThat(putRow("a/2", 6).expectFailure(INVALID_VALUE))
        .startsWith(
            "key a/2 violates the schema of prefix 'a/': member /n breaks rule"
                + " #/properties/n/maximum");
    putRow("a/2", 6).makeExpensive().expectFailure(INVALID_VALUE);
    session.beginTransaction().addWrite(increment).expectFailure(INVALID_VALUE);
    Write patch = new Write.Patch(Keys.fromString("a/1"), Keys.fromString("{\"n\":6}"));
    session.beginTransaction().addWrite(patch).expectFailure(INVALID_VALUE);
    CompletableFuture<?> procedure =
        leader
            .getPipeline()
            .submitProcedure(
                7,
                0,
                draft -> {
                  draft.putRow(Keys.fromString("a/2"), Keys.fromString("{\"n\":6}"));
                  return true;
                });
    leader.commitAll();
    assertThat(procedure.exceptionNow()).hasMessageContaining("member /n");
    assertThat(leader.getValue("a/2")).isNull();
  }

  @Test
  void schemasOfNestedPrefixesAllApplyUntilTheyAreDropped() {
    setSchema("", AT_MOST_5);
    setSchema("a/", AT_LEAST_1);

    putRow("a/1", 0).expectFailure(INVALID_VALUE);
    putRow("a/1", 6).expectFailure(INVALID_VALUE);
    dropSchema("").expectCommit();
    putRow("a/1", 6).expectCommit();
    dropSchema("").expectFailure(ErrorCode.PRECONDITION_FAILED);
  }

  @Test
  void writePreparedBeforeTheSchemaWasPublishedIsChecked() {
    var _ = proposeSchema("a/", AT_MOST_5).submit();
    leader.advanceTime(Duration.ofMillis(100));
    assertThat(findSchema("a/")).isNull();

    putRow("a/1", 6).expectFailure(INVALID_VALUE);
  }

  @Test
  void existingRowsFailTheCheckAndThePreviousSchemaRemains() {
    setSchema("a/", AT_LEAST_1);
    putRow("a/1", 6).putRow("a/2", "{'n':1}").putRow("a/3", "{'n':7}").expectCommit();
    setSchema("a/", AT_MOST_5);

    assertThat(findSchema("a/").document()).contains(AT_LEAST_1);
    assertThat(getCheck().violations())
        .map(message -> message.substring(0, 7))
        .containsExactly("key a/1", "key a/3");
    putRow("a/4", 6).expectCommit();
    putRow("a/4", 0).expectFailure(INVALID_VALUE);
  }

  @Test
  void checkStopsAtTheLimitOfViolations() {
    putManyRows(6);
    setSchema("a/", AT_MOST_5);

    assertThat(getCheck().violations()).hasSize(SchemaDefinition.MAX_VIOLATION_COUNT);
  }

  @Test
  void bothSchemasApplyDuringAReplacementThatALaterLeaderCompletes() {
    putManyRows(3);
    setSchema("a/", AT_LEAST_1);
    startSlowCheck(AT_MOST_5);
    long checkedRowCount = getCheck().checkedRowCount();
    leader.changeLeader(0);

    CompletableFuture<Message> tooSmall = putRow("a/0", 0).submit();
    CompletableFuture<Message> tooLarge = putRow("a/0", 6).submit();
    runUntil(() -> getCheck().checkedRowCount() != checkedRowCount);
    TestTransaction.assertFailure(tooSmall.resultNow(), INVALID_VALUE);
    TestTransaction.assertFailure(tooLarge.resultNow(), INVALID_VALUE);
    assertThat(getCheck().checkedRowCount()).isGreaterThan(checkedRowCount);

    runUntil(() -> findSchema("a/").check().isEmpty());
    putRow("a/0", 0).expectCommit();
  }

  @Test
  void checkRestartsIfItsSchemaWasDroppedMeanwhile() {
    putManyRows(3);
    startSlowCheck(AT_MOST_5);
    long firstId = getCheck().id();

    var _ = dropSchema("a/").submit();
    var _ = putRow("a/0", 6).submit();
    var _ = proposeSchema("a/", AT_MOST_5).submit();
    runUntil(
        () ->
            findSchema("a/") != null
                && findSchema("a/").getRunningCheck().isEmpty()
                && leader.getValue("a/0") != null);

    assertThat(getCheck().id()).isGreaterThan(firstId);
    assertThat(getCheck().violations()).singleElement().asString().startsWith("key a/0 ");
  }

  @Test
  void schemaInForceIsSetAgainWithoutACommit() {
    setSchema("a/", AT_MOST_5);
    long revision = leader.getView().getRevision();
    var _ = proposeSchema("a/", AT_MOST_5).call();

    assertThat(leader.getView().getRevision()).isEqualTo(revision);
  }

  @Test
  void invalidOrOversizedDocumentIsRefused() {
    proposeSchema("a/", "{\"type\":1}").expectFailure(INVALID_VALUE);
    proposeSchema("a/", "{}" + " ".repeat(64 << 10)).expectFailure(ErrorCode.LIMIT_EXCEEDED);
  }

  @Test
  void compiledSchemasAreLimitedToAShareOfTheHeap() {
    String patterns = "{\"pattern\":\"a{0,1000}b{0,1000}\"},".repeat(120); // 15 MiB compiled.
    IntFunction<String> documents = id -> "{\"const\":" + id + ",\"anyOf\":[" + patterns + "true]}";
    int count = 0;
    Message reply = proposeSchema("0/", documents.apply(0)).call();
    while (!(reply instanceof Failure)) {
      count++;
      assertThat(count * (14L << 20)).isLessThan(Runtime.getRuntime().maxMemory() / 16);
      reply = proposeSchema(count + "/", documents.apply(count)).call();
    }

    TestTransaction.assertFailure(reply, ErrorCode.LIMIT_EXCEEDED);
    assertThat(count).isGreaterThan(1);
    setSchema("0/", documents.apply(999));
    dropSchema("1/").expectCommit();
    setSchema(count + "/", documents.apply(count));
  }

  @Test
  void legacyRulesApplyUntilEveryMemberIsUpgraded() {
    setLegacySchema();
    leader.advanceTime(Duration.ofSeconds(1));
    leader.commitAll();

    putId("a/2", "t5").expectCommit();
    assertThat(findSchema("a/").toEntry().payload())
        .isEqualTo(new ByteWriter().writeString(LEGACY_PATTERN).toByteArray());
    proposeSchema("b/", "{\"pattern\":\"\\\\p{sc=Greek}\"}").expectFailure(INVALID_VALUE);
  }

  @Test
  void upgradeNamesTheInvalidRowsAndKeepsTheSchemaInForce() {
    setLegacySchema();
    upgradeUntilRecheckFails();

    assertThat(findSchema("a/").recheck().orElseThrow().violations())
        .singleElement()
        .asString()
        .startsWith("key a/1 violates the schema of prefix 'a/'");
    putId("a/2", "t5").expectFailure(INVALID_VALUE);
    putId("a/2", "truck-5").expectCommit();
    proposeSchema("b/", LEGACY_PATTERN).expectFailure(INVALID_VALUE);
    long revision = leader.getView().getRevision();
    var _ = proposeSchema("a/", LEGACY_PATTERN).call();
    assertThat(leader.getView().getRevision()).isEqualTo(revision);

    // A library of 0.6.0 reads the same entry as before.
    PrefixEntry entry = findSchema("a/").toEntry();
    ByteReader reader = new ByteReader(entry.payload());
    assertThat(entry.status()).isEqualTo(PrefixEntry.Status.READY);
    assertThat(reader.readString()).isEqualTo(LEGACY_PATTERN);
    reader.requireEnd();
  }

  @Test
  void recheckPassesOnceTheRowsAreCorrected() {
    setLegacySchema();
    upgradeUntilRecheckFails();

    putId("a/1", "T5").expectCommit();
    putEntry(PrefixEntry.ofDropped(PrefixEntry.Kind.SCHEMA, findSchema("a/").getRecheckPrefix()))
        .expectCommit();
    runUntil(() -> findSchema("a/").recheck().isEmpty());

    assertThat(listEntries()).hasSize(1);
    putId("a/1", "t5").expectFailure(INVALID_VALUE);
  }

  @Test
  void recheckOutlastsAFailedReplacementAndEndsWithItsDocument() {
    setLegacySchema();
    upgradeUntilRecheckFails();

    setSchema("a/", "false");
    assertThat(findSchema("a/").recheck().orElseThrow().violations()).hasSize(1);

    setSchema("a/", "true");
    assertThat(findSchema("a/").recheck()).isEmpty();
    runUntil(() -> listEntries().size() == 1);
  }

  @Test
  void laterLeaderCompletesARecheck() {
    putManyRows(3);
    setLegacySchema();
    leader.setEvaluationTime(Duration.ofMillis(1100));
    leader.getPipeline().setClusterUpgraded(true);
    runUntil(() -> listEntries().size() == 2);
    assertThat(findSchema("a/").getRunningRecheck()).isPresent();

    leader.changeLeader(0);
    upgradeUntilRecheckFails();

    assertThat(findSchema("a/").recheck().orElseThrow().checkedRowCount())
        .isEqualTo(LARGE_ROW_COUNT + 1);
  }

  @Test
  void checkThatBeganUnderTheLegacyRulesStartsAgain() {
    leader.getPipeline().setClusterUpgraded(false);
    putId("a/1", "t5").expectCommit();
    putManyRows(3);
    startSlowCheck(LEGACY_PATTERN);
    assertThat(getCheck().violations()).isEmpty();

    leader.changeLeader(0); // Ends the round that is running.
    leader.getPipeline().setClusterUpgraded(true);
    runUntil(() -> findSchema("a/").getRunningCheck().isEmpty());

    assertThat(getCheck().violations()).singleElement().asString().startsWith("key a/1 ");
  }

  @Test
  void schemaOnWhichTheRulesAgreeNeedsNoRecheck() {
    leader.getPipeline().setClusterUpgraded(false);
    setSchema("a/", AT_MOST_5);

    leader.getPipeline().setClusterUpgraded(true);
    runUntil(() -> !findSchema("a/").hasLegacyRules());

    assertThat(findSchema("a/").recheck()).isEmpty();
  }

  private void setLegacySchema() {
    leader.getPipeline().setClusterUpgraded(false);
    setSchema("a/", LEGACY_PATTERN);
    putId("a/1", "t5").expectCommit();
  }

  private void upgradeUntilRecheckFails() {
    leader.getPipeline().setClusterUpgraded(true);
    runUntil(() -> findSchema("a/").recheck().filter(Check::hasFailed).isPresent());
  }

  private TestTransaction putId(String key, String id) {
    return session.beginTransaction().putRow(key, "{'id':'" + id + "'}");
  }

  private List<PrefixEntry> listEntries() {
    return leader.getView().getCatalog().prefixes().entries();
  }

  /** Returns once a check of {@code document} has committed progress, with rows remaining. */
  private void startSlowCheck(String document) {
    leader.setEvaluationTime(Duration.ofMillis(1100));
    var _ = proposeSchema("a/", document).submit();
    runUntil(
        () ->
            findSchema("a/") != null
                && findSchema("a/")
                    .check()
                    .filter(check -> check.checkedRowCount() > 0)
                    .isPresent());
  }

  private void putManyRows(int number) {
    for (int first = 0; first < LARGE_ROW_COUNT; first += 5000) {
      TestTransaction transaction = session.beginTransaction();
      for (int row = first; row < first + 5000; row++) {
        transaction.putRow("a/row" + row, "{'n':" + number + "}");
      }
      transaction.expectCommit();
    }
  }

  private void setSchema(String prefix, String document) {
    proposeSchema(prefix, document).expectCommit();
    runUntil(() -> findSchema(prefix).getRunningCheck().isEmpty());
  }

  private void runUntil(BooleanSupplier condition) {
    for (int stepCount = 0; !condition.getAsBoolean(); stepCount++) {
      assertThat(stepCount).isLessThan(1000);
      leader.advanceTime(Duration.ofMillis(100));
      leader.commitAll();
    }
  }

  private TestTransaction putRow(String key, int number) {
    return session.beginTransaction().putRow(key, "{'n':" + number + "}");
  }

  private TestTransaction proposeSchema(String prefix, String document) {
    return putEntry(
        new PrefixEntry(
            PrefixEntry.Kind.SCHEMA,
            Keys.fromString(prefix),
            PrefixEntry.Status.BUILDING,
            Keys.fromString(document)));
  }

  private TestTransaction dropSchema(String prefix) {
    return putEntry(PrefixEntry.ofDropped(PrefixEntry.Kind.SCHEMA, Keys.fromString(prefix)));
  }

  private TestTransaction putEntry(PrefixEntry entry) {
    return session.beginTransaction().addWrite(new Write.PutPrefixEntry(entry));
  }

  private Check getCheck() {
    return findSchema("a/").check().orElseThrow();
  }

  private SchemaDefinition findSchema(String prefix) {
    return SchemaDefinition.findDefinition(
        leader.getView().getCatalog().prefixes(), Keys.fromString(prefix));
  }
}
