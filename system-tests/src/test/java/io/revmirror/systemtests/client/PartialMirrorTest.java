package io.revmirror.systemtests.client;

import static io.revmirror.systemtests.client.ClientFixture.BY_OWNER;
import static io.revmirror.systemtests.client.ClientFixture.DEVICES;
import static io.revmirror.systemtests.client.ClientFixture.TEXT;
import static io.revmirror.systemtests.client.ClientFixture.TIMEOUT;
import static io.revmirror.systemtests.client.ClientFixture.assertFailsWith;
import static io.revmirror.systemtests.client.ClientFixture.readText;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.revmirror.client.BulkWriter;
import io.revmirror.client.ChangeListener;
import io.revmirror.client.CommitEvent;
import io.revmirror.client.CommitResult;
import io.revmirror.client.Cursor;
import io.revmirror.client.Index;
import io.revmirror.client.Mirror;
import io.revmirror.client.Query;
import io.revmirror.client.Row;
import io.revmirror.client.Snapshot;
import io.revmirror.client.StoreClient;
import io.revmirror.client.Table;
import io.revmirror.client.Transaction;
import io.revmirror.client.View;
import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.Keys;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.systemtests.client.ClientFixture.Device;
import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a partial mirror answers and refuses (P13), on a real cluster. */
final class PartialMirrorTest {
  private static final Table<String> GRANTS = Table.ofStrings("grants/");
  private static final Table<String> DENIALS = Table.ofStrings("denials/");
  private static final Index<String> DENIALS_BY_SUBJECT = DENIALS.getIndex("denials_by_subject");
  private static final String ROW = "{\"subject\":\"ann\"}";

  private static ClientFixture fixture;
  private static StoreClient writer;
  private static Mirror mirror;

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  record Counter(String name, long count) {}

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    fixture = new ClientFixture(directory, 3);
    fixture.createIndex(
        IndexSpec.of(DENIALS_BY_SUBJECT.getName(), "denials/", IndexField.ofJson("/subject")));
    fixture.createIndex(IndexSpec.of("wide", "gr", IndexField.ofJson("/subject")));
    writer = fixture.connectStoreClient();
    writer.put(GRANTS, "ann", ROW);
    writer.put(DENIALS, "ann", ROW);
    writer.put(DENIALS, "bob", ROW);
    writer.put(DEVICES, "truck", new Device("acme", 2024));
    writer.createKeyspace("grants/");
    writer.createKeyspace("devices/");
    mirror = fixture.connectMirror(builder -> builder.keyspaces("grants/", "devices/"));
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  @Test
  void answersInsideItsKeyspaces() {
    assertThat(mirror.getKeyspaces()).containsExactly("devices/", "grants/");
    mirror.read(
        view -> {
          assertThat(view.get(GRANTS, "ann")).contains(ROW);
          assertThat(view.get(GRANTS, "absent")).isEmpty();
          assertThat(view.findKeys(BY_OWNER, "acme")).containsExactly("truck");
          assertThat(view.count(TEXT.selectAll().atLeast("grants/ann").atMost("grants/ann")))
              .isOne();
          assertThat(view.findIndex(BY_OWNER.getName())).isPresent();
          assertThat(view.listIndexes(DEVICES)).hasSize(1);
          assertThat(view.listIndexes(GRANTS)).isEmpty();
          return null;
        });
  }

  @Test
  void everyReadOfOtherKeysFailsInEveryKindOfView() {
    long initialCount = mirror.getStatistics().outOfScopeCount();
    List<Consumer<View>> reads =
        listOutOfScopeReads().values().stream().flatMap(List::stream).toList();
    for (Consumer<View> read : reads) {
      assertOutOfScope(() -> mirror.read(view -> applyRead(read, view)));
      assertOutOfScope(() -> mirror.readFresh(view -> applyRead(read, view)));
      assertOutOfScope(() -> mirror.readStale(TIMEOUT, view -> applyRead(read, view)));
      assertOutOfScope(() -> mirror.write(read::accept));
      assertOutOfScope(
          () ->
              mirror.write(
                  transaction -> {
                    transaction.put(DENIALS, "uncommitted", ROW);
                    read.accept(transaction);
                  }));
      try (Snapshot snapshot = mirror.pinSnapshot()) {
        assertOutOfScope(() -> read.accept(snapshot));
      }
    }
    assertThat(readText(writer, "denials/uncommitted")).isEmpty();
    assertThat(mirror.getStatistics().outOfScopeCount() - initialCount)
        .isGreaterThanOrEqualTo(6L * reads.size());
  }

