package io.revmirror.cli.admin;

import io.revmirror.client.admin.AdminClient;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "safe-to-stop",
    description = "Succeed only if the cluster keeps a healthy majority without a node.")
final class SafeToStopCommand extends AdminCommand {
  @Parameters(paramLabel = "ID")
  int nodeId;

  @Option(names = "--timeout", paramLabel = "SECONDS", description = "Default: ${DEFAULT-VALUE}.")
  int timeoutSeconds = 0;

  @Override
  void runWithClient(AdminClient admin) {
    admin.waitUntilSafeToStop(requireNodeId(nodeId), toTimeout(timeoutSeconds)).join();
    printResult(Map.of("id", nodeId), "node " + nodeId + " can be stopped");
  }
}
