package io.revmirror.cli.admin;

import io.revmirror.client.admin.AdminClient;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "transfer-leadership", description = "Make another node the leader.")
final class TransferLeadershipCommand extends AdminCommand {
  @Parameters(
      arity = "0..1",
      paramLabel = "ID",
      description = "Default: the most current follower.")
  @Nullable Integer nodeId;

  @Option(names = "--timeout", paramLabel = "SECONDS", description = "Default: ${DEFAULT-VALUE}.")
  int timeoutSeconds = 10;

  @Override
  void runWithClient(AdminClient admin) {
    int leaderId =
        admin
            .transferLeadership(
                nodeId == null ? 0 : requireNodeId(nodeId), toTimeout(timeoutSeconds))
            .join();
    printResult(Map.of("leader_id", leaderId), "node " + leaderId + " is the leader");
  }
}
