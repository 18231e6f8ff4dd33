package io.revmirror.cli.data;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import io.revmirror.cli.command.Json;
import io.revmirror.cli.command.PartialResultException;
import io.revmirror.cli.command.ShutdownDelay;
import io.revmirror.cli.command.Subcommand;
import io.revmirror.cli.command.TerminalText;
import io.revmirror.client.Row;
import io.revmirror.client.Snapshot;
import io.revmirror.client.View;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import picocli.CommandLine.Option;

/** A command that streams rows of one revision to standard output. */
abstract class ReadCommand extends Subcommand {
  private static final int OUTPUT_CHECK_INTERVAL_ROWS = 1024;
  private static final ObjectWriter ROW_WRITER =
      Json.MAPPER.writer().without(SerializationFeature.FLUSH_AFTER_WRITE_VALUE);

  @Option(
      names = "--fresh",
      description = "Include every commit saved so far. Reads without a mirror always do.")
  boolean isFresh;

  @Option(
      names = "--at-least",
      paramLabel = "REVISION",
      description = "Read at this revision or a later one.")
  long minRevision;

  abstract void readRows(View view, Consumer<Row<byte[]>> action);

  @Override
  protected void run() throws IOException {
    ShutdownDelay.markReadOnly();
    // A process never reads below a revision it has seen, so these calls bound the snapshot.
    if (isFresh) {
      getClient().readFresh(View::getRevision);
    }
    if (minRevision > 0) {
      getClient().readAtLeast(minRevision, View::getRevision);
    }
    try (Snapshot snapshot = getClient().pinSnapshot()) {
      printView(snapshot);
    }
  }

  void printView(View view) throws IOException {
    this.<Row<byte[]>>printRows(
        view, action -> readRows(view, action), JsonRow::fromRow, ReadCommand::formatRow);
  }

  /** Prints each row that {@code reader} passes to its argument. */
  final <R> void printRows(
      View view,
      Consumer<Consumer<R>> reader,
      Function<R, Object> toJson,
      Function<R, String> toText)
      throws IOException {
    if (getInvocation().isJson()) {
      printJson(view, reader, toJson);
    } else {
      PrintWriter output = getOutput();
      long rowCount = streamRows(reader, row -> output.print(toText.apply(row) + "\n"));
      output.println(formatSummary(rowCount, view));
    }
  }

  /** The generator buffers its output, so a query that is rejected prints only its error. */
  private <R> void printJson(View view, Consumer<Consumer<R>> reader, Function<R, Object> toJson)
      throws IOException {
    JsonGenerator generator = ROW_WRITER.createGenerator(getOutput());
    generator.writeStartObject();
    generator.writeNumberField("revision", view.getRevision());
    generator.writeArrayFieldStart("rows");
    try {
      streamRows(reader, row -> writeRow(generator, toJson.apply(row)));
    } catch (RuntimeException e) {
      if (generator.getOutputContext().getEntryCount() == 0) {
        throw e;
      }
      generator.writeEndArray();
      generator.flush();
      throw new PartialResultException(e);
    }
    generator.writeEndArray();
    generator.writeEndObject();
    generator.flush();
    getOutput().println();
  }

  private static void writeRow(JsonGenerator generator, Object row) {
    try {
      ROW_WRITER.writeValue(generator, row);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static String formatRow(Row<byte[]> row) {
    return TerminalText.formatBytes(row.rawKey()) + "\t" + TerminalText.formatBytes(row.value());
  }

  /** Returns the row count. It stops reading once the output fails, as a closed pipe does. */
  private <R> long streamRows(Consumer<Consumer<R>> reader, Consumer<R> printer) {
    AtomicLong rowCount = new AtomicLong();
    reader.accept(
        row -> {
          ShutdownDelay.requireNoSignal();
          printer.accept(row);
          if (rowCount.incrementAndGet() % OUTPUT_CHECK_INTERVAL_ROWS == 0) {
            requireWritableOutput();
          }
        });
    return rowCount.get();
  }

  static String formatSummary(long rowCount, View view) {
    return "(%d %s at revision %d)"
        .formatted(rowCount, rowCount == 1 ? "row" : "rows", view.getRevision());
  }
}
