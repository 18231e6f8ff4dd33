package io.revmirror.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.revmirror.cli.command.CommandException;
import io.revmirror.cli.command.ProgressTimer;
import io.revmirror.cli.command.ReasonOption;
import io.revmirror.cli.command.ShutdownDelay;
import io.revmirror.cli.command.Subcommand;
import io.revmirror.cli.command.TerminalText;
import io.revmirror.cli.command.UsageException;
import io.revmirror.client.BulkWriter;
import io.revmirror.client.Client;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.internal.api.IndexedPointers;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.Limits;
import io.revmirror.protocol.ErrorCode;
import java.io.BufferedReader;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.nio.channels.Channels;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.FileChannel;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "import", description = "Write the rows of a JSON Lines or CSV file.")
final class ImportCommand extends Subcommand {
  record Result(long rowCount, long revision) {}

  record DryRunResult(long rowCount) {}

  /** What a row does whose key is that of an earlier row. */
  enum DuplicateKeyMode {
    REFUSE,
    LAST
  }

  @Parameters(paramLabel = "FILE", description = "The file, or - for standard input.")
  Path file;

  @Option(names = "--format", description = "jsonl or csv. Default: by the file's extension.")
  @Nullable FileFormat format;

  @Option(names = "--encoding", paramLabel = "NAME", description = "Default: UTF-8.")
  Charset charset = UTF_8;

  @Option(names = "--prefix", description = "Text to put before every key.")
  String prefix = "";

  @Option(
      names = "--key-field",
      paramLabel = "NAME",
      description = "Store each whole record as JSON, with this member or column as its key.")
  @Nullable String keyField;

  @Option(
      names = "--key-template",
      paramLabel = "TEXT",
      description = "Like --key-field, with a key of several fields, such as '{member}/{group}'.")
  @Nullable String keyTemplateText;

  @Option(
      names = "--duplicate-keys",
      paramLabel = "MODE",
      description = "If a key repeats: refuse (the default) or keep the last row.")
  DuplicateKeyMode duplicateKeyMode = DuplicateKeyMode.REFUSE;

  @Option(
      names = "--header-line",
      paramLabel = "N",
      description = "The CSV header is on line N. Default: the only row that names the key column.")
  @Nullable Long headerLine;

  @Option(
      names = "--type",
      paramLabel = "COLUMN=TYPE",
      description = "Store a CSV column as integer, number, boolean, timestamp or json.")
  Map<String, ColumnType> typesByName = new LinkedHashMap<>();

  @Option(
      names = "--from-line",
      paramLabel = "N",
      description = "Skip the rows that start before line N.")
  long firstLine = 1;

  @Option(
      names = "--quotes",
      paramLabel = "MODE",
      description =
          "CSV quotes are enclosing or literal. The default, checked, refuses ambiguous ones.")
  QuoteMode quoteMode = QuoteMode.CHECKED;

  @Option(
      names = "--allow-similar-names",
      description = "Accept names that differ from an indexed member only in case or spacing.")
  boolean allowsSimilarNames;

  @Option(names = "--dry-run", description = "Check the file without connecting to the store.")
  boolean isDryRun;

  @Mixin ReasonOption reason;

  private @Nullable KeyTemplate keyTemplate;

  @Override
  protected void run() throws IOException {
    if (firstLine < 1) {
      throw new UsageException("--from-line must be positive: " + firstLine);
    }
    if (headerLine != null && (headerLine < 1 || !isCsv())) {
      throw new UsageException(
          "--header-line needs a CSV file and must be positive: " + headerLine);
    }
    keyTemplate = createKeyTemplate();
    if (!typesByName.isEmpty() && (keyTemplate == null || !isCsv())) {
      throw new UsageException("--type needs a CSV file, and --key-field or --key-template");
    }
    // An interrupt ends a blocked read only on a channel.
    try (FileChannel channel =
        file.equals(FileFormat.STANDARD_STREAM)
            ? new FileInputStream(FileDescriptor.in).getChannel()
            : FileChannel.open(file)) {
      Reader text = decodeText(Channels.newInputStream(channel));
      Reader input =
          isSeekable(channel) ? text : new PipeEndCheck(text, /* requiresLineBreak= */ isCsv());
      if (isDryRun) {
        long rowCount = readRows(input, _ -> {}, (_, _) -> {});
        printResult(new DryRunResult(rowCount), rowCount + " rows are well-formed");
      } else {
        importRows(input);
      }
    }
  }

