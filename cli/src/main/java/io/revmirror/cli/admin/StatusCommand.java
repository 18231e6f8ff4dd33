package io.revmirror.cli.admin;

import io.revmirror.cli.command.CommandException;
import io.revmirror.client.admin.AdminClient;
import io.revmirror.client.admin.ClusterStatus;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.admin.NodeRole;
import picocli.CommandLine.Command;

@Command(name = "status", description = "Show the nodes, mirrors, indexes and hottest entries.")
final class StatusCommand extends AdminCommand {
  @Override
  void runWithClient(AdminClient admin) {
    ClusterStatus cluster = admin.getStatus().join();
    if (cluster.nodes().stream().allMatch(node -> node.role() == NodeRole.UNREACHABLE)) {
      throw new CommandException(
          ErrorCode.UNAVAILABLE, "no node is reachable: " + cluster.describeUnreadyNodes());
    }
    StatusDocument status = StatusDocument.fromCluster(cluster);
    printResult(status, StatusText.formatStatus(status));
  }
}
