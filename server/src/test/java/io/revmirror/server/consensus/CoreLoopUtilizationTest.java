package io.revmirror.server.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.server.commit.ManualRuntime;
import io.revmirror.server.placement.Utilization;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CoreLoopUtilizationTest {
  private final ManualRuntime runtime = new ManualRuntime();
  private final CoreLoop loop = new CoreLoop(runtime, runtime::nanoTime, _ -> {});
  private final Utilization utilization = new Utilization();

  @Test
  void manyShortTasksCountAsLoad() {
    assertThat(measurePercent(8, Duration.ofMillis(1))).isEqualTo(80);
  }

  @Test
  void suspensionWithinATaskDoesNot() {
    assertThat(measurePercent(1, Duration.ofMillis(38))).isEqualTo(5);
  }

  private int measurePercent(int tasksPerTick, Duration taskDuration) {
    int percent = 0;
    for (int tick = 0; tick < 300; tick++) {
      for (int task = 0; task < tasksPerTick; task++) {
        loop.runGuarded(() -> runtime.advanceTime(taskDuration));
      }
      runtime.advanceTime(Duration.ofMillis(2));
      percent = utilization.countTick(runtime.nanoTime(), loop.getWorkNanos());
    }
    return percent;
  }
}