  private @Nullable KeyTemplate createKeyTemplate() {
    if (keyTemplateText == null) {
      return keyField == null ? null : KeyTemplate.ofField(keyField);
    }
    if (keyField != null) {
      throw new UsageException("pass either --key-field or --key-template");
    }
    return KeyTemplate.parseTemplate(keyTemplateText);
  }

  private CsvOptions createCsvOptions() {
    return new CsvOptions(keyTemplate, typesByName, quoteMode, headerLine);
  }

  private void importRows(Reader input) {
    Client client = getClient();
    IndexedNameCheck nameCheck =
        new IndexedNameCheck(
            names -> allowsSimilarNames ? List.of() : IndexedPointers.readPointers(client, names));
    BulkWriter writer = client.openBulkWriter(reason.createOptions());
    ShutdownDelay.beginDelay(getErrorOutput());
    ImportJob job = new ImportJob(writer, firstLine);
    try {
      try {
        writeRows(input, nameCheck, job);
      } catch (CommandException e) {
        writer.flush();
        throw new CommandException(
            e.getCode(), e.getMessage() + " (" + job.describeProgress() + ")");
      }
      long revision = writer.flush();
      printResult(
          new Result(writer.getSavedCount(), revision),
          "imported " + writer.getSavedCount() + " rows");
    } catch (RevmirrorException e) {
      String progress =
          e.getCode() == ErrorCode.HISTORY_MISMATCH || e.getCode() == ErrorCode.CLUSTER_MISMATCH
              ? "this store may lack the rows saved so far; repeat the import without --from-line"
              : job.describeProgress();
      throw createLineError(
          e.getCode(), job.getResumeLine(), e.getMessage() + " (" + progress + ")");
    }
  }

  private void writeRows(Reader input, IndexedNameCheck nameCheck, ImportJob job) {
    ProgressTimer timer = new ProgressTimer();
    BackgroundStage stage = new BackgroundStage(input);
    try {
      readRows(
          stage.wrapInput(),
          lineNumber -> stage.addTask(() -> job.advanceToLine(lineNumber)),
          (lineNumber, row) ->
              stage.addTask(
                  () -> {
                    job.advanceToLine(lineNumber);
                    checkNames(nameCheck, row, lineNumber);
                    job.addRow(lineNumber, row);
                    if (timer.isReportDue()) {
                      getErrorOutput().println(job.describeProgress());
                    }
                  }));
    } finally {
      // A failure of the stage is on an earlier line than one of the parser, and replaces it.
      stage.finishTasks();
    }
  }

  private void checkNames(IndexedNameCheck nameCheck, RowParser.ParsedRow row, long lineNumber) {
    try {
      nameCheck.checkRow(row);
    } catch (RevmirrorException e) {
      throw createLineError(e.getCode(), lineNumber, describeCause(e));
    } catch (IllegalArgumentException e) {
      throw createLineError(ErrorCode.INVALID_REQUEST, lineNumber, describeCause(e));
    }
  }

  /**
   * Passes on each row with its line number, and returns their count. {@code onFailure} gets a line
   * before which every row has been passed on or skipped.
   */
  private long readRows(
      Reader input, LongConsumer onFailure, BiConsumer<Long, RowParser.ParsedRow> action) {
    RowLengthLimit limit = new RowLengthLimit(input);
    BufferedReader reader = new BufferedReader(limit);
    RowParser parser =
        isCsv()
            ? new CsvRowParser(
                reader, createCsvOptions(), getErrorOutput()::println, this::scanRows)
            : new JsonLinesParser(reader, keyTemplate);
    long rowCount = 0;
    boolean hasReadRow = false;
    try (KeyLineTable keyLines = new KeyLineTable()) {
      skipByteOrderMark(reader);
      while (parser.nextRow()) {
        hasReadRow = true;
        limit.startRow();
        long lineNumber = parser.getLineNumber();
        if (lineNumber >= firstLine) {
          RowParser.ParsedRow row = parser.parseRow();
          RowParser.ParsedRow prefixedRow = prefixAndCheckRow(row, lineNumber);
          if (duplicateKeyMode == DuplicateKeyMode.REFUSE) {
            requireNewKey(keyLines, row.key(), lineNumber);
          }
          action.accept(lineNumber, prefixedRow);
          rowCount++;
        } else if (duplicateKeyMode == DuplicateKeyMode.REFUSE) {
          addSkippedKey(keyLines, parser);
        }
      }
      return rowCount;
    } catch (CommandException e) {
      onFailure.accept(parser.getLineNumber());
      throw e;
    } catch (IOException | IllegalArgumentException e) {
      // The search for the header reads ahead, so it can fail beyond rows that are not saved.
      onFailure.accept(hasReadRow ? parser.getLineNumber() : firstLine);
      ErrorCode code =
          switch (e) {
            case ClosedByInterruptException _ -> ErrorCode.CLOSED;
            case InvalidKeyException _ -> ErrorCode.INVALID_KEY;
            default -> ErrorCode.INVALID_REQUEST;
          };
      throw createLineError(code, Math.max(1, parser.getLineNumber()), describeCause(e));
    }
  }