  /** A new method of {@link View} must be added to {@link #listOutOfScopeReads}. */
  @Test
  void refusalsCoverEveryMethodOfAView() {
    assertThat(Arrays.stream(View.class.getMethods()).map(Method::getName))
        .filteredOn(name -> !List.of("getRevision", "prefetch").contains(name))
        .hasSameElementsAs(listOutOfScopeReads().keySet());
  }

  @Test
  void writesGuardsAndIncrementsMayNameAnyKey() {
    writer.put(TEXT, "other/deleted", "");
    CommitResult<?> result =
        mirror.write(
            transaction -> {
              transaction.requireAbsent(TEXT, "other/created");
              transaction.put(TEXT, "other/created", "value");
              assertThat(transaction.get(TEXT, "other/created")).contains("value");
              transaction.put(GRANTS, "mixed", ROW);
              transaction.delete(TEXT, "other/deleted");
              transaction.increment(TEXT, "other/counter", "/count", 2);
            });

    assertThat(result.deletedCount()).hasValue(1);
    assertThat(readText(mirror, "grants/mixed")).contains(ROW);
    assertThat(readText(writer, "other/counter")).contains("{\"count\":2}");
    assertFailsWith(
        ErrorCode.GUARD_FAILED,
        () -> mirror.write(transaction -> transaction.requireAbsent(DENIALS, "ann")));
    long revision = mirror.delete(TEXT, "other/created").revision();
    assertThat(mirror.getStatistics().revision()).isGreaterThanOrEqualTo(revision);
    assertThat(readText(writer, "other/created")).isEmpty();
  }

  @Test
  void writesThatNeedAnUnmirroredRowOrIndexFail() {
    assertOutOfScope(
        () ->
            mirror.write(
                transaction -> {
                  transaction.increment(DENIALS, "ann", "/count", 1);
                  transaction.get(DENIALS, "ann");
                }));
    assertOutOfScope(
        () ->
            mirror.write(
                transaction ->
                    transaction.requireCountAtMost(DENIALS_BY_SUBJECT.select("ann"), 0)));
    assertOutOfScope(mirror::listSchemas);
    assertOutOfScope(() -> mirror.deletePrefix(DENIALS.toRawKey(""), _ -> {}));
    assertOutOfScope(() -> mirror.waitForIndex(DENIALS_BY_SUBJECT.getName(), TIMEOUT));
    assertThat(readText(writer, "denials/ann")).contains(ROW);
  }

  @Test
  void readsAfterOwnWritesToAnyKeysEqualThoseOfAFullMirror() {
    Mirror fullMirror = fixture.connectMirror();
    for (int seed = 0; seed < 50; seed++) {
      assertThat(runRandomBody(mirror, seed))
          .as("seed %d", seed)
          .isEqualTo(runRandomBody(fullMirror, seed));
    }
  }

  /** Returns the results of reads inside the keyspaces, between writes that are never committed. */
  private static List<Object> runRandomBody(Mirror client, int seed) {
    List<Object> results = new ArrayList<>();
    Consumer<Transaction> body =
        transaction -> {
          Random random = new Random(seed);
          results.clear();
          for (int step = 0; step < 12; step++) {
            String prefix = List.of("a/", "devices/", "grants/", "other/").get(random.nextInt(4));
            String key = prefix + "random" + random.nextInt(2);
            switch (random.nextInt(4)) {
              case 0 -> transaction.delete(TEXT, key);
              case 1 -> transaction.increment(TEXT, key, "/year", 1);
              case 2 -> transaction.patch(TEXT, key, "{\"owner\":\"globex\"}");
              default -> transaction.put(TEXT, key, "{\"owner\":\"acme\"}");
            }
            Query<String> query =
                random.nextBoolean()
                    ? GRANTS.selectAll()
                    : TEXT.getIndex(BY_OWNER.getName()).select();
            results.add(
                random.nextBoolean()
                    ? transaction.count(query)
                    : transaction.find(query.reverse().limit(3)).stream().map(Row::value).toList());
          }
          throw new NoSuchElementException();
        };
    assertThatExceptionOfType(NoSuchElementException.class).isThrownBy(() -> client.write(body));
    return results;
  }

