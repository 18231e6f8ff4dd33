package io.revmirror.server.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class DelayWindowTest {
  @Test
  void sustainedDelayIsTheThirtyThirdHighestOfTheLastHundredSamples() {
    SplittableRandom random = new SplittableRandom(1);
    DelayWindow window = new DelayWindow(1);
    Deque<Long> samples = new ArrayDeque<>(Collections.nCopies(100, DelayWindow.MAX_NANOS));
    for (int count = 0; count < 2000; count++) {
      long sample = random.nextLong(1L << random.nextInt(40));
      samples.removeFirst();
      samples.addLast(Math.min(sample, DelayWindow.MAX_NANOS));

      assertThat(window.addSample(sample).sustainedNanos())
          .isEqualTo(samples.stream().sorted().toList().get(67));
    }
  }
}
