package io.revmirror.cli.history;

import io.revmirror.cli.command.CommandException;
import io.revmirror.cli.command.ProgressTimer;
import io.revmirror.cli.command.ReasonOption;
import io.revmirror.cli.command.ShutdownDelay;
import io.revmirror.cli.command.Subcommand;
import io.revmirror.cli.command.TerminalText;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.UnavailableException;
import io.revmirror.client.history.BackupArchive;
import io.revmirror.client.history.Revert;
import io.revmirror.client.history.model.RevertResult;
import io.revmirror.client.history.model.SkippedRow;
import io.revmirror.protocol.ErrorCode;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Previews or applies a {@link Revert}. */
@Command(
    name = "revert",
    description = "Restore the rows that a range of revisions changed, except those changed since.")
public final class RevertCommand extends Subcommand {
  /** {@code skippedKeys} and {@code skippedCauses} are parallel. A preview reverts nothing. */
  record Result(
      long revision,
      long revertedCount,
      long pendingCount,
      long unchangedCount,
      List<String> skippedKeys,
      List<SkippedRow.Cause> skippedCauses) {}

  @Mixin SelectionOptions options;

  @Mixin ReasonOption reason;

  @Option(names = "--yes", description = "Restore the rows instead of previewing them.")
  boolean isConfirmed;

  @Override
  protected void run() throws IOException {
    if (!options.hasBothBounds()) {
      throw new IllegalArgumentException(
          "revert needs --from-revision or --from-time, and --to-revision or --to-time");
    }
    BackupArchive archive = BackupArchive.open(options.directory);
    UUID expectedClusterId = getInvocation().getExpectedClusterId();
    if (expectedClusterId != null && !expectedClusterId.equals(archive.getClusterId())) {
      throw new CommandException(
          ErrorCode.CLUSTER_MISMATCH,
          "%s is a backup of cluster %s, not %s"
              .formatted(options.directory, archive.getClusterId(), expectedClusterId));
    }
    try (Revert revert =
        Revert.prepare(
            archive,
            options.createSelection(archive),
            getInvocation().getEndpoints(),
            getInvocation().getTlsConfig())) {
      RevertResult preview = revert.preview();
      printOutcome(isConfirmed ? applyRevert(revert, preview.revertedCount()) : preview);
    }
  }

  private RevertResult applyRevert(Revert revert, long totalCount) {
    ProgressTimer timer = new ProgressTimer();
    ShutdownDelay.beginDelay(getErrorOutput());
    try {
      return revert.apply(
          reason.createOptions(),
          rowCount -> {
            if (Thread.interrupted()) {
              throw new UnavailableException(ErrorCode.CLOSED, "the revert was interrupted");
            }
            if (timer.isReportDue()) {
              getErrorOutput().println(rowCount + " of " + totalCount + " rows processed");
            }
          });
    } catch (RevmirrorException e) {
      throw new CommandException(e.getCode(), e.getMessage() + " (repeat the command to continue)");
    }
  }

  private void printOutcome(RevertResult outcome) {
    List<SkippedRow> skippedRows = outcome.skippedRows();
    String summary =
        isConfirmed
            ? "reverted %d rows by revision %d"
                .formatted(outcome.revertedCount(), outcome.revision())
            : "nothing was changed; add --yes to revert %d rows".formatted(outcome.revertedCount());
    printResult(
        new Result(
            outcome.revision(),
            isConfirmed ? outcome.revertedCount() : 0,
            isConfirmed ? 0 : outcome.revertedCount(),
            outcome.unchangedCount(),
            skippedRows.stream()
                .map(
                    row ->
                        TerminalText.decodeUtf8(row.getRawKey())
                            .orElseGet(() -> TerminalText.formatBytes(row.getRawKey())))
                .toList(),
            skippedRows.stream().map(SkippedRow::getCause).toList()),
        skippedRows.stream().map(RevertCommand::formatSkippedRow).collect(Collectors.joining())
            + "%s; %d are skipped, and %d need no change"
                .formatted(summary, skippedRows.size(), outcome.unchangedCount()));
  }

  private static String formatSkippedRow(SkippedRow row) {
    return "skipped\t"
        + TerminalText.formatBytes(row.getRawKey())
        + "\t"
        + TerminalText.escapeControlCharacters(row.getMessage())
        + "\n";
  }
}
