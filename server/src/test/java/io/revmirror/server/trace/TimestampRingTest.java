package io.revmirror.server.trace;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TimestampRingTest {
  private final TimestampRing ring = new TimestampRing(3);

  @Test
  void findsTheFirstEventThatReachedAKey() {
    ring.addEvent(10, 100);
    ring.addEvent(20, 200);
    ring.addEvent(20, 300);
    assertThat(ring.findTimeOfReaching(1)).hasValue(100);
    assertThat(ring.findTimeOfReaching(11)).hasValue(200);
    assertThat(ring.findTimeOfReaching(20)).hasValue(200);
    assertThat(ring.findTimeOfReaching(21)).isEmpty();
  }

  @Test
  void givesNoTimeThatAnOverwrittenEventCouldPrecede() {
    for (long key = 10; key <= 40; key += 10) {
      ring.addEvent(key, 10 * key);
    }
    assertThat(ring.findTime(10)).isEmpty();
    assertThat(ring.findTime(20)).hasValue(200);
    assertThat(ring.findTimeOfReaching(10)).isEmpty();
    assertThat(ring.findTimeOfReaching(21)).hasValue(300);
  }
}
