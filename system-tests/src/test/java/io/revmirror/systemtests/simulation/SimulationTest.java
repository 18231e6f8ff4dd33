package io.revmirror.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SimulationTest {
  @Test
  void keepsEveryGuaranteeOnFixedSeeds() {
    assertThat(SimulateCommand.runCommand("--seeds", "100"))
        .as("exit code; the output names the failed seeds")
        .isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"1401216", "1402144"})
  void emptyNodeRejoinsAfterAllItsConfiguredPeersWereReplaced(String seed) {
    assertThat(SimulateCommand.runCommand("--seeds", "1", "--first-seed", seed)).isZero();
  }
}