  @Test
  void typedWriteKeepsAMemberThatAnUnmirroredIndexReads() {
    Table<Counter> counters = Table.ofJson("counters/", Counter.class);
    fixture.createIndex(
        IndexSpec.of("by_count", "counters/", IndexField.ofJson("/count", FieldType.INTEGER)));

    mirror.put(counters, "single", new Counter("a", 0));
    try (BulkWriter bulkWriter = mirror.openBulkWriter()) {
      bulkWriter.put(counters, "bulk", new Counter("b", 0));
    }

    assertThat(writer.read(view -> view.findKeys(counters.getIndex("by_count"), 0)).value())
        .containsExactly("bulk", "single");
  }

  @Test
  void typedReadFailsWhileAWiderIndexMayMissTheRow() {
    Table<Counter> counters = Table.ofJson("totals/a/", Counter.class);
    writer.put(TEXT, "totals/a/sparse", "{\"name\":\"a\"}");
    writer.createKeyspace("totals/a/");
    Mirror streaming = fixture.connectMirror(builder -> builder.keyspaces("totals/a/"));
    Function<View, Counter> reader = view -> view.get(counters, "sparse").orElseThrow();
    assertThat(streaming.readFresh(reader).value()).isEqualTo(new Counter("a", 0));

    fixture.createIndex(
        IndexSpec.of("by_total", "totals/", IndexField.ofJson("/count", FieldType.INTEGER)));
    // The checkpoint of a new keyspace includes the index.
    writer.createKeyspace("totals/b/");
    Mirror loaded = fixture.connectMirror(builder -> builder.keyspaces("totals/a/", "totals/b/"));

    assertFailsWith(ErrorCode.INVALID_VALUE, () -> writer.readFresh(reader));
    for (Mirror partial : List.of(streaming, loaded)) {
      assertOutOfScope(() -> partial.readFresh(reader));
      assertThat(partial.getStatistics().outOfScopeCount()).isOne();
      partial.put(counters, "complete", new Counter("b", 0));
      assertThat(partial.read(view -> view.get(counters, "complete")).value())
          .contains(new Counter("b", 0));
      assertThat(partial.read(view -> view.listIndexes(counters)).value()).isEmpty();
    }
    writer.dropIndex("by_total");
    assertThat(streaming.readFresh(reader).value()).isEqualTo(new Counter("a", 0));
    assertThat(loaded.readFresh(reader).value()).isEqualTo(new Counter("a", 0));
  }

  @Test
  void transactionRerunsAfterAConflict() {
    List<String> values = new ArrayList<>();
    mirror.write(
        transaction -> {
          values.add(transaction.get(GRANTS, "contended").orElse("absent"));
          if (values.size() == 1) {
            CompletableFuture.runAsync(() -> writer.put(GRANTS, "contended", ROW)).join();
          }
          transaction.put(TEXT, "other/copy", values.getLast());
        });

    assertThat(values).containsExactly("absent", ROW);
    assertThat(readText(writer, "other/copy")).contains(ROW);
  }

  @Test
  void followsRevisionsAndBarriersOfOtherKeys() {
    long revision = writer.put(TEXT, "other/first", "").revision();
    assertThat(mirror.readAtLeast(revision, View::getRevision).value())
        .isGreaterThanOrEqualTo(revision);

    revision = writer.put(TEXT, "other/second", "").revision();
    writer.waitForPropagation(revision);
    assertThat(mirror.read(View::getRevision).value()).isGreaterThanOrEqualTo(revision);
  }

  @Test
  void listenerGetsOnlyItsKeyspacesAndCannotAskForOthers() throws InterruptedException {
    BlockingQueue<Object> events = new LinkedBlockingQueue<>();
    try (var _ =
        mirror.addListener(
            new ChangeListener() {
              @Override
              public void onCommit(CommitEvent event) {
                events.add(event);
              }

              @Override
              public void onReload(long revision) {
                events.add(revision);
              }
            })) {
      mirror.readFresh(View::getRevision);
      assertThat(events.poll(TIMEOUT.toSeconds(), SECONDS)).isInstanceOf(Long.class);
      writer.put(TEXT, "other/unheard", "");
      long revision =
          writer
              .write(
                  transaction -> {
                    transaction.put(GRANTS, "heard", ROW);
                    transaction.put(DENIALS, "unheard", "{}");
                  })
              .revision();

      CommitEvent event = (CommitEvent) events.poll(TIMEOUT.toSeconds(), SECONDS);

      assertThat(event.getRevision()).isEqualTo(revision);
      assertThat(event.getChanges(GRANTS)).hasSize(1);
      assertThat(event.getChanges(DEVICES)).isEmpty();
      assertOutOfScope(() -> event.getChanges(DENIALS));
      assertOutOfScope(() -> event.getChanges(Table.RAW));
    }
  }

