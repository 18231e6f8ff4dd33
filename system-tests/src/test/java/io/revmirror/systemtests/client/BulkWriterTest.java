package io.revmirror.systemtests.client;

import static io.revmirror.systemtests.client.ClientFixture.DEVICES;
import static io.revmirror.systemtests.client.ClientFixture.TEXT;
import static io.revmirror.systemtests.client.ClientFixture.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.client.BulkWriter;
import io.revmirror.client.Row;
import io.revmirror.client.StoreClient;
import io.revmirror.client.Table;
import io.revmirror.client.TransactionOptions;
import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.systemtests.client.ClientFixture.ClientKind;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class BulkWriterTest {
  private static final Table<String> LOCKS = Table.ofStrings("locks/");

  private static ClientFixture fixture;
  private static StoreClient client;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    fixture = new ClientFixture(directory, 1);
    client = fixture.connectStoreClient();
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  @Test
  void flushWithoutWritesReturnsARevisionThatCanPropagate() {
    try (BulkWriter writer = client.openBulkWriter()) {
      assertThatCode(() -> client.waitForPropagation(writer.flush())).doesNotThrowAnyException();
    }
  }

  @Test
  void jobsCompleteOnTheOnlyThreadOfTheClientsExecutor() {
    Table<String> table = Table.ofStrings("executor/");
    try (ExecutorService executor = Executors.newSingleThreadExecutor();
        StoreClient ownClient =
            fixture.configureBuilder(StoreClient.builder()).executor(executor).connect()) {
      Future<Long> deletedCount =
          executor.submit(
              () -> {
                try (BulkWriter writer = ownClient.openBulkWriter()) {
                  writer.put(table, "key", "value");
                }
                return ownClient.deletePrefix(table.toRawKey(""), _ -> {}).deletedCount();
              });

      assertThat(deletedCount).succeedsWithin(ClientFixture.TIMEOUT).isEqualTo(1L);
    }
  }

  @Test
  void lastWriteOfEachKeyWins() {
    Table<String> table = Table.ofStrings("bulk/");
    Map<String, String> expected = new TreeMap<>();
    Random random = new Random(1);
    try (BulkWriter writer = client.openBulkWriter()) {
      for (int index = 0; index < 20_000; index++) {
        String key = "k" + random.nextInt(50_000);
        if (index % 5 == 0) {
          writer.delete(table, key);
          expected.remove(key);
        } else {
          writer.put(table, key, "v" + index);
          expected.put(key, "v" + index);
        }
      }
    }

    List<Row<String>> rows = client.read(view -> view.find(table.selectAll())).value();
    assertThat(rows.stream().collect(Collectors.toMap(Row::key, Row::value))).isEqualTo(expected);
  }

  @Test
  void overwritesARowThatAnotherClientKeepsChanging() {
    Table<String> table = Table.ofStrings("contended/");
    StoreClient otherClient = fixture.connectStoreClient();
    AtomicBoolean isDone = new AtomicBoolean();
    otherClient.put(table, "500", "other");
    CompletableFuture<?> otherWrites =
        CompletableFuture.runAsync(
            () -> {
              while (!isDone.get()) {
                otherClient.put(table, "500", "other");
              }
            },
            Thread::startVirtualThread);
    try (BulkWriter writer = client.openBulkWriter()) {
      IntStream.range(0, 1000).forEach(index -> writer.put(table, "" + index, "bulk"));
    } finally {
      isDone.set(true);
    }
    otherWrites.join();
    assertThat(client.read(view -> view.count(table.selectAll())).value()).isEqualTo(1000);
  }

  @Test
  void splitsWhenDerivedIndexChangesExceedTheCommitLimit() {
    fixture.createIndex(
        IndexSpec.of("by_number", "wide/", IndexField.ofJson("/numbers", FieldType.INTEGER)));
    Table<String> table = Table.ofStrings("wide/");
    String value = "{\"numbers\":" + IntStream.range(0, 500).boxed().toList() + "}";
    try (BulkWriter writer = client.openBulkWriter()) {
      IntStream.range(0, 10).forEach(index -> writer.put(table, "k".repeat(1000) + index, value));
    }

    assertThat(client.read(view -> view.count(table.getIndex("by_number"))).value())
        .isEqualTo(5000);
  }

  @ParameterizedTest
  @EnumSource
  void retriedCommitKeepsItsOrderUnderAUniqueIndex(ClientKind kind) {
    Table<String> table = Table.ofStrings(kind + "/");
    fixture.createIndex(
        IndexSpec.of(kind.name(), kind + "/", IndexField.ofJson("/email")).asUnique());
    try (BulkWriter writer = fixture.connectClient(kind).openBulkWriter()) {
      writer.put(table, "initial", "{}");
      writer.flush();
      // A change after the writer's last commit makes its next attempt on that key conflict.
      client.put(table, "deleted", createUser("freed", 0));
      writer.delete(table, "deleted");
      writer.put(table, "first", createUser("duplicate", 32 << 10));
      writer.put(table, "successor", createUser("freed", 0));
      writer.put(table, "second", createUser("duplicate", 0));

      assertFailsWith(ErrorCode.UNIQUE_VIOLATION, writer::flush);
      assertThat(writer.getSavedCount()).isEqualTo(4);
    }
    assertThat(client.read(view -> view.find(table.selectAll())).value())
        .map(Row::key)
        .containsExactly("first", "initial", "successor");
  }

  @Test
  void savedCountIsTheIndexOfTheRejectedWrite() {
    try (BulkWriter writer = client.openBulkWriter()) {
      assertFailsWith(
          ErrorCode.INVALID_VALUE,
          () -> {
            IntStream.range(0, 3000)
                .forEach(
                    index ->
                        writer.put(
                            TEXT, "devices/%04d".formatted(index), index == 1234 ? "{" : "{}"));
            writer.flush();
          });
      assertThat(writer.getSavedCount()).isEqualTo(1234);
    }
    assertThat(client.read(view -> view.count(DEVICES.selectAll().atMost("1234"))).value())
        .isEqualTo(1234);
  }

  @ParameterizedTest
  @EnumSource
  void jobSurvivesRenewalsOfItsLockAndStopsAtATakeover(ClientKind kind) {
    Table<String> table = Table.ofStrings("guarded/" + kind + "/");
    String lock = kind.name();
    client.put(LOCKS, lock, "{\"owner\":\"first\",\"renewal\":0}");
    CompletableFuture<Long> takeoverRevision;
    List<String> expectedKeys;
    try (BulkWriter writer =
        fixture
            .connectClient(kind)
            .openBulkWriter(
                TransactionOptions.DEFAULT,
                guards -> guards.requireValue(LOCKS, lock, "/owner", "first"))) {
      client.put(LOCKS, lock, "{\"owner\":\"first\",\"renewal\":1}");
      putRows(writer, table, 0, 1000);
      writer.flush();
      takeoverRevision =
          CompletableFuture.supplyAsync(
              () -> client.put(LOCKS, lock, "{\"owner\":\"second\"}").revision(),
              Thread::startVirtualThread);

      assertFailsWith(ErrorCode.GUARD_FAILED, () -> putRows(writer, table, 1000, 1_000_000));

      assertThat(writer.getSavedCount()).isGreaterThanOrEqualTo(1000);
      assertThat(writer.getUnresolvedTransactionIds()).isEmpty();
      expectedKeys =
          writer.getSavedRanges().stream()
              .flatMapToLong(range -> LongStream.range(range.start(), range.end()))
              .mapToObj("%07d"::formatted)
              .toList();
    }
    List<Row<String>> rows = client.read(view -> view.find(table.selectAll())).value();
    assertThat(rows.stream().map(Row::key).toList()).isEqualTo(expectedKeys);
    assertThat(rows).allMatch(row -> row.modRevision() < takeoverRevision.join());
  }

  /** An etcd lock and an expiring row are both lost by a deletion. */
  @Test
  void jobSavesNothingAfterItsLockIsDeleted() {
    Table<String> table = Table.ofStrings("unlocked/");
    long lockRevision = client.put(LOCKS, "deleted", "").revision();
    try (BulkWriter writer =
        client.openBulkWriter(
            TransactionOptions.DEFAULT,
            guards -> guards.requireModRevision(LOCKS, "deleted", lockRevision))) {
      putRows(writer, table, 0, 10);
      writer.flush();
      assertThatIllegalArgumentException()
          .isThrownBy(() -> writer.delete(LOCKS, "deleted"))
          .withMessageContaining("locks/deleted");
      client.write(transaction -> transaction.delete(LOCKS, "deleted"));
      putRows(writer, table, 10, 20);

      assertThatThrownBy(writer::flush).hasMessageContainingAll("locks/deleted", "is absent");
      assertThat(writer.getSavedRanges()).containsExactly(new BulkWriter.WriteRange(0, 10));
    }
    assertThat(client.read(view -> view.count(table.selectAll())).value()).isEqualTo(10);
  }

  private static void putRows(BulkWriter writer, Table<String> table, int start, int end) {
    IntStream.range(start, end).forEach(index -> writer.put(table, "%07d".formatted(index), "v"));
  }

  private static String createUser(String email, int paddingBytes) {
    return "{\"email\":\"%s\",\"padding\":\"%s\"}".formatted(email, "x".repeat(paddingBytes));
  }
}
