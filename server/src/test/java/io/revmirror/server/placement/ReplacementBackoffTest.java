package io.revmirror.server.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

class ReplacementBackoffTest {
  private static final int TICKS_PER_SECOND = 100;

  private final ReplacementBackoff backoff = new ReplacementBackoff();
  private int leaderId = 1;

  @Test
  void overloadThatSlowsEveryLeaderCausesExponentiallyFewerMoves() {
    assertThat(listMoveSeconds(1000, second -> second >= 10)).containsExactly(10, 90, 730);
  }

  @Test
  void periodicOverloadCausesExponentiallyFewerMoves() {
    assertThat(listMoveSeconds(600, second -> second % 10 == 9))
        .containsExactly(9, 19, 29, 49, 89, 169, 319);
  }

  @Test
  void holdTimeIsResetAfterALongHealthyPeriod() {
    assertThat(listMoveSeconds(100, second -> second % 10 == 9)).hasSize(5);
    assertThat(listMoveSeconds(1100, _ -> false)).isEmpty();

    assertThat(listMoveSeconds(20, second -> second % 10 == 9)).containsExactly(9, 19);
  }

  @Test
  void movesFromMachinesThatStaySlowAreNeverHeldLonger() {
    for (int moveCount = 0; moveCount < 10; moveCount++) {

      for (int tick = 0; tick < 2 * TICKS_PER_SECOND; tick++) {
        assertThat(backoff.countTick(leaderId, false, Set.of(3 - leaderId))).isZero();
      }
      assertThat(backoff.countTick(leaderId, true, Set.of(leaderId))).isOne();
      leaderId = 3 - leaderId;
    }
  }

  private List<Integer> listMoveSeconds(int seconds, IntPredicate isOverloaded) {
    List<Integer> moveSeconds = new ArrayList<>();
    for (int tick = 0; tick < seconds * TICKS_PER_SECOND; tick++) {
      int second = tick / TICKS_PER_SECOND;
      if (backoff.countTick(leaderId, isOverloaded.test(second), Set.of()) > 0) {
        moveSeconds.add(second);
        leaderId = 3 - leaderId;
      }
    }
    return moveSeconds;
  }
}
