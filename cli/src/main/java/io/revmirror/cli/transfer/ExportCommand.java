package io.revmirror.cli.transfer;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvGenerator;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import io.revmirror.cli.command.Json;
import io.revmirror.cli.command.OutputFile;
import io.revmirror.cli.command.ProgressTimer;
import io.revmirror.cli.command.ShutdownDelay;
import io.revmirror.cli.command.Subcommand;
import io.revmirror.cli.data.JsonRow;
import io.revmirror.cli.history.StateOptions;
import io.revmirror.client.Query;
import io.revmirror.client.Row;
import io.revmirror.client.Snapshot;
import io.revmirror.client.Table;
import io.revmirror.client.history.ArchivedState;
import io.revmirror.engine.model.Keys;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "export", description = "Write the rows of one revision as JSON Lines or CSV.")
final class ExportCommand extends Subcommand {

  private static final ObjectWriter ROW_WRITER =
      Json.MAPPER
          .writer()
          .withRootValueSeparator("")
          .without(SerializationFeature.FLUSH_AFTER_WRITE_VALUE);
  private static final CsvFactory CSV_FACTORY =
      CsvFactory.builder().enable(CsvGenerator.Feature.ALWAYS_QUOTE_STRINGS).build();

  record Result(long rowCount, long revision) {}

  @Parameters(
      paramLabel = "FILE",
      arity = "0..1",
      description = "The file to create. It must not exist. Default: standard output.")
  Path file = FileFormat.STANDARD_STREAM;

  @Option(names = "--format", description = "jsonl or csv. Default: by the file's extension.")
  @Nullable FileFormat format;

  @Option(names = "--prefix", description = "Export only the keys that start with this.")
  String prefix = "";

  @Option(
      names = "--backup",
      paramLabel = "DIR",
      description = "Read the directory of `backup --continuous` instead of the cluster.")
  @Nullable Path backupDirectory;

  @Mixin StateOptions stateOptions;

  @Override
  protected void run() throws IOException {
    ShutdownDelay.markReadOnly();
    if (file.equals(FileFormat.STANDARD_STREAM)) {
      Result result = writeRows(getOutput());
      requireWritableOutput();
      getErrorOutput().println(describeResult(result));
    } else {
      Result result = writeFile();
      printResult(result, describeResult(result));
    }
  }

  /** The file appears only once it is complete and synced. */
  private Result writeFile() throws IOException {
    try (OutputFile output = new OutputFile(file);
        Writer writer = Files.newBufferedWriter(output.getTemporaryPath())) {
      Result result = writeRows(writer);
      output.commit();
      return result;
    }
  }

  private Result writeRows(Writer writer) throws IOException {
    if (backupDirectory != null) {
      byte[] keyPrefix = Keys.fromString(prefix);
      try (ArchivedState state = stateOptions.loadState(backupDirectory)) {
        return writeRows(
            writer,
            state.getRevision(),
            state.countRows(keyPrefix),
            action -> state.forEachRow(keyPrefix, action));
      }
    }
    stateOptions.requireUnset();
    try (Snapshot snapshot = getClient().pinSnapshot()) {
      Query<byte[]> query = Table.RAW.selectPrefix(prefix);
      return writeRows(
          writer,
          snapshot.getRevision(),
          snapshot.count(query),
          action -> snapshot.forEach(query, action));
    }
  }

  private Result writeRows(
      Writer writer, long revision, long totalCount, Consumer<Consumer<Row<byte[]>>> rowSource)
      throws IOException {
    JsonGenerator generator = createGenerator(writer);
    ProgressTimer timer = new ProgressTimer();
    AtomicLong rowCount = new AtomicLong();
    try {
      rowSource.accept(
          row -> {
            ShutdownDelay.requireNoSignal();
            writeRow(generator, row);
            rowCount.incrementAndGet();
            if (timer.isReportDue()) {
              reportProgress(rowCount.get(), totalCount);
            }
          });
    } finally {
      generator.flush(); // After a failure too, so that standard output ends with a whole row.
    }
    return new Result(rowCount.get(), revision);
  }

  private JsonGenerator createGenerator(Writer writer) throws IOException {
    if (FileFormat.selectFormat(format, file) == FileFormat.JSONL) {
      return ROW_WRITER.createGenerator(writer);
    }
    writer.write('\uFEFF'); // Without the byte order mark, Excel does not read the file as UTF-8.
    JsonGenerator generator = CSV_FACTORY.createGenerator(writer);
    generator.setSchema(
        CsvSchema.emptySchema().withColumnSeparator(FileFormat.selectDelimiter(format, file)));
    writeCells(generator, CsvMapping.EXPORT_COLUMNS.toArray(String[]::new));
    return generator;
  }

  private static void writeRow(JsonGenerator generator, Row<byte[]> row) {
    try {
      if (generator instanceof CsvGenerator) {
        CsvCell key = CsvCell.encodeBytes(row.rawKey());
        CsvCell value = CsvCell.encodeBytes(row.value());
        writeCells(generator, key.text(), value.text(), key.encoding(), value.encoding());
      } else {
        ROW_WRITER.writeValue(generator, JsonRow.fromRow(row));
        generator.writeRaw('\n');
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void writeCells(JsonGenerator generator, String... cells) throws IOException {
    generator.writeArray(cells, 0, cells.length);
  }

  private void reportProgress(long rowCount, long totalCount) {
    requireWritableOutput();
    getErrorOutput().println(rowCount + " of " + totalCount + " rows exported");
  }

  private static String describeResult(Result result) {
    return "exported " + result.rowCount() + " rows of revision " + result.revision();
  }
}
