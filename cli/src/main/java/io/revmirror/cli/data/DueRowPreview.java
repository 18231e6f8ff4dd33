package io.revmirror.cli.data;

import io.revmirror.cli.command.CommandException;
import io.revmirror.cli.command.ProgressTimer;
import io.revmirror.cli.command.TerminalText;
import io.revmirror.client.Client;
import io.revmirror.client.Row;
import io.revmirror.client.Snapshot;
import io.revmirror.client.Table;
import io.revmirror.engine.extract.ExpiryRule;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.protocol.ErrorCode;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** Finds the rows that a new expiring index would delete at once, by this machine's clock. */
final class DueRowPreview {
  private static final int MAX_LISTED_ROW_COUNT = 10;

  private final ExpiryRule rule;
  private final PrintWriter progressOutput;
  private final ProgressTimer timer = new ProgressTimer();
  private final Instant now = Instant.now();
  private final List<String> examples = new ArrayList<>();
  private long rowCount;
  private long dueCount;

  private DueRowPreview(IndexSpec spec, PrintWriter progressOutput) {
    rule = new ExpiryRule(spec);
    this.progressOutput = progressOutput;
  }

  /** Fails with {@code PRECONDITION_FAILED}, naming some of the rows, if there are any. */
  static void requireNoDueRows(Client client, IndexSpec spec, PrintWriter progressOutput) {
    DueRowPreview preview = new DueRowPreview(spec, progressOutput);
    try (Snapshot snapshot = client.pinSnapshot()) {
      snapshot.forEach(Table.RAW.selectPrefix(spec.keyPrefix()), preview::addRow);
    }
    if (preview.dueCount > 0) {
      throw new CommandException(
          ErrorCode.PRECONDITION_FAILED,
          "%d of %d rows are already due, such as %s. Nothing was changed; pass --yes to create the index and delete them"
              .formatted(preview.dueCount, preview.rowCount, String.join(", ", preview.examples)));
    }
  }

  private void addRow(Row<byte[]> row) {
    rowCount++;
    Instant time = rule.findTime(row.rawKey(), row.value()).orElse(Instant.MAX);
    if (!time.isAfter(now) && ++dueCount <= MAX_LISTED_ROW_COUNT) {
      examples.add(TerminalText.formatBytes(row.rawKey()) + " (" + time + ")");
    }
    if (timer.isReportDue()) {
      progressOutput.println("read " + rowCount + " rows, of which " + dueCount + " are due");
    }
  }
}
