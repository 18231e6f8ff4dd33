package io.revmirror.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Downloads beside transactions on links of 150 MB/s, in simulated time. */
class SnapshotCongestionTest {
  @ParameterizedTest
  @CsvSource({
    "NODE_UPLINKS, NONE, 1, 0.8",
    "SHARED_DOWNLINK, NONE, 1, 0.8",
    "HOST_DOWNLINKS, NONE, 1, 0.8",
    // The senders need up to 3 s to learn the noise.
    "NODE_UPLINKS, JITTER, 5, 0.4"
  })
  void chunksFillTheLinkWithoutDoublingTheTransactionLatency(
      ReloadStorm.Bottleneck bottleneck,
      ReloadStorm.Noise noise,
      int seconds,
      double minUtilization)
      throws IOException {
    try (SimulatedFleet fleet =
        new SimulatedFleet(Long.getLong("fleet.seed", 0), 3, 8, 2_000_000)) {
      ReloadStorm.Result result =
          ReloadStorm.measureStorm(fleet, 12, bottleneck, noise, 150e6, seconds);

      assertThat(result.stormMillis()).isLessThan(2 * result.healthyMillis());
      assertThat(result.utilization()).isGreaterThan(minUtilization);
    }
  }
}
