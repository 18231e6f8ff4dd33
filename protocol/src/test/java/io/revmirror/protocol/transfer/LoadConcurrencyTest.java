package io.revmirror.protocol.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** A process with eight load threads, on a machine that gives it a varying number of cores. */
class LoadConcurrencyTest {
  private static final int THREAD_COUNT = 8;
  private static final long STEP_NANOS = 10_000_000;

  private long nowNanos;
  private long cpuNanos;
  private final LoadConcurrency concurrency =
      new LoadConcurrency(() -> nowNanos, () -> OptionalLong.of(cpuNanos));

  @Test
  void followsTheCoresThatTheProcessGets() {
    runLoad(8, 0.1);
    assertThat(concurrency.getLimit()).isGreaterThanOrEqualTo(THREAD_COUNT);
    runLoad(1.7, 0.1);
    assertThat(concurrency.getLimit()).isEqualTo(2);
    runLoad(0.5, 0.1);
    assertThat(concurrency.getLimit()).isEqualTo(1);
    runLoad(8, 0.1);
    assertThat(concurrency.getLimit()).isGreaterThanOrEqualTo(THREAD_COUNT);
  }

  @Test
  void busyThreadsOfTheSameProcessDoNotLowerTheLimit() {
    runLoad(8, 50);
    assertThat(concurrency.getLimit()).isGreaterThanOrEqualTo(THREAD_COUNT);
  }

  private void runLoad(double availableCoreCount, double otherThreadCount) {
    for (int step = 0; step < 200; step++) {
      concurrency.updateLimit();
      double runnableCount =
          0.98 * Math.min(THREAD_COUNT, concurrency.getLimit()) + otherThreadCount;
      nowNanos += STEP_NANOS;
      cpuNanos += (long) (STEP_NANOS * Math.min(availableCoreCount, runnableCount));
    }
  }
}
