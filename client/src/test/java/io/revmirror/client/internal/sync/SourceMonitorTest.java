package io.revmirror.client.internal.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SourceMonitorTest {
  /** Half of the staleness bound, which leaves the other half for the move to another node. */
  private static final int TICKS_PER_SECOND = 20;

  private final SourceMonitor monitor = new SourceMonitor(5);

  @Test
  void silenceAloneIsNotAFailure() {
    monitor.onProbeAnswered(5, true);
    assertThat(IntStream.range(0, 1000)).noneMatch(_ -> monitor.countTick(true));
  }

  @Test
  void sourceFailsIfOnlyOtherNodesAnswer() {
    monitor.onProbeAnswered(5, false);
    assertThat(IntStream.range(0, TICKS_PER_SECOND)).anyMatch(_ -> monitor.countTick(true));
  }

  @Test
  void sourceFailsIfItAdvancesTooSlowly() {
    monitor.onProbeAnswered(1000, true);
    assertThat(IntStream.range(0, TICKS_PER_SECOND))
        .anyMatch(
            tick -> {
              monitor.onBatch(6 + tick);
              return monitor.countTick(true);
            });
  }
}
