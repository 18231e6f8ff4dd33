package io.revmirror.client.internal.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

class StaggeredExecutorTest {
  private final ManualEventLoop loop = new ManualEventLoop();
  private final List<Runnable> startedTasks = new ArrayList<>();

  @Test
  void tasksStartSpreadOverTheMaximumDelay() {
    Executor executor = createExecutor(1000);
    for (int index = 0; index < 100; index++) {
      executor.execute(() -> {});
    }

    loop.advanceClock(500);
    assertThat(startedTasks).hasSizeBetween(30, 70);
    loop.advanceClock(500);
    assertThat(startedTasks).hasSize(100);
  }

  @Test
  void taskWithoutADelayStartsAtOnce() {
    createExecutor(0).execute(() -> {});

    assertThat(startedTasks).hasSize(1);
  }

  private Executor createExecutor(long maxDelayNanos) {
    return new StaggeredExecutor(
        startedTasks::add, loop, new SplittableRandom(1), () -> maxDelayNanos);
  }
}
