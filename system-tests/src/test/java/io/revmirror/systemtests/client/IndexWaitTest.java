package io.revmirror.systemtests.client;

import static io.revmirror.systemtests.client.ClientFixture.TIMEOUT;
import static io.revmirror.systemtests.client.ClientFixture.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.revmirror.client.Client;
import io.revmirror.client.RejectedException;
import io.revmirror.client.UnavailableException;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.systemtests.client.ClientFixture.ClientKind;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class IndexWaitTest {
  private static final String INDEX_NAME = ClientFixture.BY_OWNER.getName();

  private final CompletableFuture<Boolean> testEnd = new CompletableFuture<>();
  private ClientFixture fixture;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    fixture = new ClientFixture(directory, 1);
  }

  @AfterEach
  void stopCluster() {
    testEnd.complete(true);
    fixture.close();
  }

  @ParameterizedTest
  @EnumSource
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void unansweredWaitEndsBeforeTheReadTimeout(ClientKind kind) {
    Client client = connectUnansweredClient(kind);

    assertFailsWith(
        ErrorCode.INDEX_NOT_READY, () -> client.waitForIndex(INDEX_NAME, Duration.ofMillis(100)));
  }

  @ParameterizedTest
  @EnumSource
  void unansweredWaitEndsAtAShortTimeout(ClientKind kind) {
    Client client = connectUnansweredClient(kind);
    Duration timeout = Duration.ofMillis(100);

    // An overloaded machine may delay any single call.
    await()
        .atMost(TIMEOUT.dividedBy(2))
        .untilAsserted(
            () -> {
              long startNanos = System.nanoTime();
              assertFailsWith(
                  ErrorCode.INDEX_NOT_READY, () -> client.waitForIndex(INDEX_NAME, timeout));
              assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                  .isBetween(timeout, timeout.plusMillis(50));
            });
  }

  @ParameterizedTest
  @EnumSource
  void minimalTimeoutFindsAReadyIndex(ClientKind kind) {
    Client client = fixture.connectClient(kind);

    // An overloaded machine may exceed the 50 ms of a query.
    await()
        .atMost(TIMEOUT)
        .ignoreException(UnavailableException.class)
        .untilAsserted(
            () -> {
              for (int index = 0; index < 10; index++) {
                assertThat(client.waitForIndex(INDEX_NAME, Duration.ofNanos(1))).isPositive();
              }
            });
  }

  @Test
  void waitNeedsNoThreadOfTheExecutor() {
    Client client =
        fixture.connectMirror(
            builder ->
                builder.executor(
                    task -> {
                      var _ = testEnd.thenRunAsync(task);
                    }));

    assertThat(client.waitForIndex(INDEX_NAME, TIMEOUT)).isPositive();
    assertThatThrownBy(() -> client.waitForIndex("missing", TIMEOUT))
        .isInstanceOf(RejectedException.class);
  }

  @Test
  void waitIsRefusedInATransactionBody() {
    Client client = fixture.connectMirror();

    assertThatThrownBy(() -> client.transact(_ -> client.waitForIndex(INDEX_NAME, TIMEOUT)))
        .hasMessageContaining("inside a transaction body");
  }

  private Client connectUnansweredClient(ClientKind kind) {
    Client client = fixture.connectInterceptedClient(kind);
    fixture.interceptedEnvironment.setInterceptor(
        message -> {
          testEnd.join();
          return message;
        });
    return client;
  }
}
