package io.revmirror.systemtests.client;

import static io.revmirror.systemtests.client.ClientFixture.BY_OWNER;
import static io.revmirror.systemtests.client.ClientFixture.DEVICES;
import static io.revmirror.systemtests.client.ClientFixture.TEXT;
import static io.revmirror.systemtests.client.ClientFixture.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.client.CommitResult;
import io.revmirror.client.Mirror;
import io.revmirror.client.StoreClient;
import io.revmirror.client.Transaction;
import io.revmirror.client.TransactionOptions;
import io.revmirror.client.UnavailableException;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.systemtests.client.ClientFixture.Device;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * P11 on a mirror. A commit just after the first view has opened stands for one that the mirror has
 * yet to receive, because the transaction cannot tell them apart.
 */
class CurrentTransactionTest {
  private ClientFixture fixture;
  private StoreClient writer;
  private Mirror mirror;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    fixture = new ClientFixture(directory, 1);
    writer = fixture.connectStoreClient();
    mirror = fixture.connectMirror();
  }

  @AfterEach
  void stopCluster() {
    fixture.close();
  }

  @Test
  void revocationThatFoundNothingDeletesTheMissedRow() {
    runOnStaleView(
        () -> writer.put(DEVICES, "truck", new Device("acme", 1)),
        txn -> {
          txn.findKeys(BY_OWNER, "acme").forEach(key -> txn.delete(DEVICES, key));
          return null;
        });

    assertThat(writer.read(view -> view.count(BY_OWNER, "acme")).value()).isZero();
  }

  @Test
  void exceptionFromAStaleViewIsNotThrown() {
    assertThat(
            runOnStaleView(
                    () -> writer.put(TEXT, "key", "saved"),
                    txn -> txn.get(TEXT, "key").orElseThrow())
                .value())
        .isEqualTo("saved");
  }

  @Test
  void writerSeesTheCurrentIndexes() {
    CommitResult<Integer> result =
        runOnStaleView(
            () -> writer.createIndex(IndexSpec.of("other", "other/", IndexField.ofJson("/n"))),
            txn -> {
              txn.put(TEXT, "key", "value");
              return txn.listIndexes().size();
            });

    assertThat(result.value()).isEqualTo(2);
  }

  @Test
  void writerSeesACurrentRevision() {
    AtomicLong savedRevision = new AtomicLong();
    CommitResult<Long> result =
        runOnStaleView(
            () -> savedRevision.set(writer.put(TEXT, "other", "saved").revision()),
            txn -> {
              txn.put(TEXT, "key", "value");
              return txn.getRevision();
            });

    assertThat(result.value()).isGreaterThanOrEqualTo(savedRevision.get());
  }

  @Test
  void exceptionOfABeforeCommitActionFromAStaleViewIsNotThrown() {
    runOnStaleView(
        () -> writer.put(TEXT, "key", "saved"),
        txn -> {
          Optional<String> value = txn.get(TEXT, "key");
          txn.put(TEXT, "copy", value.orElse("absent"));
          txn.beforeCommit(_ -> assertThat(value).isPresent());
          return null;
        });

    assertThat(writer.read(view -> view.get(TEXT, "copy")).value()).contains("saved");
  }

  @Test
  void retryableExceptionFromAStaleViewIsNotThrown() {
    var failure = new UnavailableException(ErrorCode.INDEX_NOT_READY, "the key is absent");

    assertThat(
            runOnStaleView(
                    () -> writer.put(TEXT, "key", "saved"),
                    txn -> txn.get(TEXT, "key").orElseThrow(() -> failure))
                .value())
        .isEqualTo("saved");
  }

  @Test
  void ordinaryCommitNeedsNoCurrentView() {
    CommitResult<Long> result =
        runOnStaleView(
            () -> writer.put(TEXT, "other", "saved"),
            txn -> {
              txn.put(TEXT, "key", "value");
              txn.validateWrittenKeys();
              txn.beforeCommit(_ -> {});
              return txn.count(BY_OWNER, "acme");
            });

    assertThat(result.attemptCount()).isEqualTo(1);
  }

  @Test
  void countGuardAppliesToTheIndexThatReplacedTheOneInTheView() {
    runOnStaleView(
        () -> {
          writer.dropIndex(BY_OWNER.getName());
          fixture.createIndex(
              IndexSpec.of(BY_OWNER.getName(), "devices/", IndexField.ofJson("/owner")));
        },
        txn -> {
          txn.put(DEVICES, "truck", new Device("acme", 1));
          txn.requireCountAtMost(BY_OWNER.select("acme"), 1);
          return null;
        });

    assertThat(writer.read(view -> view.count(BY_OWNER, "acme")).value()).isEqualTo(1);
  }

  @Test
  void bodyRunsOnceIfTheStoreIsIdle() {
    assertThat(mirror.transact(txn -> txn.get(TEXT, "absent")).attemptCount()).isEqualTo(1);
    assertThatThrownBy(() -> mirror.transact(txn -> txn.get(TEXT, "absent").orElseThrow()))
        .isInstanceOf(NoSuchElementException.class);
  }

  @Test
  void outcomeThatTheStoreCannotConfirmIsRefused() {
    var options = TransactionOptions.DEFAULT.withTimeout(Duration.ofMillis(200));

    assertFailsWith(
        ErrorCode.TIMEOUT,
        () ->
            mirror.transact(
                options,
                txn -> {
                  var value = txn.get(TEXT, "absent");
                  fixture.cluster.stopNode(1);
                  return value.orElseThrow();
                }));
  }

  private <T> CommitResult<T> runOnStaleView(Runnable commit, Function<Transaction, T> body) {
    AtomicBoolean isFirstAttempt = new AtomicBoolean(true);
    return mirror.transact(
        txn -> {
          var _ = txn.get(TEXT, "unrelated");
          if (isFirstAttempt.getAndSet(false)) {
            CompletableFuture.runAsync(commit).join();
          }
          return body.apply(txn);
        });
  }
}
