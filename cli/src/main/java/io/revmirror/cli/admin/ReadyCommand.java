package io.revmirror.cli.admin;

import io.revmirror.client.admin.AdminClient;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "ready",
    description = "Wait until there is a leader and every member is verified and caught up.")
final class ReadyCommand extends AdminCommand {
  @Option(names = "--timeout", paramLabel = "SECONDS", description = "Default: ${DEFAULT-VALUE}.")
  int timeoutSeconds = 60;

  @Override
  void runWithClient(AdminClient admin) {
    int nodeCount =
        joinWithProgress(admin, admin.waitUntilReady(toTimeout(timeoutSeconds))).nodes().size();
    printResult(Map.of("node_count", nodeCount), "all " + nodeCount + " nodes are ready");
  }
}
