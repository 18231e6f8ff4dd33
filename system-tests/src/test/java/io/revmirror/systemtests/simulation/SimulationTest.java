package io.revmirror.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SimulationTest {
  @Test
  void keepsEveryGuaranteeOnFixedSeeds() {
    assertThat(SimulateCommand.runCommand("--seeds", "100"))
        .as("exit code; the output names the failed seeds")
        .isZero();
  }
}
