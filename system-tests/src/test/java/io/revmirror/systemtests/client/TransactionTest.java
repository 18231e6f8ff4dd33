package io.revmirror.systemtests.client;

import static io.revmirror.systemtests.client.ClientFixture.BY_OWNER;
import static io.revmirror.systemtests.client.ClientFixture.DEVICES;
import static io.revmirror.systemtests.client.ClientFixture.TEXT;
import static io.revmirror.systemtests.client.ClientFixture.assertFailsWith;
import static io.revmirror.systemtests.client.ClientFixture.readText;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.client.Client;
import io.revmirror.client.CommitOutcome;
import io.revmirror.client.CommitResult;
import io.revmirror.client.Index;
import io.revmirror.client.KeyPage;
import io.revmirror.client.Query;
import io.revmirror.client.ReadResult;
import io.revmirror.client.Row;
import io.revmirror.client.StoreClient;
import io.revmirror.client.Table;
import io.revmirror.client.Transaction;
import io.revmirror.client.TransactionOptions;
import io.revmirror.client.View;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.Limits;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.systemtests.client.ClientFixture.ClientKind;
import io.revmirror.systemtests.client.ClientFixture.Device;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Serializability (P3), guards and invalid input, on a mirror and on a store client. */
@ParameterizedClass
@EnumSource(ClientKind.class)
class TransactionTest {
  private static final Device ACME_DEVICE = new Device("acme", 2020);
  private static ClientFixture fixture;
  private static StoreClient writer;

  @Parameter ClientKind kind;
  private Client client;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    fixture = new ClientFixture(directory, 1);
    writer = fixture.connectStoreClient();
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  @BeforeEach
  void resetRows() {
    writer.write(
        txn -> {
          txn.forEach(Table.RAW.selectAll(), row -> txn.delete(row.rawKey()));
          txn.put(DEVICES, "b", ACME_DEVICE);
          txn.put(DEVICES, "d", ACME_DEVICE);
        });
    client = fixture.connectClient(kind);
  }

  @AfterEach
  void closeClient() {
    client.close();
  }

  @Test
  void transferUnderQuotaIsVisibleAtOnce() {
    CommitResult<Void> result =
        client.transact(
            txn -> {
              Device device = txn.get(DEVICES, "b").orElseThrow();
              if (txn.count(BY_OWNER, "globex") < 500) {
                txn.put(DEVICES, "b", device.withOwner("globex"));
              }
              return null;
            });

    ReadResult<List<Row<Device>>> owned = client.read(view -> view.find(BY_OWNER, "globex"));
    assertThat(owned.revision()).isEqualTo(result.revision());
    assertThat(owned.value()).extracting(Row::key).containsExactly("b");
    assertThat(writer.resolveCommit(result.transactionId()))
        .isEqualTo(new CommitOutcome(true, result.revision()));
  }

  @Test
  void keysOnlyPagesDoNotHideTheValuesFromLaterReads() {
    client.write(
        txn -> {
          Query<Device> query = BY_OWNER.select("acme").limit(1);
          KeyPage first = txn.findKeyPage(query);
          assertThat(first.keys()).containsExactly("b");
          assertThat(txn.findKeys(query.after(first.nextCursor().orElseThrow())))
              .containsExactly("d");
          assertThat(txn.get(DEVICES, "b")).contains(ACME_DEVICE);
        });
  }

  @Test
  void bodyReadsAtTheMinimumRevision() {
    for (int index = 0; index < 20; index++) {
      long revision = writer.put(TEXT, "key", "value").revision();
      var options = TransactionOptions.DEFAULT.withMinRevision(revision);
      assertThat(client.transact(options, Transaction::getRevision).value()).isEqualTo(revision);
    }
  }

  @Test
  void timeoutEndsTheWaitForAnUnreachableMinimumRevision() {
    var options =
        TransactionOptions.DEFAULT.withMinRevision(1L << 40).withTimeout(Duration.ofMillis(50));
    var result =
        client
            .transactAsync(options, Transaction::getRevision)
            .orTimeout(ClientFixture.TIMEOUT.toSeconds() / 2, SECONDS);
    assertThatThrownBy(result::join)
        .cause()
        .hasFieldOrPropertyWithValue(
            "code", kind == ClientKind.MIRROR ? ErrorCode.STALE : ErrorCode.FUTURE_REVISION);
  }

