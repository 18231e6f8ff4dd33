package io.revmirror.systemtests.client;

import static io.revmirror.systemtests.client.ClientFixture.BY_OWNER;
import static io.revmirror.systemtests.client.ClientFixture.DEVICES;
import static io.revmirror.systemtests.client.ClientFixture.TEXT;
import static io.revmirror.systemtests.client.ClientFixture.assertFailsWith;
import static io.revmirror.systemtests.client.ClientFixture.readText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.client.BulkWriter;
import io.revmirror.client.Client;
import io.revmirror.client.Cursor;
import io.revmirror.client.Query;
import io.revmirror.client.Row;
import io.revmirror.client.Snapshot;
import io.revmirror.client.StoreClient;
import io.revmirror.client.View;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.read.CatalogReply;
import io.revmirror.systemtests.client.ClientFixture.ClientKind;
import io.revmirror.systemtests.client.ClientFixture.Device;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Nested calls, slow callbacks and foreign tokens cannot bypass the guarantees of reads. */
class ReadGuaranteesTest {
  private static ClientFixture fixture;
  private static ClientFixture otherFixture;
  private static StoreClient writer;

  @BeforeAll
  static void startClusters(@TempDir Path directory) throws IOException {
    fixture = new ClientFixture(directory.resolve("own"), 1);
    otherFixture = new ClientFixture(directory.resolve("other"), 1);
    writer = fixture.connectStoreClient();
    for (Client client : List.of(writer, otherFixture.connectStoreClient())) {
      List.of("a", "b", "c").forEach(key -> client.put(DEVICES, key, new Device("acme", 1)));
    }
  }

  @AfterAll
  static void stopClusters() {
    fixture.close();
    otherFixture.close();
  }

