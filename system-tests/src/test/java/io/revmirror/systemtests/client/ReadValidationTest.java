package io.revmirror.systemtests.client;

import static io.revmirror.systemtests.client.ClientFixture.BY_OWNER;
import static io.revmirror.systemtests.client.ClientFixture.DEVICES;
import static io.revmirror.systemtests.client.ClientFixture.TEXT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.revmirror.client.CommitResult;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.StoreClient;
import io.revmirror.client.Table;
import io.revmirror.client.Transaction;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.systemtests.client.ClientFixture.Device;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which changes between the end of a body and its commit make it run again (P3). */
class ReadValidationTest {
  private static final IndexSpec BY_MODEL =
      IndexSpec.of("by_model", "devices/", IndexField.ofJson("/model"));

  private ClientFixture fixture;
  private StoreClient client;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    fixture = new ClientFixture(directory, 1);
    client = fixture.connectStoreClient();
  }

  @AfterEach
  void stopCluster() {
    fixture.close();
  }

  @Test
  void listOfIndexesConflictsWithACreationAndWithADrop() {
    Function<Transaction, Integer> body = txn -> txn.listIndexes().size();

    assertThat(commitAfterChange(body, () -> fixture.createIndex(BY_MODEL)).value()).isEqualTo(2);
    assertThat(commitAfterChange(body, () -> client.dropIndex(BY_MODEL.name())).value())
        .isEqualTo(1);
  }

  @Test
  void queryWithContradictoryBoundsConflictsOnlyWithADrop() {
    fixture.createIndex(BY_MODEL);
    Function<Transaction, Long> body =
        txn -> txn.count(DEVICES.getIndex(BY_MODEL.name()).select().greaterThan("b").atMost("a"));

    assertThat(
            commitAfterChange(
                    body,
                    () -> client.put(Table.RAW, "devices/x", "{\"model\":\"\"}".getBytes(UTF_8)))
                .attemptCount())
        .isOne();
    assertThatThrownBy(() -> commitAfterChange(body, () -> client.dropIndex(BY_MODEL.name())))
        .isInstanceOfSatisfying(
            RevmirrorException.class,
            e -> assertThat(e.getCode()).isEqualTo(ErrorCode.INDEX_NOT_FOUND));
  }

  @Test
  void listOfIndexesDoesNotConflictWithARow() {
    CommitResult<?> result =
        commitAfterChange(
            Transaction::listIndexes, () -> client.put(DEVICES, "truck", new Device("acme", 1)));

    assertThat(result.attemptCount()).isEqualTo(1);
  }

  @Test
  void caughtAbsenceOfAnIndexConflictsWithItsCreation() {
    CommitResult<String> result =
        commitAfterChange(
            txn -> {
              try {
                return "count " + txn.count(DEVICES.getIndex(BY_MODEL.name()), "a");
              } catch (RevmirrorException e) {
                return e.getCode().name();
              }
            },
            () -> fixture.createIndex(BY_MODEL));

    assertThat(result.value()).isEqualTo("count 0");
  }

  @Test
  void caughtMismatchOfAQueryConflictsWithTheReplacementOfItsIndex() {
    CommitResult<Boolean> result =
        commitAfterChange(
            txn -> {
              try {
                return txn.count(BY_OWNER.select("acme", "a")) == 0;
              } catch (IllegalArgumentException _) {
                return false;
              }
            },
            () -> {
              client.dropIndex(BY_OWNER.getName());
              fixture.createIndex(
                  IndexSpec.of(
                      BY_OWNER.getName(),
                      "devices/",
                      IndexField.ofJson("/owner"),
                      IndexField.ofJson("/model")));
            });

    assertThat(result.value()).isTrue();
  }

  @Test
  void queryAndGuardDoNotConflictWithAnotherIndex() {
    CommitResult<?> result =
        commitAfterChange(
            txn -> {
              txn.requireCountAtMost(BY_OWNER.select("acme"), 1);
              return txn.count(BY_OWNER, "globex");
            },
            () -> fixture.createIndex(BY_MODEL));

    assertThat(result.attemptCount()).isEqualTo(1);
  }

  @Test
  void scanFromTheFirstKeyDoesNotConflictWithAPrefixDeletionBeyondIt() {
    CommitResult<?> result =
        commitAfterChange(
            txn -> txn.find(TEXT.selectAll().lessThan("b")),
            () -> client.deletePrefix(TEXT.toRawKey("z/"), _ -> {}));

    assertThat(result.attemptCount()).isEqualTo(1);
  }

  @Test
  void abortedLimitedScanCoversWhatItConsumed() {
    client.put(TEXT, "b", "x");
    Function<Transaction, Throwable> body =
        txn -> {
          txn.put(TEXT, "c", "x");
          return catchThrowable(
              () ->
                  txn.forEach(
                      TEXT.selectAll().limit(10),
                      _ -> {
                        throw new IllegalStateException();
                      }));
        };

    CommitResult<?> result = commitAfterChange(body, () -> client.put(TEXT, "z", "x"));
    assertThat(result.attemptCount()).isOne();
    for (String key : new String[] {"b", "a"}) {
      assertThat(commitAfterChange(body, () -> client.put(TEXT, key, "y")).attemptCount())
          .isEqualTo(2);
    }
  }

  /** Commits {@code reader} with a write, and runs {@code change} at the end of its first run. */
  private <T> CommitResult<T> commitAfterChange(Function<Transaction, T> reader, Runnable change) {
    AtomicBoolean isFirstAttempt = new AtomicBoolean(true);
    return client.transact(
        txn -> {
          T value = reader.apply(txn);
          txn.put(TEXT, "result", "saved");
          if (isFirstAttempt.getAndSet(false)) {
            CompletableFuture.runAsync(change).join();
          }
          return value;
        });
  }
}
