package io.revmirror.client.internal.commit;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoadShedderTest {
  private final LoadShedder shedder = new LoadShedder(0);
  private long nowNanos;
  private int queuedCount;
  private int servedCount;
  private int refusedCount;

  @Test
  void absorbsBurstsAndStalls() {
    for (int round = 0; round < 5; round++) {
      runLoad(10, 500, 20);
      runLoad(1000, 10, 20);
      runLoad(500, 10, 0);
      runLoad(1000, 10, 20);
    }
    assertThat(refusedCount).isZero();
  }

  @Test
  void sustainedOverloadKeepsGoodputAndAShortQueue() {
    runLoad(5000, 30, 10);
    servedCount = 0;
    runLoad(1000, 30, 10);
    assertThat(servedCount).isEqualTo(10_000);
    assertThat(queuedCount).isLessThanOrEqualTo(256);

    refusedCount = 0;
    runLoad(1000, 5, 10);
    assertThat(refusedCount).isZero();
  }

  @Test
  void refusalsOfTheLeaderShortenTheQueueUntilTheyEnd() {
    for (int millis = 0; millis < 5000; millis++) {
      shedder.recordRefusal();
      runLoad(1, 4, 1);
    }
    assertThat(queuedCount).isEqualTo(31);
    assertThat(servedCount).isEqualTo(5000);

    runLoad(25_000, 4, 1);
    assertThat(queuedCount).isEqualTo(255);
  }

  private void runLoad(int durationMillis, int arrivalsPerMillisecond, int capacityPerMillisecond) {
    for (int step = 0; step < durationMillis; step++) {
      nowNanos += 1_000_000;
      for (int arrival = 0; arrival < arrivalsPerMillisecond; arrival++) {
        if (shedder.shouldRefuse(nowNanos)) {
          refusedCount++;
        } else {
          shedder.recordEnqueue();
          queuedCount++;
        }
      }
      for (int count = Math.min(queuedCount, capacityPerMillisecond); count > 0; count--) {
        shedder.recordDequeue();
        queuedCount--;
        servedCount++;
      }
    }
  }
}
