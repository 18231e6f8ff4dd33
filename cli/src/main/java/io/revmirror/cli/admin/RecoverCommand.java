package io.revmirror.cli.admin;

import io.revmirror.client.admin.AdminClient;
import io.revmirror.client.admin.RecoveryOptions;
import io.revmirror.client.admin.RecoveryReport;
import io.revmirror.engine.model.Keys;
import io.revmirror.protocol.admin.RecoveryPlan;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "recover",
    description = {
      "Found a new cluster from the most current log of the running nodes, if they cannot elect a leader.",
      "You assert that the absent nodes stay stopped. Commits that only lost disks held are lost."
    })
final class RecoverCommand extends AdminCommand {
  private static final int MAX_PRINTED_KEY_COUNT = 100;

  /** {@code clusterId} is null in a preview. */
  record Result(
      @Nullable UUID clusterId,
      UUID previousClusterId,
      int sourceId,
      List<Integer> absentIds,
      List<Integer> retiredIds,
      long committedRevision,
      long lastRevision,
      boolean mayLoseCommits,
      List<String> tailKeys) {}

  @Option(
      names = "--absent",
      split = ",",
      paramLabel = "ID",
      description = "The members that are lost for good. The new cluster counts them as removed.")
  List<Integer> absentIds = new ArrayList<>();

  @Option(names = "--yes", description = "Recover the cluster instead of previewing it.")
  boolean isConfirmed;

  @Option(
      names = "--above-revision",
      paramLabel = "REVISION",
      description = "Continue above this revision even if the nodes' clocks are behind it.")
  long aboveRevision;

  @Option(names = "--timeout", paramLabel = "SECONDS", description = "Default: ${DEFAULT-VALUE}.")
  int timeoutSeconds = 300;

  @Override
  void runWithClient(AdminClient admin) {
    absentIds.forEach(AdminCommand::requireNodeId);
    RecoveryOptions options =
        new RecoveryOptions(
            absentIds, aboveRevision, toTimeout(timeoutSeconds), getErrorOutput()::println);
    RecoveryReport report =
        (isConfirmed ? admin.recover(options) : admin.previewRecovery(options)).join();
    RecoveryPlan plan = report.plan();
    printResult(
        new Result(
            isConfirmed ? plan.clusterId() : null,
            plan.previousClusterId(),
            plan.sourceId(),
            plan.absentIds(),
            plan.retiredIds(),
            plan.committedRevision(),
            plan.lastRevision(),
            !plan.hasIntactMajority(),
            report.tailKeys().stream()
                .map(key -> new String(key, StandardCharsets.UTF_8))
                .toList()),
        String.join(System.lineSeparator(), describeReport(report)));
  }

  private List<String> describeReport(RecoveryReport report) {
    RecoveryPlan plan = report.plan();
    List<String> lines = new ArrayList<>();
    lines.add(
        "node %d has the most current log, which ends at revision %d"
            .formatted(plan.sourceId(), plan.lastRevision()));
    lines.add(
        plan.hasIntactMajority()
            ? "most voters have undamaged disks: every saved commit is kept, unless one of them was rolled back"
            : "most voters are absent or have damaged disks: saved commits after that revision are lost");
    if (!plan.absentIds().isEmpty()) {
      lines.add("removed nodes: " + plan.absentIds());
    }
    if (!plan.retiredIds().isEmpty()) {
      lines.add("nodes that set their files aside and copy the data: " + plan.retiredIds());
    }
    List<byte[]> keys = report.tailKeys();
    if (!keys.isEmpty()) {
      lines.add(
          "the commits after revision %d were unconfirmed; they take effect, and the rows of these %d keys get a new revision:"
              .formatted(plan.committedRevision(), keys.size()));
      keys.stream()
          .limit(MAX_PRINTED_KEY_COUNT)
          .forEach(key -> lines.add("  " + Keys.toDisplayString(key)));
      if (keys.size() > MAX_PRINTED_KEY_COUNT) {
        lines.add("  and " + (keys.size() - MAX_PRINTED_KEY_COUNT) + " more, which --json lists");
      }
    }
    lines.add(
        isConfirmed
            ? "recovered cluster %s as %s".formatted(plan.previousClusterId(), plan.clusterId())
            : "nothing was changed; add --yes to recover cluster " + plan.previousClusterId());
    return lines;
  }
}
