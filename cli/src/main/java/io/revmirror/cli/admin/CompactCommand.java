package io.revmirror.cli.admin;

import io.revmirror.client.admin.AdminClient;
import io.revmirror.client.admin.NodeReport;
import io.revmirror.client.internal.admin.DefaultNodeReport;
import io.revmirror.protocol.admin.NodeStatus;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "compact",
    description = "Drop the history up to the current revision on every node.")
final class CompactCommand extends AdminCommand {
  @Option(names = "--timeout", paramLabel = "SECONDS", description = "Default: ${DEFAULT-VALUE}.")
  int timeoutSeconds = 600;

  @Override
  void runWithClient(AdminClient admin) {
    long revision = joinWithProgress(admin, admin.compact(toTimeout(timeoutSeconds)));
    for (NodeReport node : admin.getStatus().join().nodes()) {
      NodeStatus status = DefaultNodeReport.getStatus(node);
      if (status == null || status.replica().oldestRevision() < revision) {
        getErrorOutput()
            .println(
                "node "
                    + node.id()
                    + " ("
                    + node.role().getLabel()
                    + ") will compact when it catches up");
      }
    }
    printResult(Map.of("revision", revision), "compacted up to revision " + revision);
  }
}
