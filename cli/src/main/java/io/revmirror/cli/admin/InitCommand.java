package io.revmirror.cli.admin;

import io.revmirror.client.admin.AdminClient;
import java.util.Map;
import java.util.UUID;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "init",
    description = {
      "Form a cluster from running nodes with empty data directories, and wait for its leader.",
      "If any node belongs to a cluster, it only waits for that cluster's leader, so it is safe to repeat."
    })
final class InitCommand extends AdminCommand {
  @Option(names = "--timeout", paramLabel = "SECONDS", description = "Default: ${DEFAULT-VALUE}.")
  int timeoutSeconds = 60;

  @Override
  void runWithClient(AdminClient admin) {
    UUID clusterId = admin.initCluster(toTimeout(timeoutSeconds), getErrorOutput()::println).join();
    printResult(
        Map.of("cluster_id", clusterId.toString()), "cluster " + clusterId + " has a leader");
  }
}