  @Test
  void unknownKeyspaceFailsTheConnection() {
    for (String prefix : List.of("denials/", "grants/a", "grants")) {
      assertFailsWith(
          ErrorCode.KEYSPACE_NOT_FOUND,
          () -> fixture.connectMirror(builder -> builder.keyspaces("devices/", prefix)));
    }
    assertThatIllegalArgumentException().isThrownBy(() -> Mirror.builder().keyspaces());
    assertThatIllegalArgumentException().isThrownBy(() -> Mirror.builder().keyspaces(""));
    assertThatIllegalArgumentException().isThrownBy(() -> Mirror.builder().keyspaces("a", "ab"));
  }

  @Test
  void mirrorOfADroppedKeyspaceRefusesReadsUntilItIsCreatedAgain() {
    writer.createKeyspace("temporary/");
    Mirror temporary = fixture.connectMirror(builder -> builder.keyspaces("temporary/"));

    writer.dropKeyspace("temporary/");
    writer.waitForPropagation(writer.put(TEXT, "temporary/row", "value").revision());

    assertFailsWith(ErrorCode.KEYSPACE_NOT_FOUND, () -> temporary.readFresh(View::getRevision));
    assertFailsWith(ErrorCode.STALE, () -> readText(temporary, "temporary/row"));

    writer.createKeyspace("temporary/");
    temporary.waitUntilReady(TIMEOUT);
    assertThat(readText(temporary, "temporary/row")).contains("value");
  }

  /** Returns reads that reach beyond the keyspaces, by the name of their method. */
  private static Map<String, List<Consumer<View>>> listOutOfScopeReads() {
    byte[] rawKey = DENIALS.toRawKey("ann");
    Cursor cursor =
        writer
            .read(view -> view.findPage(DENIALS.selectAll().limit(1)))
            .value()
            .nextCursor()
            .orElseThrow();
    List<Query<?>> queries =
        List.of(
            DENIALS.selectAll(),
            DENIALS.selectAll().after(cursor),
            DENIALS_BY_SUBJECT.select("ann"),
            TEXT.getIndex("wide").select("ann"),
            GRANTS.getIndex("unknown").select("ann"),
            Table.RAW.selectAll(),
            TEXT.selectPrefix("grants"),
            TEXT.selectAll().atLeast("grants/").limit(1),
            TEXT.selectAll().atLeast("devices/").lessThan("grants0"),
            TEXT.selectAll().atLeast("grants/").atMost("grants0"));
    return Map.ofEntries(
        Map.entry(
            "get",
            List.of(
                view -> view.get(rawKey),
                view -> view.get(DENIALS, "absent"),
                view -> view.get(TEXT, "grants"))),
        Map.entry(
            "getRow", List.of(view -> view.getRow(rawKey), view -> view.getRow(DENIALS, "ann"))),
        Map.entry(
            "getAll",
            List.of(
                view -> view.getAll(List.of(Keys.fromString("grants/ann"), rawKey)),
                view -> view.getAll(DENIALS, List.of("ann")))),
        Map.entry("find", mapQueries(queries, View::find)),
        Map.entry("findPage", mapQueries(queries, View::findPage)),
        Map.entry("findKeys", mapQueries(queries, View::findKeys)),
        Map.entry("findKeyPage", mapQueries(queries, View::findKeyPage)),
        Map.entry("count", mapQueries(queries, View::count)),
        Map.entry("forEach", mapQueries(queries, (view, query) -> view.forEach(query, _ -> {}))),
        Map.entry(
            "forEachRawKey",
            mapQueries(queries, (view, query) -> view.forEachRawKey(query, _ -> {}))),
        Map.entry("listIndexes", List.of(View::listIndexes, view -> view.listIndexes(DENIALS))),
        Map.entry(
            "findIndex",
            List.of(view -> view.findIndex("wide"), view -> view.findIndex("unknown"))));
  }

  private static List<Consumer<View>> mapQueries(
      List<Query<?>> queries, BiConsumer<View, Query<?>> read) {
    return queries.stream().<Consumer<View>>map(query -> view -> read.accept(view, query)).toList();
  }

  private static Object applyRead(Consumer<View> read, View view) {
    read.accept(view);
    return view;
  }

  private static void assertOutOfScope(ThrowingCallable operation) {
    assertFailsWith(ErrorCode.OUT_OF_SCOPE, operation);
  }
}
