package io.revmirror.server.placement;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SurgeDetectorTest {
  private final SurgeDetector detector = new SurgeDetector();
  private long revision;

  @Test
  void quadrupledRateIsASurgeBeforeADelayIsSustainedAndEnds() {
    countSurgeTicks(400, 60);

    assertThat(countSurgeTicks(33, 250)).isPositive();
    countSurgeTicks(200, 250);
    assertThat(countSurgeTicks(400, 250)).isZero();
  }

  @Test
  void backlogAfterAStallIsNoSurge() {
    countSurgeTicks(400, 60);

    assertThat(countSurgeTicks(40, 0) + countSurgeTicks(10, 300) + countSurgeTicks(400, 60))
        .isZero();
  }

  private int countSurgeTicks(int tickCount, int commitsPerTick) {
    int surgeTicks = 0;
    for (int tick = 0; tick < tickCount; tick++) {
      revision += commitsPerTick;
      surgeTicks += detector.countTick(revision) ? 1 : 0;
    }
    return surgeTicks;
  }
}
