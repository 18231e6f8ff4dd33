package io.revmirror.protocol.runtime;

import static io.revmirror.protocol.runtime.RecordingHandler.awaitResult;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class SystemEnvironmentTest {
  @Test
  void advancesTheClockWithElapsedTime() throws InterruptedException {
    try (Environment environment = SystemEnvironment.create(null)) {
      long startNanos = environment.nanoTime();
      Thread.sleep(20);
      assertThat(environment.nanoTime() - startNanos).isGreaterThan(MILLISECONDS.toNanos(19));
    }
  }

  @Test
  void runsTimersWhileATaskKeepsQueueingItself() {
    try (Environment environment = SystemEnvironment.create(null)) {
      EventLoop loop = environment.createEventLoop("test");
      CompletableFuture<String> firedTimer = new CompletableFuture<>();
      loop.execute(
          () -> {
            loop.schedule(1, () -> firedTimer.complete("cancelled")).cancel();
            loop.schedule(MILLISECONDS.toNanos(5), () -> firedTimer.complete("active"));
            requeueUntilDone(loop, firedTimer);
          });
      assertThat(awaitResult(firedTimer)).isEqualTo("active");
    }
  }

  @Test
  void finishesQueuedTasksOnCloseAndDiscardsLaterOnes() {
    Environment environment = SystemEnvironment.create(null);
    EventLoop loop = environment.createEventLoop("loop");
    WorkerPool pool = environment.createWorkerPool("pool", 1);
    List<Integer> finished = new CopyOnWriteArrayList<>();
    List.of(1, 2, 3).forEach(id -> loop.execute(() -> pool.execute(() -> finished.add(id))));
    environment.close();
    loop.execute(() -> finished.add(4));
    pool.execute(() -> finished.add(5));
    assertThat(finished).containsExactly(1, 2, 3);
  }

  private static void requeueUntilDone(EventLoop loop, CompletableFuture<?> future) {
    if (!future.isDone()) {
      loop.execute(() -> requeueUntilDone(loop, future));
    }
  }
}