  @Test
  void transactionPastItsOwnTimeoutIsNotSent() {
    var options = TransactionOptions.DEFAULT.withTimeout(Duration.ofNanos(1));
    client.put(TEXT, "key", "old");
    assertFailsWith(
        ErrorCode.TIMEOUT, () -> client.write(options, txn -> txn.put(TEXT, "key", "new")));
    assertThat(ClientFixture.readText(writer, "key")).contains("old");
  }

  @Test
  void writeSkewIsPrevented() {
    AtomicBoolean isFirstAttempt = new AtomicBoolean(true);
    client.write(
        txn -> {
          if (txn.get(DEVICES, "b").isPresent()) {
            txn.delete(DEVICES, "d");
          }
          if (isFirstAttempt.getAndSet(false)) {
            CompletableFuture.runAsync(() -> writer.delete(DEVICES, "b")).join();
          }
        });

    assertThat(readText(writer, "devices/d")).isPresent();
  }

  @Test
  void phantomsConflict() {
    assertThat(
            countAttempts(
                txn -> txn.get(DEVICES, "x"), () -> writer.put(DEVICES, "x", ACME_DEVICE)))
        .isEqualTo(2);
    assertThat(
            countAttempts(
                txn -> txn.find(DEVICES.selectPrefix("y")),
                () -> writer.put(DEVICES, "y1", ACME_DEVICE)))
        .isEqualTo(2);
    assertThat(
            countAttempts(
                txn -> txn.count(BY_OWNER, "new"),
                () -> writer.put(DEVICES, "z", new Device("new", 1))))
        .isEqualTo(2);
  }

  @Test
  void undoneChangesConflict() {
    Runnable recreateRow =
        () -> {
          writer.delete(DEVICES, "b");
          writer.put(DEVICES, "b", ACME_DEVICE);
        };
    assertThat(countAttempts(txn -> txn.get(DEVICES, "b"), recreateRow)).isEqualTo(2);
    assertThat(countAttempts(txn -> txn.count(BY_OWNER, "acme"), recreateRow)).isEqualTo(2);
  }

  @Test
  void limitedQueryDependsOnlyOnWhatItConsumed() {
    Consumer<Transaction> readFirst = txn -> txn.find(BY_OWNER.select("acme").limit(1));
    assertThat(countAttempts(readFirst, () -> writer.put(DEVICES, "c", ACME_DEVICE))).isEqualTo(1);
    assertThat(countAttempts(readFirst, () -> writer.put(DEVICES, "b", new Device("acme", 1))))
        .isEqualTo(2);
    assertThat(countAttempts(readFirst, () -> writer.put(DEVICES, "a", ACME_DEVICE))).isEqualTo(2);
  }

  @Test
  void countDoesNotDependOnValues() {
    assertThat(
            countAttempts(
                txn -> txn.count(BY_OWNER, "acme"),
                () -> writer.put(DEVICES, "b", new Device("acme", 1))))
        .isEqualTo(1);
  }

  @Test
  void incrementConflictsOnlyIfItsRowIsRead() {
    Consumer<Transaction> increment = txn -> txn.increment(DEVICES, "b", "/year", 1);
    assertThat(countAttempts(increment, () -> writer.write(increment))).isEqualTo(1);
    assertThat(
            countAttempts(
                increment.andThen(txn -> txn.get(DEVICES, "b")), () -> writer.write(increment)))
        .isEqualTo(2);
    assertThat(client.read(view -> view.get(DEVICES, "b")).value())
        .contains(new Device("acme", 2024));
  }

  @Test
  void incrementConflictsWithAnIndexQueryOnlyIfItCanChangeTheResult() {
    Consumer<Transaction> increment = txn -> txn.increment(DEVICES, "b", "/year", 1);
    Consumer<Transaction> independentQueries =
        txn -> {
          assertThat(txn.count(BY_OWNER, "acme")).isEqualTo(2);
          assertThat(txn.findKeys(BY_OWNER.select("acme"))).containsExactly("b", "d");
          assertThat(txn.find(BY_OWNER, "globex")).isEmpty();
        };
    assertThat(countAttempts(increment.andThen(independentQueries), () -> writer.write(increment)))
        .isEqualTo(1);

    List<Device> found = new ArrayList<>();
    Consumer<Transaction> rowQuery =
        txn -> found.add(txn.find(BY_OWNER, "acme").getFirst().value());
    countAttempts(increment.andThen(rowQuery), () -> writer.write(increment));
    assertThat(found).containsExactly(new Device("acme", 2023), new Device("acme", 2024));
  }

