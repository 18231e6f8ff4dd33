package io.revmirror.bench.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.revmirror.bench.report.Latencies;
import io.revmirror.bench.worker.CommitSamples;
import io.revmirror.bench.worker.Phase;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PropagationTest {
  @Test
  void delayRunsFromAcknowledgementToSlowestMirror() {
    Phase phase = new Phase(1, 0, 0, 100_000_000);
    CommitSamples writes =
        new CommitSamples(
            new long[2],
            new long[] {10_000_000, 30_000_000},
            new long[] {5, 6},
            new int[] {1, 1},
            Map.of());
    var fast = new RevisionTimeline(new long[] {5, 9}, new long[] {11_000_000, 20_000_000});
    var slow = new RevisionTimeline(new long[] {4, 7}, new long[] {12_000_000, 17_000_000});

    Latencies delays = Propagation.measureDelays(phase, List.of(writes), List.of(fast, slow));

    assertThat(delays.getPercentileMillis(50)).isZero();
    assertThat(delays.getPercentileMillis(100)).isCloseTo(7, within(0.01));
  }
}
