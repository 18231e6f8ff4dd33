package io.revmirror.client.internal.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.client.internal.Failures;
import io.revmirror.engine.model.TransactionId;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionFutureTest {
  private static final TransactionId ID = new TransactionId(7, 1);

  /** The attempt aborts as soon as it finds the future abandoned, as {@link CommitAttempt} does. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void abortThatACancellationOrTimeoutCausesDoesNotReplaceIt(boolean isCancelled) {
    RuntimeException closed = Failures.createClosedFailure();
    for (int round = 0; round < 300; round++) {
      TransactionFuture<String> future = new TransactionFuture<>();
      CompletableFuture<Boolean> started = new CompletableFuture<>();
      CompletableFuture<?> attempt =
          CompletableFuture.runAsync(
              () -> {
                started.complete(true);
                while (future.tryMarkSent(ID)) {
                  future.markNotCommitted();
                  Thread.onSpinWait();
                }
                future.abortWith(closed);
              });
      started.join();

      while (!(isCancelled
          ? future.cancel(false)
          : future.completeExceptionally(new TimeoutException()))) {
        assertThat(future).isNotDone();
      }

      attempt.join();
      assertThat(future.handle((_, failure) -> failure).join()).isNotSameAs(closed);
    }
  }
}
