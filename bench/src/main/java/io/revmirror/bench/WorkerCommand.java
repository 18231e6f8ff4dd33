package io.revmirror.bench;

import io.revmirror.bench.coordinator.ScenarioOptions;
import io.revmirror.bench.system.ResourceStack;
import io.revmirror.bench.worker.WorkerOptions;
import io.revmirror.bench.worker.WorkerProcesses;
import io.revmirror.protocol.Endpoint;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs this machine's mirrors for a coordinator on another machine. */
@Command(
    name = "worker",
    description = "Run mirrors on this machine for one scenario that was started with --listen.")
final class WorkerCommand implements Callable<Integer> {
  @Option(
      names = "--coordinator",
      required = true,
      paramLabel = "HOST:PORT",
      description = "The scenario's --listen address; it may start later.")
  private String coordinator = "";

  @Option(
      names = "--mirrors",
      paramLabel = "M",
      defaultValue = "1",
      description = "Mirror processes on this machine.")
  private int mirrorCount;

  @Mixin private WorkerOptions options = new WorkerOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    ScenarioOptions.requireAtLeast("--mirrors", mirrorCount, 1);
    try (ResourceStack resources = new ResourceStack()) {
      return resources
          .addResource(new WorkerProcesses(Endpoint.parse(coordinator), mirrorCount, options))
          .waitForExit();
    }
  }
}
