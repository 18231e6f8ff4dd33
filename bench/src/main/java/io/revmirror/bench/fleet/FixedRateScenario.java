package io.revmirror.bench.fleet;

import io.revmirror.bench.coordinator.ScenarioCommand;
import io.revmirror.bench.coordinator.ScenarioOptions;
import picocli.CommandLine.Option;

/** The base of a scenario that runs the fleet workload at one rate in all its phases. */
public abstract class FixedRateScenario extends ScenarioCommand {

  @Option(
      names = "--rate",
      paramLabel = "R",
      defaultValue = "6000",
      description = "Transactions a second of the fleet workload.")
  private int rate;

  @Override
  protected void validateOptions() {
    ScenarioOptions.requireAtLeast("--rate", rate, 1);
  }

  protected final int getRate() {
    return rate;
  }

  protected final FleetWorkload createFleetWorkload() {
    return new FleetWorkload(rate, getOptions().getReadRate());
  }
}