  @Test
  void createIndexCopiesItsKeyPrefix() {
    client.write(
        txn -> {
          IndexSpec spec = IndexSpec.of("by_prefix", "p/", IndexField.ofJson("/user"));
          txn.createIndex(spec);
          spec.keyPrefix()[0]++;
        });

    assertThat(client.read(View::listIndexes).value())
        .map(index -> new String(index.spec().keyPrefix(), UTF_8))
        .contains("p/");
    client.dropIndex("by_prefix");
  }

  @Test
  void listedIndexesAreCopies() {
    client.read(View::listIndexes).value().forEach(index -> index.spec().keyPrefix()[0]++);

    client.write(
        txn -> {
          txn.put(DEVICES, "x", ACME_DEVICE);
          assertThat(txn.count(BY_OWNER, "acme")).isEqualTo(3);
        });
  }

  @Test
  void failedGuardsChangeNothing() {
    Consumer<Transaction> insert = txn -> txn.put(DEVICES, "x", ACME_DEVICE);
    List<Consumer<Transaction>> guards =
        List.of(
            txn -> txn.requireAbsent(DEVICES, "b"),
            txn -> txn.requireModRevision(DEVICES, "b", 1),
            txn -> txn.requireCountAtMost(BY_OWNER.select("acme"), 2),
            txn -> txn.requireCountAtLeast(BY_OWNER.select("acme"), 4));
    guards.forEach(
        guard ->
            assertFailsWith(ErrorCode.GUARD_FAILED, () -> client.write(insert.andThen(guard))));
    assertThat(readText(writer, "devices/x")).isEmpty();

    client.write(insert.andThen(txn -> txn.requireCountAtMost(BY_OWNER.select("acme"), 3)));
    assertThat(readText(writer, "devices/x")).isPresent();
  }

  @Test
  void typedUpdateKeepsUnknownMembers() {
    client.put(TEXT, "devices/b", "{\"price\":1.10,\"owner\":\"acme\",\"year\":1}");
    client.write(
        txn ->
            txn.forEach(
                BY_OWNER.select("acme"),
                row -> txn.put(DEVICES, row.key(), row.value().withOwner("globex"))));

    assertThat(readText(client, "devices/b"))
        .contains("{\"price\":1.10,\"owner\":\"globex\",\"year\":1}");
  }

  @Test
  void typedPutMergesOnlyIntoARowThatTheBodyReceived() {
    assertThat(isMergedAfter(txn -> txn.get(DEVICES, "b"))).isTrue();
    assertThat(isMergedAfter(txn -> txn.get(DEVICES.toRawKey("b")))).isTrue();
    assertThat(isMergedAfter(txn -> txn.find(DEVICES.selectAll()))).isTrue();
    assertThat(isMergedAfter(txn -> txn.findPage(BY_OWNER.select("acme")))).isTrue();

    assertThat(isMergedAfter(_ -> {})).isFalse();
    assertThat(isMergedAfter(txn -> txn.get(DEVICES, "c"))).isFalse();
    assertThat(isMergedAfter(txn -> txn.count(DEVICES.selectAll()))).isFalse();
    assertThat(isMergedAfter(txn -> txn.count(BY_OWNER, "acme"))).isFalse();
  }

  private boolean isMergedAfter(Consumer<Transaction> read) {
    client.put(TEXT, "devices/b", "{\"price\":1.10,\"owner\":\"acme\"}");
    client.write(read.andThen(txn -> txn.put(DEVICES, "b", ACME_DEVICE)));
    return readText(client, "devices/b").orElseThrow().contains("price");
  }

