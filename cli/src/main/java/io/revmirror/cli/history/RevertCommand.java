package io.revmirror.cli.history;

import com.fasterxml.jackson.core.StreamWriteFeature;
import io.revmirror.cli.command.CommandException;
import io.revmirror.cli.command.Json;
import io.revmirror.cli.command.ProgressTimer;
import io.revmirror.cli.command.ReasonOption;
import io.revmirror.cli.command.ShutdownDelay;
import io.revmirror.cli.command.Subcommand;
import io.revmirror.cli.command.TerminalText;
import io.revmirror.cli.command.UsageException;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.UnavailableException;
import io.revmirror.client.history.BackupArchive;
import io.revmirror.client.history.Revert;
import io.revmirror.client.history.model.PendingRow;
import io.revmirror.client.history.model.RevertResult;
import io.revmirror.client.history.model.SkippedRow;
import io.revmirror.engine.model.Keys;
import io.revmirror.protocol.ErrorCode;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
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
      List<SkippedRow.Cause> skippedCauses,
      Iterator<PlanRow> pendingRows) {}

  @Mixin SelectionOptions options;

  @Mixin ReasonOption reason;

  @Option(
      names = "--yes",
      description = "Restore the rows of --plan or --key instead of previewing them.")
  boolean isConfirmed;

  @Option(
      names = "--save-plan",
      paramLabel = "FILE",
      description = "Write the previewed rows to this new file, one on each line, for review.")
  @Nullable Path outputPlanFile;

  @Option(
      names = "--plan",
      paramLabel = "FILE",
      description = "Restore only the rows that remain in this file of --save-plan.")
  @Nullable Path planFile;

  @Option(
      names = "--key",
      paramLabel = "KEY",
      description = "Restore only the row with this key. Repeatable.")
  List<String> keys = new ArrayList<>();

  @Option(
      names = "--include-possibly-revoked",
      description =
          "Also restore the rows that a later commit may have revoked. Review them first.")
  boolean includesPossiblyRevoked;

  @Override
  protected void run() throws IOException {
    if (!options.hasBothBounds()) {
      throw new UsageException(
          "revert needs --from-revision or --from-time, and --to-revision or --to-time");
    }
    if (isConfirmed && outputPlanFile != null) {
      throw new UsageException("--save-plan is for a preview; apply it with --plan and --yes");
    }
    if (isConfirmed && planFile == null && keys.isEmpty()) {
      throw new UsageException(
          "--yes needs a reviewed --plan or --key, because a revert can undo a revocation that wrote nothing; write a plan with --save-plan FILE, and delete the lines of the rows that must stay as they are");
    }
    List<PendingRow> reviewedRows = planFile == null ? null : PlanFile.readRows(planFile);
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
      if (includesPossiblyRevoked) {
        revert.includePossiblyRevokedRows();
      }
      if (reviewedRows != null) {
        revert.retainRows(reviewedRows);
      }
      if (!keys.isEmpty()) {
        revert.retainKeys(keys.stream().map(Keys::fromString).toList());
      }
      RevertResult preview = revert.preview();
      if (isConfirmed) {
        printOutcome(applyRevert(revert, preview.revertedCount()), Stream.empty());
      } else if (outputPlanFile != null) {
        PlanFile.writeRows(outputPlanFile, revert.streamPendingRows());
        printOutcome(preview, Stream.empty());
      } else {
        printOutcome(preview, revert.streamPendingRows());
      }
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

  /** Prints {@code pendingRows} one at a time, because there may be millions. */
  private void printOutcome(RevertResult outcome, Stream<PendingRow> pendingRows)
      throws IOException {
    PrintWriter output = getOutput();
    if (getInvocation().isJson()) {
      Json.MAPPER
          .writer()
          .without(StreamWriteFeature.AUTO_CLOSE_TARGET)
          .writeValue(output, createResult(outcome, pendingRows));
      output.println();
    } else {
      pendingRows.forEach(row -> output.print("restore\t" + PlanRow.formatColumns(row) + "\n"));
      outcome.skippedRows().forEach(row -> output.print(formatSkippedRow(row)));
      output.printf(
          "%s; %d are skipped, and %d need no change%n",
          formatSummary(outcome), outcome.skippedRows().size(), outcome.unchangedCount());
    }
    if (outcome.skippedRows().stream()
        .anyMatch(row -> row.getCause() == SkippedRow.Cause.POSSIBLY_REVOKED)) {
      getErrorOutput()
          .println(
              "some rows are skipped as possibly revoked; --include-possibly-revoked lists them for review");
    }
  }

  private Result createResult(RevertResult outcome, Stream<PendingRow> pendingRows) {
    return new Result(
        outcome.revision(),
        isConfirmed ? outcome.revertedCount() : 0,
        isConfirmed ? 0 : outcome.revertedCount(),
        outcome.unchangedCount(),
        outcome.skippedRows().stream()
            .map(SkippedRow::getRawKey)
            .map(key -> TerminalText.decodeUtf8(key).orElseGet(() -> TerminalText.formatBytes(key)))
            .toList(),
        outcome.skippedRows().stream().map(SkippedRow::getCause).toList(),
        pendingRows.map(PlanRow::fromRow).iterator());
  }

  private String formatSummary(RevertResult outcome) {
    if (isConfirmed) {
      return "reverted %d rows by revision %d"
          .formatted(outcome.revertedCount(), outcome.revision());
    }
    if (outputPlanFile != null) {
      return "nothing was changed; review the %d rows in %s, then pass it as --plan with --yes"
          .formatted(outcome.revertedCount(), outputPlanFile);
    }
    return "nothing was changed; add %s to revert %d rows"
        .formatted(
            planFile == null && keys.isEmpty()
                ? "--save-plan FILE, or --key KEY and --yes,"
                : "--yes",
            outcome.revertedCount());
  }

  private static String formatSkippedRow(SkippedRow row) {
    return "skipped\t"
        + TerminalText.formatBytes(row.getRawKey())
        + "\t"
        + TerminalText.escapeControlCharacters(row.getMessage())
        + "\n";
  }
}
