package io.revmirror.client.internal.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RecentLatenciesTest {
  private final RecentLatencies latencies = new RecentLatencies(16);

  @Test
  void slowFirstSampleIsReplacedByTheSecond() {
    assertThat(latencies.getMedianNanos()).isZero();
    assertThat(addSamples(1, 900)).isEqualTo(900);
    assertThat(addSamples(1, 10)).isEqualTo(10);
  }

  @Test
  void medianChangesOnceMostOfTheWindowHas() {
    addSamples(100, 10);
    assertThat(addSamples(8, 900)).isEqualTo(10);
    assertThat(addSamples(2, 900)).isEqualTo(900);
  }

  private long addSamples(int count, long latencyNanos) {
    for (int index = 0; index < count; index++) {
      latencies.addSample(latencyNanos);
    }
    return latencies.getMedianNanos();
  }
}