  @Test
  void replaceDiscardsTheUnknownMembersThatMakeAPutFail() {
    record Delegate(String user) {}
    record Door(Delegate delegate) {}
    Table<Door> doors = Table.ofJson("doors/", Door.class);
    Door updated = new Door(new Delegate("eve"));
    String stored = "{\"delegate\":{\"user\":\"ann\",\"canUnlock\":true}}";
    client.put(TEXT, "doors/a", stored);
    Consumer<Transaction> read = txn -> txn.get(doors, "a");

    assertFailsWith(
        ErrorCode.INVALID_VALUE,
        () -> client.write(read.andThen(txn -> txn.put(doors, "a", updated))));
    assertThat(readText(client, "doors/a")).contains(stored);

    client.write(read.andThen(txn -> txn.replace(doors, "a", updated)));
    assertThat(readText(client, "doors/a")).contains("{\"delegate\":{\"user\":\"eve\"}}");
  }

  @Test
  void typedCompareAndSwapKeepsUnknownMembers() {
    writer.put(TEXT, "devices/b", "{\"price\":1.10,\"owner\":\"acme\",\"year\":1}");
    var row = writer.read(view -> view.getRow(DEVICES, "b")).value().orElseThrow();
    Consumer<Transaction> swap =
        txn -> {
          txn.requireModRevision(DEVICES, "b", row.modRevision());
          txn.put(DEVICES, "b", row.value().withOwner("globex"));
        };
    client.write(swap);

    assertThat(readText(client, "devices/b"))
        .contains("{\"price\":1.10,\"owner\":\"globex\",\"year\":1}");
    assertFailsWith(ErrorCode.GUARD_FAILED, () -> client.write(swap));
  }

  @Test
  void commitCountsTheRowsThatItDeleted() {
    assertThat(client.delete(DEVICES, "b").deletedCount()).hasValue(1);
    assertThat(client.delete(DEVICES, "b").deletedCount()).hasValue(0);
    // With a put, a mirror may learn the outcome from its stream.
    CommitResult<?> result =
        client.write(
            txn -> {
              txn.put(DEVICES, "a", ACME_DEVICE);
              txn.put(DEVICES, "c", ACME_DEVICE);
              List.of("b", "c", "d", "d").forEach(key -> txn.delete(DEVICES, key));
            });
    assertThat(result.deletedCount()).hasValue(1);
  }

  @Test
  void invalidInputIsNamedAndChangesNothing() {
    long revision = writer.read(View::getRevision).value();
    byte[] key = {1};
    assertFailsWith(ErrorCode.INVALID_KEY, () -> client.put(new byte[0], key));
    assertFailsWith(
        ErrorCode.KEY_TOO_LARGE, () -> client.put(new byte[Limits.MAX_KEY_BYTES + 1], key));
    assertFailsWith(
        ErrorCode.VALUE_TOO_LARGE, () -> client.put(key, new byte[Limits.MAX_VALUE_BYTES + 1]));
    assertFailsWith(ErrorCode.INVALID_VALUE, () -> client.put(TEXT, "devices/x", "{\"owner\":"));
    assertFailsWith(
        ErrorCode.INVALID_VALUE,
        () -> client.write(txn -> txn.increment(DEVICES, "b", "/owner", 1)));
    assertFailsWith(
        ErrorCode.INDEX_NOT_FOUND,
        () -> client.read(view -> view.find(DEVICES.getIndex("absent"))));
    for (int rowCount : new int[] {3, 100}) {
      assertFailsWith(
          ErrorCode.COMMIT_TOO_LARGE,
          () ->
              client.write(
                  txn ->
                      IntStream.range(0, rowCount)
                          .forEach(
                              index ->
                                  txn.put(
                                      new byte[] {(byte) index},
                                      new byte[Limits.MAX_VALUE_BYTES]))));
    }
    assertThatThrownBy(() -> client.read(view -> view.find(BY_OWNER, 17)))
        .hasMessageContaining("has type STRING");
    assertThatThrownBy(() -> client.read(view -> view.find(BY_OWNER, "a", "b")))
        .hasMessageContaining("uses 2 fields");
    assertThatThrownBy(() -> client.put(TEXT, "a" + Character.MIN_SURROGATE, ""))
        .hasMessageContaining("unpaired surrogate");
    assertThat(writer.read(View::getRevision).value()).isEqualTo(revision);
  }

