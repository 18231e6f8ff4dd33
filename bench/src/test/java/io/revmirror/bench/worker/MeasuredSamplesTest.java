package io.revmirror.bench.worker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MeasuredSamplesTest {
  @Test
  void dropsSamplesOutsideTheMeasuredPart() {
    MeasuredSamples samples = new MeasuredSamples(new Phase(1, 0, 100, 200));
    for (long offsetNanos : new long[] {0, 99, 100, 199, 200}) {
      samples.addSample(offsetNanos, -offsetNanos);
    }
    assertThat(samples.toArray()).containsExactly(-100, -199);
  }
}