  private static void requireNewKey(KeyLineTable keyLines, byte[] key, long lineNumber) {
    long earlierLine = keyLines.putIfAbsent(key, lineNumber);
    if (earlierLine != 0) {
      throw new IllegalArgumentException(
          "key '%.200s' is also that of line %d; remove one row, add a field to the key with --key-template, or pass '--duplicate-keys last' to keep the last row"
              .formatted(TerminalText.formatBytes(key), earlierLine));
    }
  }

  /** A resumed import must not replace a row that its first run has saved. */
  private static void addSkippedKey(KeyLineTable keyLines, RowParser parser) {
    try {
      keyLines.putIfAbsent(parser.parseKey(), parser.getLineNumber());
    } catch (IOException | IllegalArgumentException _) {
      // No run has saved a row without a valid key.
    }
  }

  /**
   * Reads the CSV file again, and passes the cells of each row to {@code action}, up to the first
   * malformed one. Standard input cannot be read again.
   */
  private void scanRows(Consumer<List<String>> action) {
    if (file.equals(FileFormat.STANDARD_STREAM) || !Files.isRegularFile(file)) {
      return;
    }
    try (RowLengthLimit limit = new RowLengthLimit(decodeText(Files.newInputStream(file)))) {
      BufferedReader reader = new BufferedReader(limit);
      skipByteOrderMark(reader);
      CsvRowParser parser = new CsvRowParser(reader, createCsvOptions(), _ -> {}, _ -> {});
      while (parser.nextRow()) {
        limit.startRow();
        action.accept(parser.getCells());
      }
    } catch (IOException | IllegalArgumentException _) {
      // The import reports this error when it reaches that row.
    }
  }

  private Reader decodeText(InputStream input) {
    return new DecodingReader(input, charset);
  }

  private static boolean isSeekable(FileChannel channel) {
    try {
      return channel.position() >= 0;
    } catch (IOException _) {
      return false;
    }
  }

  private RowParser.ParsedRow prefixAndCheckRow(RowParser.ParsedRow row, long lineNumber) {
    byte[] key = Keys.concat(Keys.fromString(prefix), row.key());
    if (row.key().length == 0) {
      throw createLineError(ErrorCode.INVALID_KEY, lineNumber, "the key is empty");
    }
    if (key.length > Limits.MAX_KEY_BYTES) {
      throw createLineError(
          ErrorCode.KEY_TOO_LARGE,
          lineNumber,
          "the key exceeds " + Limits.MAX_KEY_BYTES + " bytes");
    }
    if (row.value().length > Limits.MAX_VALUE_BYTES) {
      throw createLineError(
          ErrorCode.VALUE_TOO_LARGE,
          lineNumber,
          "the value exceeds " + Limits.MAX_VALUE_BYTES + " bytes");
    }
    return new RowParser.ParsedRow(key, row.value());
  }

  private String describeCause(Exception exception) {
    return switch (exception) {
      case ClosedByInterruptException _ -> "the import was interrupted";
      case JsonProcessingException e ->
          "malformed " + (isCsv() ? "CSV" : "JSON Lines") + ": " + e.getOriginalMessage();
      default -> String.valueOf(exception.getMessage());
    };
  }

  private CommandException createLineError(ErrorCode code, long lineNumber, String message) {
    return new CommandException(code, file + ", line " + lineNumber + ": " + message);
  }

  private boolean isCsv() {
    return FileFormat.selectFormat(format, file) == FileFormat.CSV;
  }

  private static void skipByteOrderMark(BufferedReader reader) throws IOException {
    reader.mark(1);
    if (reader.read() != '\uFEFF') {
      reader.reset();
    }
  }
}
