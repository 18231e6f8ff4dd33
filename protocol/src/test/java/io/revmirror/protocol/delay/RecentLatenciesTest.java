package io.revmirror.protocol.delay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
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
    assertThat(addSamples(1, 900)).isEqualTo(900);
  }

  @Test
  void percentilesEqualThoseOfTheSortedLatestSamples() {
    SplittableRandom random = new SplittableRandom(1);
    List<Long> samples = new ArrayList<>();
    for (int count = 1; count < 2000; count++) {
      samples.add(random.nextLong(1L << random.nextInt(40)));
      latencies.addSample(samples.getLast());
      List<Long> sorted = samples.reversed().stream().limit(16).sorted().toList();

      assertThat(latencies.isFull()).isEqualTo(count >= 16);
      assertThat(latencies.getPercentileNanos(0)).isEqualTo(sorted.getFirst());
      assertThat(latencies.getPercentileNanos(100)).isEqualTo(sorted.getLast());
      assertThat(latencies.getPercentileNanos(80))
          .isEqualTo(sorted.get((int) Math.ceil(0.8 * sorted.size()) - 1));
    }
  }

  private long addSamples(int count, long latencyNanos) {
    for (int index = 0; index < count; index++) {
      latencies.addSample(latencyNanos);
    }
    return latencies.getMedianNanos();
  }
}
