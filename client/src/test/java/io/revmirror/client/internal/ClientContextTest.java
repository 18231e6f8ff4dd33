package io.revmirror.client.internal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.revmirror.protocol.runtime.SystemEnvironment;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class ClientContextTest {
  private static final long DELAY_NANOS = MILLISECONDS.toNanos(100);

  @Test
  void threadCheckPassesOnlyOnTheLoop() {
    ClientContext context =
        new ClientContext(
            /* config= */ null, SystemEnvironment.create(null), /* ownsEnvironment= */ true);
    CompletableFuture.runAsync(context::checkLoopThread, context.getLoop()).join();
    assertThatIllegalStateException().isThrownBy(context::checkLoopThread);
    context.close();
  }

  @Test
  void joiningThreadRunsNoCallbackOfTheOperation() {
    ClientContext context =
        new ClientContext(
            /* config= */ null, SystemEnvironment.create(null), /* ownsEnvironment= */ true);
    CompletableFuture<Boolean> hasStarted = new CompletableFuture<>();
    CompletableFuture<Boolean> ranOnLoop = new CompletableFuture<>();

    CompletableFuture<String> result =
        context.callOnLoop(
            future -> {
              // Callbacks run in reverse order, so the delay leaves the first one to any helping
              // thread.
              Futures.addCallback(
                  future, (_, _) -> ranOnLoop.complete(context.getLoop().isInEventLoop()));
              Futures.addCallback(future, (_, _) -> LockSupport.parkNanos(DELAY_NANOS));
              context.getLoop().schedule(DELAY_NANOS, () -> future.complete("result"));
              hasStarted.complete(true);
            });
    hasStarted.join();
    result.join();

    assertThat(ranOnLoop.join()).isTrue();
    context.close();
  }
}
