package io.revmirror.bench.coordinator;

import io.revmirror.bench.network.EmulatedNetwork;
import io.revmirror.bench.report.OutputOptions;
import io.revmirror.bench.report.Report;
import io.revmirror.bench.system.ResourceStack;
import io.revmirror.bench.worker.TargetName;
import io.revmirror.bench.worker.WorkerRole;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/**
 * The base of a scenario that needs a loaded store and a fleet. A subclass runs phases through the
 * {@link Coordinator} and returns its figures; this class sets up, cleans up and prints.
 */
public abstract class ScenarioCommand implements Callable<Integer> {
  @Mixin private ScenarioOptions options = new ScenarioOptions();
  @Mixin private OutputOptions output = new OutputOptions();
  private final EmulatedNetwork network = new EmulatedNetwork();

  protected abstract Report runScenario(Coordinator coordinator) throws Exception;

  /** Throws {@link IllegalArgumentException} for an invalid option, before anything starts. */
  protected abstract void validateOptions();

  /** Returns the workers that are needed besides the loaded mirrors and one direct writer. */
  protected Map<WorkerRole, Integer> getAdditionalWorkerCounts() {
    return Map.of();
  }

  /** Returns whether the scenario, with its options, can run on a system other than Revmirror. */
  protected boolean supportsPeerSystems() {
    return false;
  }

  /**
   * Returns whether the scenario restarts the loaded mirrors, which then have cache directories.
   */
  protected boolean restartsMirrors() {
    return false;
  }

  /** Returns whether the local nodes reach each other through {@link #getNetwork}. */
  protected boolean hasPeerProxies() {
    return false;
  }

  /** Returns whether the workers reach the local nodes through {@link #getNetwork}. */
  protected boolean hasClientProxies() {
    return false;
  }

  protected final EmulatedNetwork getNetwork() {
    return network;
  }

  protected final ScenarioOptions getOptions() {
    return options;
  }

  @Override
  public final Integer call() throws Exception {
    options.validateRanges();
    validateOptions();
    if (options.target != TargetName.REVMIRROR && !supportsPeerSystems()) {
      throw new IllegalArgumentException(
          "this scenario does not run on --target " + options.target);
    }
    Report report = new Report();
    report.putValue("scenario", getClass().getAnnotation(Command.class).name());
    try (ResourceStack resources = new ResourceStack()) {
      Report setupReport = new Report();
      report.putAll(runScenario(new RunSetup(this, resources, setupReport).startCoordinator()));
      report.putAll(setupReport);
      report.putValue("wrong_answers", 0);
    } catch (WrongAnswerException wrongAnswers) {
      // A run with a wrong answer has no figures.
      report.putValue("error", "WRONG_ANSWER");
      report.putValue("message", String.join("; ", wrongAnswers.getSummary().examples()));
      report.putValue("wrong_answers", wrongAnswers.getSummary().count());
    }
    output.printReport(report);
    return report.getNumber("wrong_answers") == 0 ? 0 : 1;
  }

  /** Returns the number of replicas that the local cluster gets. */
  protected int getReplicaCount() {
    return 0;
  }
}
