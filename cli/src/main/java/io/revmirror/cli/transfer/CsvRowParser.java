package io.revmirror.cli.transfer;

import com.fasterxml.jackson.dataformat.csv.CsvParser;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads CSV as spreadsheets save it. The header is the first row with the key column, which also
 * determines the delimiter; titles above it and empty rows are skipped.
 */
final class CsvRowParser implements RowParser {
  private static final int MAX_HEADER_LINE = 20;
  private static final int MAX_LOOKAHEAD_CHARS = 65_536;

  private record Body(CsvHeader header, CsvParser parser, CsvMapping mapping) {}

  private final BufferedReader reader;
  private final @Nullable String keyField;
  private final Map<String, ColumnType> typesByName;
  private final QuoteMode quoteMode;
  private final long firstLine;
  private final Consumer<String> noteOutput;
  private final Consumer<Consumer<List<String>>> rowScanner;
  private @Nullable Body body;
  private List<String> cells = List.of();
  private long lineNumber;
  private long nextLineNumber;

  CsvRowParser(
      BufferedReader reader,
      @Nullable String keyField,
      Map<String, ColumnType> typesByName,
      QuoteMode quoteMode,
      long firstLine,
      Consumer<String> noteOutput,
      Consumer<Consumer<List<String>>> rowScanner) {
    this.reader = reader;
    this.keyField = keyField;
    this.typesByName = typesByName;
    this.quoteMode = quoteMode;
    this.firstLine = firstLine;
    this.noteOutput = noteOutput;
    this.rowScanner = rowScanner;
  }

  @Override
  public boolean nextRow() throws IOException {
    if (body == null) {
      CsvHeader header = readHeader();
      body =
          new Body(
              header,
              header.createRowParser(reader),
              new CsvMapping(header, keyField, typesByName, rowScanner));
      nextLineNumber = lineNumber + 1;
    }
    while (body.parser().nextToken() != null) {
      // Jackson's own count takes a CRLF that spans two of its buffers for two line breaks.
      lineNumber = nextLineNumber++;
      cells = CsvHeader.readCells(body.parser());
      for (String cell : cells) {
        nextLineNumber += countLineBreaks(cell);
      }
      if (!cells.stream().allMatch(String::isBlank)) {
        // Skipped rows are checked too, because a merged one would hide the rows inside it.
        CsvQuoteCheck.checkRow(body.header(), cells);
        return true;
      }
    }
    return false;
  }

  @Override
  public ParsedRow parseRow() throws IOException {
    return Objects.requireNonNull(body).mapping().convertRow(cells);
  }

  @Override
  public long getLineNumber() {
    return lineNumber;
  }

  List<String> getCells() {
    return cells;
  }

  private static int countLineBreaks(String text) {
    int count = 0;
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character == '\n' || (character == '\r' && !text.startsWith("\n", index + 1))) {
        count++;
      }
    }
    return count;
  }

  private CsvHeader readHeader() throws IOException {
    String keyColumn = keyField == null ? "key" : keyField;
    while (lineNumber < MAX_HEADER_LINE) {
      long startLine = lineNumber + 1;
      CsvHeader header = CsvHeader.parseHeader(readRowText(), keyColumn, quoteMode);
      if (header != null) {
        requireNoSecondHeader(header, startLine);
        if (startLine > 1) {
          noteOutput.accept("skipping the lines above the header on line " + startLine);
        }
        return header;
      }
    }
    lineNumber = 1;
    throw new IllegalArgumentException(
        "none of the first "
            + MAX_HEADER_LINE
            + " lines is a header with a column '"
            + keyColumn
            + "'; name the key column with --key-field");
  }

  /** Reads ahead, so that no row is saved under a title that names the key column. */
  private void requireNoSecondHeader(CsvHeader header, long headerLine) throws IOException {
    if (keyField == null) {
      return; // CsvMapping accepts only the columns of an export.
    }
    CsvTitleCheck check = new CsvTitleCheck(header, keyField);
    CsvRowParser lookahead =
        new CsvRowParser(
            new BufferedReader(Reader.of(peekLines(MAX_HEADER_LINE - lineNumber))),
            keyField,
            typesByName,
            quoteMode,
            firstLine,
            noteOutput,
            rowScanner);
    lookahead.lineNumber = lineNumber;
    while (lookahead.lineNumber < MAX_HEADER_LINE) {
      long startLine = lookahead.lineNumber + 1;
      String text;
      try {
        text = lookahead.readRowText();
      } catch (IllegalArgumentException _) {
        return; // A quoted cell continues after the last of these lines.
      }
      if (check.addRow(text) && startLine >= firstLine) {
        lineNumber = 1; // A later resume line would skip rows once the titles are removed.
        throw new IllegalArgumentException(
            "line %1$d and line %2$d both name the key column; if line %2$d is the header, remove the lines above it; if it is data, remove the empty rows above it or swap it with another row; otherwise remove it"
                .formatted(headerLine, startLine));
      }
    }
  }

  /** Returns up to {@code maxLineCount} whole lines without consuming them. */
  private String peekLines(long maxLineCount) throws IOException {
    reader.mark(MAX_LOOKAHEAD_CHARS);
    StringBuilder text = new StringBuilder();
    int endIndex = 0;
    int lineCount = 0;
    int previous = 0;
    try {
      while (previous >= 0 && lineCount < maxLineCount && text.length() < MAX_LOOKAHEAD_CHARS) {
        int character = reader.read();
        text.append(character < 0 ? '\n' : (char) character);
        if (character < 0 || character == '\r' || (character == '\n' && previous != '\r')) {
          endIndex = text.length();
          lineCount++;
        }
        previous = character;
      }
    } catch (IllegalArgumentException _) {
      // PipeEndCheck throws again when the import reaches the truncated row.
    }
    reader.reset();
    return text.substring(0, endIndex);
  }

  /** Reads a title or header, whose delimiter is unknown, up to a line break outside quotes. */
  private String readRowText() throws IOException {
    long startLine = ++lineNumber;
    StringBuilder text = new StringBuilder();
    boolean isQuoted = false;
    boolean mayOpenQuote = true;
    for (int character = reader.read(); character >= 0; character = reader.read()) {
      if (character == '\r' || character == '\n') {
        String lineBreak = readLineBreak((char) character);
        if (!isQuoted) {
          break;
        }
        text.append(lineBreak);
        lineNumber++;
        continue;
      }
      text.append((char) character);
      if (character == '"' && quoteMode != QuoteMode.LITERAL && (isQuoted || mayOpenQuote)) {
        isQuoted = !isQuoted;
        mayOpenQuote = true; // A doubled quote closes and reopens the cell.
      } else if (character != ' ') {
        mayOpenQuote = CsvHeader.DELIMITERS.indexOf(character) >= 0;
      }
    }
    if (isQuoted) {
      lineNumber = startLine;
      throw new IllegalArgumentException("malformed CSV: a quote is never closed");
    }
    return text.toString();
  }

  private String readLineBreak(char firstCharacter) throws IOException {
    reader.mark(1);
    if (firstCharacter == '\r' && reader.read() == '\n') {
      return "\r\n";
    }
    reader.reset();
    return String.valueOf(firstCharacter);
  }
}
