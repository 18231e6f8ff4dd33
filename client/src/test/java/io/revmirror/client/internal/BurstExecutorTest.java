package io.revmirror.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Phaser;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BurstExecutorTest {
  private static final int TASK_COUNT = 1000;

  @Test
  void blockedTasksDoNotDelayLaterOnes() {
    Phaser barrier = new Phaser(TASK_COUNT);
    assertAllTasksReturn(1, barrier::arriveAndAwaitAdvance);
  }

  @Test
  void interruptDoesNotReachTheNextTask() {
    assertAllTasksReturn(
        false,
        () -> {
          boolean wasInterrupted = Thread.currentThread().isInterrupted();
          Thread.currentThread().interrupt();
          return wasInterrupted;
        });
  }

  private static <T> void assertAllTasksReturn(T expected, Supplier<T> task) {
    BurstExecutor executor = BurstExecutor.ofVirtualThreads();
    List<CompletableFuture<T>> results =
        Stream.generate(() -> CompletableFuture.supplyAsync(task, executor))
            .limit(TASK_COUNT)
            .toList();
    for (CompletableFuture<T> result : results) {
      assertThat(result).succeedsWithin(Duration.ofSeconds(30)).isEqualTo(expected);
    }
  }
}