  @ParameterizedTest
  @EnumSource
  void bodyCannotBypassItsTransaction(ClientKind kind) {
    Client client = fixture.connectClient(kind);
    try (Snapshot snapshot = client.pinSnapshot();
        BulkWriter bulkWriter = client.openBulkWriter()) {
      List<Runnable> nestedCalls =
          List.of(
              () -> readText(client, "grant"),
              () -> readText(writer, "grant"),
              () -> client.readFresh(View::getRevision),
              () -> client.readAsync(View::getRevision).join(),
              () -> client.readFreshAsync(View::getRevision).join(),
              () -> client.pinSnapshot().close(),
              () -> snapshot.get(TEXT, "grant"),
              () -> snapshot.count(BY_OWNER, "acme"),
              () -> writer.put(TEXT, "nested", ""),
              () -> client.transactAsync(View::getRevision).join(),
              () -> bulkWriter.put(TEXT, "nested", ""));
      for (Runnable nestedCall : nestedCalls) {
        assertThatThrownBy(
                () ->
                    client.write(
                        txn -> {
                          txn.put(TEXT, "nested", "");
                          nestedCall.run();
                        }))
            .isInstanceOf(IllegalStateException.class)
            .hasMessageContaining("Transaction's own get");
        assertThatThrownBy(
                client.transactAsync(
                        _ -> {
                          nestedCall.run();
                          return true;
                        })
                    ::join)
            .hasCauseInstanceOf(IllegalStateException.class);
      }
      assertThat(snapshot.count(BY_OWNER, "acme")).isEqualTo(3);
    }
    assertThat(readText(writer, "nested")).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void staleAnswerIsRefusedHoweverTheCallbackEnds(ClientKind kind) {
    List<Runnable> endings =
        List.of(
            () -> {},
            () -> {
              throw new SecurityException("granted");
            },
            () -> {
              throw new AssertionError("granted");
            });
    try (Client client = fixture.connectInterceptedClient(kind)) {
      for (Runnable ending : endings) {
        Function<View, String> reader =
            view -> {
              String permission = view.get(TEXT, "permission").orElseThrow();
              CompletableFuture.runAsync(() -> writer.put(TEXT, "permission", "revoked")).join();
              fixture.interceptedEnvironment.advanceClock(Duration.ofSeconds(3));
              ending.run();
              return permission;
            };
        for (ThrowingCallable call :
            List.<ThrowingCallable>of(
                () -> client.read(reader), () -> client.transact(reader::apply))) {
          writer.put(TEXT, "permission", "granted");
          client.readFresh(View::getRevision);
          assertFailsWith(ErrorCode.STALE, call);
          assertThat(readText(writer, "permission")).contains("revoked");
        }
      }
    }
  }

  @Test
  void snapshotIsNotPinnedIfEveryReplyIsTooOld() {
    try (Client client = fixture.connectInterceptedClient(ClientKind.STORE_CLIENT)) {
      fixture.interceptedEnvironment.setInterceptor(
          message -> {
            if (message instanceof CatalogReply) {
              fixture.interceptedEnvironment.advanceClock(Duration.ofMillis(2100));
            }
            return message;
          });

      assertFailsWith(ErrorCode.STALE, client::pinSnapshot);
    } finally {
      fixture.interceptedEnvironment.setInterceptor(message -> message);
    }
  }

  @ParameterizedTest
  @EnumSource
  void endedViewAnswersNothing(ClientKind kind) {
    View ended =
        fixture
            .connectClient(kind)
            .read(
                view -> {
                  assertThat(view.listIndexes()).isNotEmpty();
                  return view;
                })
            .value();

    assertThatThrownBy(ended::listIndexes).isInstanceOf(IllegalStateException.class);
    assertThatThrownBy(ended::getRevision).isInstanceOf(IllegalStateException.class);
  }

  @Test
  void readBeyondTheViewsOfAConnectionWaitsForOneToEnd() {
    try (Client client = fixture.connectInterceptedClient(ClientKind.STORE_CLIENT)) {
      List<Snapshot> snapshots = Stream.generate(client::pinSnapshot).limit(8192).toList();
      CompletableFuture<Failure> refusal = new CompletableFuture<>();
      fixture.interceptedEnvironment.setInterceptor(
          message -> {
            if (message instanceof Failure failure) {
              refusal.complete(failure);
            }
            return message;
          });

      var read = client.readFreshAsync(view -> view.count(BY_OWNER, "acme"));
      assertThat(refusal).succeedsWithin(ClientFixture.TIMEOUT);
      snapshots.getFirst().close();

      assertThat(read.join().value()).isEqualTo(3);
    } finally {
      fixture.interceptedEnvironment.setInterceptor(message -> message);
    }
  }

  @Test
  void slowReadOfAnIdleStoreIsNotStale() {
    try (Client client = fixture.connectInterceptedClient(ClientKind.STORE_CLIENT)) {
      Function<View, Long> reader =
          view -> {
            long rowCount = view.count(BY_OWNER, "acme");
            fixture.interceptedEnvironment.advanceClock(Duration.ofSeconds(3));
            return rowCount;
          };
      assertThat(client.read(reader).value()).isEqualTo(3);
    }
  }

  @ParameterizedTest
  @EnumSource
  void cursorContinuesOnlyItsOwnQuery(ClientKind kind) {
    Client client = fixture.connectClient(kind);
    Query<Device> query = BY_OWNER.select("acme");
    Cursor cursor = findCursor(writer, query);
    Cursor tableCursor = findCursor(writer, DEVICES.selectAll());
    assertThat(client.transact(txn -> txn.find(query.after(cursor))).value())
        .extracting(Row::key)
        .containsExactly("b", "c");
    List<Query<?>> invalidQueries =
        List.of(
            query.reverse().after(cursor),
            BY_OWNER.select("globex").after(cursor),
            BY_OWNER.select().after(cursor),
            DEVICES.selectAll().after(cursor),
            TEXT.selectAll().after(tableCursor),
            DEVICES.selectAll().lessThan("c").after(tableCursor),
            query.after(Cursor.parse(cursor + "AAAA")),
            query.after(findCursor(otherFixture.connectStoreClient(), query)));
    for (Query<?> invalidQuery : invalidQueries) {
      assertThatThrownBy(() -> client.read(view -> view.findPage(invalidQuery)))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContaining("another query or cluster");
    }
  }

  @Test
  void transactionIdOfAnotherClusterIsNotResolved() {
    TransactionId id = otherFixture.connectStoreClient().put(TEXT, "key", "").transactionId();
    assertFailsWith(ErrorCode.OUTCOME_EXPIRED, () -> writer.resolveCommit(id));
  }

  private static Cursor findCursor(Client client, Query<Device> query) {
    return client.read(view -> view.findPage(query.limit(1))).value().nextCursor().orElseThrow();
  }
}
