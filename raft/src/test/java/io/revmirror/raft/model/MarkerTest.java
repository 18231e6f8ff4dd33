package io.revmirror.raft.model;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MarkerTest {
  private final LogPosition position = new LogPosition(10, 4);
  private final HardState hardState = new HardState(5, 2, false);
  private final Marker marker = new Marker(77, 5, 2, position);

  @Test
  void isReachedByTheSameOrALaterState() {
    assertThat(marker.isReachedBy(hardState, position)).isTrue();
    assertThat(marker.isReachedBy(new HardState(6, Member.NONE, false), position)).isTrue();
    assertThat(marker.isReachedBy(hardState, new LogPosition(8, 5))).isTrue();
  }

  @Test
  void isNotReachedWithoutTheTermTheVoteOrTheEntries() {
    assertThat(marker.isReachedBy(new HardState(4, 2, false), position)).isFalse();
    assertThat(marker.isReachedBy(new HardState(5, Member.NONE, false), position)).isFalse();
    assertThat(marker.isReachedBy(hardState, new LogPosition(9, 4))).isFalse();
    assertThat(marker.isReachedBy(hardState, new LogPosition(12, 3))).isFalse();
    assertThat(marker.isReachedBy(hardState.withDamaged(true), position)).isFalse();
  }
}
