package io.revmirror.bench.degraded;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.revmirror.bench.fleet.FleetTimeline;
import io.revmirror.bench.report.Latencies;
import io.revmirror.bench.report.Report;
import io.revmirror.bench.system.Timing;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordedTimelineTest {
  private static final int FAILED = 0;

  private RecordedTimeline timeline =
      new RecordedTimeline(
          1000.5,
          List.of(1L, 1L, 2L, 2L, 3L, 3L, 3L, 4L),
          Map.of(
              "healthy",
              createTimeline(9, 2, 500, 500, 500, 3, 700),
              "slow",
              createTimeline(9, 2, 500, 500, 500, FAILED, 700)));

  @Test
  void intervalCoversWholeSecondsOfTheIncludedHosts(@TempDir Path directory) throws IOException {
    timeline.writeTo(directory.resolve("timeline.json"));
    timeline = RecordedTimeline.readFrom(directory.resolve("timeline.json"));

    Report healthy = timeline.reportInterval(1003, 1007, 1, List.of("slow"));
    Report all = timeline.reportInterval(1003, 1007, 1, List.of());

    assertThat(healthy.getNumber("p99_ratio")).isBetween(1.49, 1.51);
    assertThat(healthy.getNumber("onset_transactions")).isEqualTo(3);
    assertThat(healthy.getNumber("during_refused_reads")).isZero();
    assertThat(healthy.getNumber("leader_changes")).isEqualTo(1);
    assertThat(all.getNumber("during_p99_ms")).isInfinite();
    assertThat(all.getNumber("during_failed_transactions")).isEqualTo(1);
    assertThat(all.getNumber("during_refused_reads")).isEqualTo(5);
  }

  @Test
  void unknownHostAndIntervalOutsideTheRunAreRefused() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> timeline.reportInterval(1003, 1007, 1, List.of("other")))
        .withMessageContaining("healthy");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> timeline.reportInterval(3, 7, 1, List.of()));
  }

  /**
   * Each second has one transaction; a second whose transaction failed also has 5 refused reads.
   */
  private static FleetTimeline createTimeline(int... latencyMillis) {
    List<FleetTimeline.Second> seconds = new ArrayList<>();
    for (int millis : latencyMillis) {
      Latencies latencies = new Latencies();
      if (millis == FAILED) {
        latencies.recordFailure();
      } else {
        latencies.recordNanos(millis * Timing.NANOS_PER_MILLISECOND);
      }
      seconds.add(new FleetTimeline.Second(latencies, millis == FAILED ? 5 : 0));
    }
    return new FleetTimeline(seconds);
  }
}
