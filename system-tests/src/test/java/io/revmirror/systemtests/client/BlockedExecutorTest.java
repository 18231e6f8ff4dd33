package io.revmirror.systemtests.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.revmirror.client.Client;
import io.revmirror.client.Mirror;
import io.revmirror.client.StoreClient;
import io.revmirror.client.Table;
import io.revmirror.client.TransactionOptions;
import io.revmirror.server.embedded.EmbeddedCluster;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that futures complete whatever the executor and the dependent stages do. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BlockedExecutorTest {
  private static final Table<String> TABLE = Table.ofStrings("rows/");
  private static final TransactionOptions OPTIONS =
      TransactionOptions.DEFAULT.withTimeout(Duration.ofSeconds(1));

  /** More than the client has completion threads. */
  private static final int BLOCKED_STAGE_COUNT = 50;

  @TempDir static Path directory;
  @AutoClose static EmbeddedCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = EmbeddedCluster.start(directory, 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void clientWorksAndClosesWhileExecuteBlocks(boolean isMirror) throws InterruptedException {
    CompletableFuture<Thread> blockedThread = new CompletableFuture<>();
    Executor executor = createBlockingExecutor(blockedThread);
    try (Client client = connectClient(isMirror, executor)) {
      CompletableFuture<?> commit = startPut(client, "async");
      blockedThread.join();
      commit.handle((_, _) -> true).join();

      client.put(TABLE, "blocking-" + isMirror, "value");
      assertThat(client.readFresh(view -> view.get(TABLE, "blocking-" + isMirror)).value())
          .contains("value");
    }
    assertThat(blockedThread.join().join(Duration.ofSeconds(30))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void blockedDependentStagesDelayNoOtherFuture(boolean rejectsTasks) {
    Executor executor =
        task -> {
          if (rejectsTasks) {
            throw new RejectedExecutionException("the queue is full");
          }
          task.run();
        };
    Thread testThread = Thread.currentThread();
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    try (Client client = connectClient(/* isMirror= */ true, executor)) {
      try {
        int blockedCount = 0;
        while (blockedCount < BLOCKED_STAGE_COUNT) {
          CompletableFuture<Boolean> isBlocked = new CompletableFuture<>();
          var _ =
              startPut(client, "stage")
                  .handle(
                      (_, _) -> {
                        // The stage of a future that is already complete runs on the test's thread.
                        isBlocked.complete(!Thread.currentThread().equals(testThread));
                        return isBlocked.join() && release.join();
                      });
          assertThat(isBlocked).succeedsWithin(Duration.ofSeconds(30));
          blockedCount += isBlocked.join() ? 1 : 0;
        }
      } finally {
        release.complete(true);
      }
    }
  }

  @Test
  void endedCallsAreCollectedWhileExecuteBlocks() {
    CompletableFuture<Thread> blockedThread = new CompletableFuture<>();
    try (Client client =
        connectClient(/* isMirror= */ false, createBlockingExecutor(blockedThread))) {
      var _ = startPut(client, "blocked");
      blockedThread.join();

      WeakReference<?> commit = new WeakReference<>(startPut(client, "queued"));
      WeakReference<?> read = new WeakReference<>(client.readFreshAsync(_ -> true));

      await()
          .atMost(Duration.ofSeconds(30))
          .pollInterval(Duration.ofSeconds(1))
          .until(
              () -> {
                System.gc();
                return commit.refersTo(null) && read.refersTo(null);
              });
    }
  }

  @Test
  void errorFromExecuteFailsTheCallAsARejection() {
    Executor executor =
        _ -> {
          throw new OutOfMemoryError("unable to create native thread");
        };
    try (Client client = connectClient(/* isMirror= */ false, executor)) {
      assertThatThrownBy(startPut(client, "error")::join)
          .hasMessageContainingAll("UNAVAILABLE", "unable to create native thread");
    }
  }

  @Test
  void readEndsIfItsFailureCannotBeWrapped() {
    try (StoreClient client =
        StoreClient.builder()
            .endpoints(cluster.getEndpoints())
            .readTimeout(Duration.ofSeconds(2))
            .connect()) {
      CompletableFuture<?> read =
          client.readFreshAsync(
              _ -> {
                throw new UnprintableException();
              });
      assertThat(read.handle((_, failure) -> failure))
          .succeedsWithin(Duration.ofSeconds(30))
          .isNotNull();
    }
  }

  /** Makes the constructor of a wrapping exception throw, as an exhausted heap does. */
  private static final class UnprintableException extends RuntimeException {
    private static final long serialVersionUID = 1;

    @Override
    public String getMessage() {
      throw new InternalError("injected");
    }
  }

  private static Executor createBlockingExecutor(CompletableFuture<Thread> blockedThread) {
    return _ -> {
      blockedThread.complete(Thread.currentThread());
      try {
        new Semaphore(0).acquire();
      } catch (InterruptedException e) {
        throw new RejectedExecutionException(e);
      }
    };
  }

  private static Client connectClient(boolean isMirror, Executor executor) {
    return isMirror
        ? Mirror.builder().endpoints(cluster.getEndpoints()).executor(executor).connect()
        : StoreClient.builder().endpoints(cluster.getEndpoints()).executor(executor).connect();
  }

  private static CompletableFuture<?> startPut(Client client, String key) {
    return client.transactAsync(
        OPTIONS,
        transaction -> {
          transaction.put(TABLE, key, "value");
          return true;
        });
  }
}