  @Test
  void exceptionBeforeCommitDiscardsWrites() {
    RuntimeException failure = new IllegalStateException("application failure");
    assertThatThrownBy(
            () ->
                client.write(
                    txn -> {
                      txn.put(TEXT, "x", "");
                      txn.beforeCommit(
                          _ -> {
                            throw failure;
                          });
                    }))
        .isSameAs(failure);
    assertThat(readText(writer, "x")).isEmpty();
  }

  @Test
  void resolvingAnUnsentAttemptFencesIt() {
    assertFailsWith(
        ErrorCode.TRANSACTION_FENCED,
        () ->
            client.write(
                txn -> {
                  txn.put(TEXT, "x", "");
                  txn.beforeCommit(
                      id -> assertThat(writer.resolveCommit(id).committed()).isFalse());
                }));
    assertThat(readText(writer, "x")).isEmpty();
  }

  @Test
  void bodyCanNeitherResolveAnIdNorWaitForPropagation() {
    CommitResult<?> commit = client.put(TEXT, "x", "");
    List<ThrowingCallable> calls =
        List.of(
            () -> client.resolveCommit(commit.transactionId()),
            () -> client.resolveCommitAsync(commit.transactionId()).join(),
            () -> client.waitForPropagation(commit.revision()),
            () -> client.waitForPropagationAsync(commit.revision()).join());
    client.write(
        _ ->
            calls.forEach(
                call ->
                    assertThatThrownBy(call).hasMessageContaining("inside a transaction body")));
  }

  @Test
  void bodySeesItsOwnCreationOrDropOfAnIndex() {
    IndexSpec spec = IndexSpec.of("temporary", "temporary/", IndexField.ofJson("/field"));
    Index<byte[]> index = Table.RAW.getIndex(spec.name());
    client.write(
        txn -> {
          txn.createIndex(spec);
          assertFailsWith(ErrorCode.INDEX_NOT_READY, () -> txn.count(index));
        });
    client.waitForIndex(spec.name(), ClientFixture.TIMEOUT);
    client.write(
        txn -> {
          txn.dropIndex(spec.name());
          assertFailsWith(ErrorCode.INDEX_NOT_FOUND, () -> txn.count(index));
          assertThat(txn.listIndexes()).noneMatch(listed -> listed.spec().equals(spec));
        });
  }

  @Test
  void bodySeesItsOwnRestartOfAFailedBuild() {
    IndexSpec spec = IndexSpec.of("failing", "failing/", IndexField.ofJson("/field"));
    client.put(TEXT, "failing/1", "not JSON");
    client.createIndex(spec);
    assertFailsWith(
        ErrorCode.INDEX_FAILED, () -> client.waitForIndex(spec.name(), ClientFixture.TIMEOUT));

    client.write(
        txn -> {
          txn.createIndex(spec);
          assertFailsWith(
              ErrorCode.INDEX_NOT_READY, () -> txn.count(Table.RAW.getIndex(spec.name())));
        });
    client.dropIndex(spec.name());
  }

  @Test
  void queryCopiesItsBound() {
    client.put(TEXT, "x", "");
    byte[] bound = {'x'};
    Query<String> query = TEXT.selectPrefix("x").atLeast(bound);
    bound[0] = 'y';

    assertThat(client.read(view -> view.findKeys(query)).value()).containsExactly("x");
  }

  @Test
  void endedViewsAndClosedClientsFail() {
    View escaped = client.read(view -> view).value();
    assertThatThrownBy(() -> escaped.get(DEVICES, "b")).isInstanceOf(IllegalStateException.class);
    client.close();
    assertFailsWith(ErrorCode.CLOSED, () -> readText(client, "x"));
    assertFailsWith(ErrorCode.CLOSED, () -> client.put(TEXT, "x", ""));
  }

  /** Commits {@code concurrentChange} between the first attempt's {@code reads} and its commit. */
  private int countAttempts(Consumer<Transaction> reads, Runnable concurrentChange) {
    AtomicBoolean isFirstAttempt = new AtomicBoolean(true);
    return client
        .write(
            txn -> {
              reads.accept(txn);
              txn.put(TEXT, "output", "");
              if (isFirstAttempt.getAndSet(false)) {
                CompletableFuture.runAsync(concurrentChange)
                    .thenRunAsync(() -> client.readFresh(View::getRevision))
                    .join();
              }
            })
        .attemptCount();
  }
}
