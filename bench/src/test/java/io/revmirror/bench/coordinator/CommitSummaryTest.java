package io.revmirror.bench.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.revmirror.bench.report.Report;
import io.revmirror.bench.system.Timing;
import io.revmirror.bench.worker.CommitSamples;
import io.revmirror.bench.worker.Phase;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CommitSummaryTest {
  private static final long SECOND = Timing.NANOS_PER_SECOND;

  @Test
  void failuresAreInfinitelySlowAndWarmUpIsExcluded() throws IOException {
    CommitSamples samples =
        new CommitSamples(
            new long[] {0, SECOND, SECOND, SECOND},
            new long[] {SECOND / 2, SECOND + 2_000_000, SECOND + 2_000_000, SECOND + 1},
            new long[] {2, 3, 4, CommitSamples.FAILED},
            new int[] {9, 1, 1, 1},
            Map.of("OVERLOADED", 1L));
    Report report = new Report();

    new CommitSummary(new Phase(1, 0, SECOND, 2 * SECOND), List.of(samples))
        .addToReport(report, "");

    JsonNode json = new ObjectMapper().readTree(report.formatJson());
    assertThat(json.get("committed_per_second").asDouble()).isEqualTo(2);
    assertThat(json.get("p50_ms").asDouble()).isCloseTo(2, within(0.01));
    assertThat(json.get("p99_ms").asDouble()).isInfinite();
    assertThat(json.get("attempts_per_commit").asDouble()).isEqualTo(1.5);
    assertThat(json.get("failed_transactions").asInt()).isEqualTo(1);
  }
}
