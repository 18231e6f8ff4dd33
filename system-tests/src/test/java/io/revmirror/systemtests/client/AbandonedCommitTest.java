package io.revmirror.systemtests.client;

import static io.revmirror.systemtests.client.ClientFixture.TEXT;
import static io.revmirror.systemtests.client.ClientFixture.TIMEOUT;
import static io.revmirror.systemtests.client.ClientFixture.assertFailsWith;
import static io.revmirror.systemtests.client.ClientFixture.readText;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.revmirror.client.BulkWriter;
import io.revmirror.client.CommitOutcome;
import io.revmirror.client.CommitResult;
import io.revmirror.client.OutcomeUnknownException;
import io.revmirror.client.StoreClient;
import io.revmirror.client.internal.api.DefaultClientProvider;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.rpc.RpcConnectionCache;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.SystemEnvironment;
import io.revmirror.server.session.PendingSessions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commit requests that reach the leader after their sender has given up. */
class AbandonedCommitTest {
  private static final String KEY = "permission";

  private ClientFixture fixture;
  private StoreClient delayedClient;
  private StoreClient client;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    fixture = new ClientFixture(directory, 1);
    client = fixture.connectStoreClient();
    delayedClient =
        fixture.registerClient(
            fixture
                .configureBuilder(StoreClient.builder())
                .provider(new DefaultClientProvider(fixture.interceptedEnvironment))
                .connect());
  }

  @AfterEach
  void stopCluster() {
    fixture.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void abandonedBulkCommitDoesNotOverwriteALaterWrite(boolean isFirstCommit) {
    CommitRequest abandoned = abandonBulkPut(isFirstCommit);
    client.put(TEXT, KEY, "revoked");
    deliverRequest(abandoned);
    assertThat(readText(client, KEY)).contains("revoked");
  }

  @Test
  void abandonedBulkCommitDoesNotRestoreARowThatTheResumedJobDeleted() {
    CommitRequest abandoned = abandonBulkPut(true);
    try (BulkWriter writer = client.openBulkWriter()) {
      writer.put(TEXT, KEY, "granted");
      writer.delete(TEXT, KEY);
    }
    deliverRequest(abandoned);
    assertThat(readText(client, KEY)).isEmpty();
  }

  @Test
  void abandonedBulkCommitStillWritesAnUnchangedKey() {
    deliverRequest(abandonBulkPut(true));
    assertThat(readText(client, KEY)).contains("granted");
  }

  @Test
  void validatedDeletionDoesNotDeleteALaterWrite() {
    Queue<CommitRequest> withheld = fixture.interceptedEnvironment.withholdCommits();
    var _ =
        delayedClient.transactAsync(
            transaction -> {
              transaction.validateWrittenKeys();
              transaction.delete(TEXT, KEY);
              return null;
            });
    CommitRequest abandoned = waitForRequest(withheld);
    delayedClient.close();
    client.put(TEXT, KEY, "granted");
    deliverRequest(abandoned);
    assertThat(readText(client, KEY)).contains("granted");
  }

  @Test
  void cancelledTransactionIsNotSent() {
    CompletableFuture<?> release = new CompletableFuture<>();
    CompletableFuture<?> result =
        delayedClient.transactAsync(
            transaction -> {
              transaction.put(TEXT, KEY, "granted");
              transaction.beforeCommit(_ -> release.join());
              return null;
            });
    assertThat(result.cancel(true)).isTrue();
    release.complete(null);
    await().atMost(TIMEOUT).until(() -> delayedClient.getCommitStatistics().failureCount() == 1);
    assertThat(readText(client, KEY)).isEmpty();
  }

  @Test
  void sentTransactionRefusesCancellationAndNamesItsIdOnTimeout() {
    Queue<CommitRequest> withheld = fixture.interceptedEnvironment.withholdCommits();
    CompletableFuture<?> result =
        delayedClient.transactAsync(
            transaction -> {
              transaction.put(TEXT, KEY, "granted");
              // The attempt cannot be resolved while replies are dropped.
              transaction.beforeCommit(
                  _ -> fixture.interceptedEnvironment.setInterceptor(_ -> null));
              return null;
            });
    CommitRequest request = waitForRequest(withheld);
    assertThat(result.cancel(true)).isFalse();

    Throwable failure = result.orTimeout(1, MILLISECONDS).handle((_, error) -> error).join();
    assertThat(failure).isInstanceOf(TimeoutException.class);
    assertThat(((OutcomeUnknownException) failure.getSuppressed()[0]).getTransactionId())
        .isEqualTo(request.transactionId());
  }

  @Test
  void acknowledgedCommitWithoutChangesResolvesFromTheLog() {
    client.put(TEXT, KEY, "first");
    CommitResult<?> guarded =
        client.write(transaction -> transaction.requireAbsent(TEXT, "absent"));
    for (int count = 0; count < 2 * PendingSessions.WATERMARK_STEP; count++) {
      client.put(TEXT, KEY, "later");
    }

    assertThat(delayedClient.resolveCommit(guarded.transactionId()))
        .isEqualTo(new CommitOutcome(true, guarded.revision()));
  }

  private CommitRequest abandonBulkPut(boolean isFirstCommit) {
    BulkWriter writer = delayedClient.openBulkWriter();
    if (!isFirstCommit) {
      writer.put(TEXT, "earlier", "x");
      writer.flush();
    }
    Queue<CommitRequest> withheld = fixture.interceptedEnvironment.withholdCommits();
    fixture.interceptedEnvironment.setInterceptor(message -> withheld.isEmpty() ? message : null);
    writer.put(TEXT, KEY, "granted");
    CompletableFuture<?> flush =
        CompletableFuture.runAsync(() -> assertFailsWith(ErrorCode.OUTCOME_UNKNOWN, writer::flush));
    CommitRequest request = waitForRequest(withheld);
    delayedClient.close();
    flush.join();
    assertThat(writer.getUnresolvedTransactionIds()).containsExactly(request.transactionId());
    return request;
  }

  private static CommitRequest waitForRequest(Queue<CommitRequest> withheld) {
    await().atMost(TIMEOUT).until(() -> !withheld.isEmpty());
    return withheld.element();
  }

  private void deliverRequest(CommitRequest request) {
    try (Environment environment = SystemEnvironment.create(null)) {
      new RpcConnectionCache(
              environment.getNetwork(),
              environment.createEventLoop("delivery"),
              Hello.forClient(null, "delivery"),
              TIMEOUT.toNanos())
          .call(fixture.cluster.getEndpoints().getFirst(), request, TIMEOUT.toNanos())
          .join();
    }
  }
}
