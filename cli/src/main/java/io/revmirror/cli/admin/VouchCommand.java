package io.revmirror.cli.admin;

import io.revmirror.client.admin.AdminClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "vouch",
    description = {
      "Let recovering nodes elect a leader although their disks cannot be verified.",
      "You assert that the absent nodes are stopped and that the remaining disks hold every commit. If they do not, commits are lost."
    })
final class VouchCommand extends AdminCommand {
  record Result(List<Integer> vouchedIds, int leaderId) {}

  @Option(
      names = "--absent",
      split = ",",
      paramLabel = "ID",
      description = "The members that are permanently lost.")
  List<Integer> absentIds = new ArrayList<>();

  @Option(names = "--timeout", paramLabel = "SECONDS", description = "Default: ${DEFAULT-VALUE}.")
  int timeoutSeconds = 30;

  @Override
  void runWithClient(AdminClient admin) {
    Duration timeout = toTimeout(timeoutSeconds);
    absentIds.forEach(AdminCommand::requireNodeId);
    List<Integer> vouchedIds = admin.vouch(absentIds, timeout).join();
    int leaderId = admin.waitForLeader(timeout).join().id();
    printResult(
        new Result(vouchedIds, leaderId),
        "vouched for nodes %s; node %d is the leader".formatted(vouchedIds, leaderId));
  }
}
