package io.revmirror.cli.transfer;

import io.revmirror.client.BulkWriter;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Passes parsed rows to a bulk writer and tracks the line to resume from: every row that starts
 * before that line is saved. Rows are plain puts, so saving one again is harmless.
 */
final class ImportJob {
  private final BulkWriter writer;

  /** The lines of the rows that are not known to be saved; the writer bounds their number. */
  private final Deque<Long> unsavedLines = new ArrayDeque<>();

  private long addedCount;
  private long nextLine;

  ImportJob(BulkWriter writer, long firstLine) {
    this.writer = writer;
    this.nextLine = firstLine;
  }

  void addRow(long lineNumber, RowParser.ParsedRow row) {
    dropSavedLines();
    unsavedLines.add(lineNumber);
    addedCount++;
    nextLine = lineNumber + 1;
    writer.put(row.key(), row.value());
  }

  /** Records that every row before {@code lineNumber} has been added. */
  void advanceToLine(long lineNumber) {
    nextLine = Math.max(nextLine, lineNumber);
  }

  /** Returns the first unsaved line, which after a rejection is that of the rejected row. */
  long getResumeLine() {
    dropSavedLines();
    return unsavedLines.isEmpty() ? nextLine : unsavedLines.getFirst();
  }

  String describeProgress() {
    String progress =
        writer.getSavedCount() + " rows saved; resume with --from-line " + getResumeLine();
    return writer.getUnresolvedTransactionIds().isEmpty()
        ? progress
        : progress
            + "; later rows may still be saved until you resolve "
            + writer.getUnresolvedTransactionIds();
  }

  private void dropSavedLines() {
    while (unsavedLines.size() > addedCount - writer.getSavedCount()) {
      unsavedLines.remove();
    }
  }
}
