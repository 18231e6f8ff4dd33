package io.revmirror.cli.transfer;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads a CSV file up to the end of its header. Unless the options give its line, the header is the
 * only row in the first {@value #MAX_HEADER_LINE} lines that names the key columns.
 */
final class CsvHeaderReader {
  private static final int MAX_HEADER_LINE = 20;
  private static final int MAX_LOOKAHEAD_CHARS = 65_536;

  private final BufferedReader reader;
  private final CsvOptions options;
  private long lineNumber;
  private long headerLine;

  CsvHeaderReader(BufferedReader reader, CsvOptions options) {
    this.reader = reader;
    this.options = options;
  }

  /** Returns the last line of the header, or the line of a failure. */
  long getLineNumber() {
    return lineNumber;
  }

  /** Returns the line on which the header starts. */
  long getHeaderLine() {
    return headerLine;
  }

  CsvHeader readHeader() throws IOException {
    Long givenLine = options.headerLine();
    if (givenLine != null) {
      return readHeaderAtLine(givenLine);
    }
    List<String> titles = new ArrayList<>();
    while (lineNumber < MAX_HEADER_LINE) {
      headerLine = lineNumber + 1;
      String text = readRowText();
      CsvHeader header = CsvHeader.parseHeader(text, options);
      if (header != null) {
        // The columns of an export are fixed, so CsvMapping refuses a title in their place.
        if (options.keyTemplate() != null) {
          requireNoSecondHeader();
          requireNoRowAbove(header, titles);
        }
        return header;
      }
      titles.add(text);
    }
    lineNumber = 1;
    throw new IllegalArgumentException(
        "none of the first %d lines is a header with %s; name the key column with --key-field, several with --key-template, or a later header with --header-line"
            .formatted(MAX_HEADER_LINE, describeKeyColumns()));
  }

  private CsvHeader readHeaderAtLine(long line) throws IOException {
    headerLine = line;
    for (lineNumber = 1; lineNumber < line; lineNumber++) {
      if (reader.readLine() == null) {
        throw new IllegalArgumentException("the file ends before --header-line " + line);
      }
    }
    lineNumber = line - 1;
    CsvHeader header = CsvHeader.parseHeader(readRowText(), options);
    if (header == null) {
      throw new IllegalArgumentException(
          "--header-line %d is not a header with %s".formatted(line, describeKeyColumns()));
    }
    return header;
  }

  private String describeKeyColumns() {
    return "a column '" + String.join("' and a column '", options.listKeyColumns()) + "'";
  }

  /**
   * Reads ahead, so that no row is saved under a title that names the key columns. The rows cannot
   * decide: the title {@code Sorted by,id} above {@code id,owner} has the form of the header {@code
   * role,user} above {@code user,bob}.
   */
  private void requireNoSecondHeader() throws IOException {
    CsvHeaderReader lookahead =
        new CsvHeaderReader(new BufferedReader(Reader.of(peekLines())), options);
    lookahead.lineNumber = lineNumber;
    while (lookahead.lineNumber < MAX_HEADER_LINE) {
      long startLine = lookahead.lineNumber + 1;
      String text;
      try {
        text = lookahead.readRowText();
      } catch (IllegalArgumentException _) {
        return; // A quoted cell continues after the last of these lines.
      }
      if (CsvHeader.namesKeyColumns(text, options)) {
        lineNumber = startLine;
        throw new IllegalArgumentException(
            "line %1$d and line %2$d both have %3$s, so either could be the header; pass --header-line %1$d if line %2$d is data, or --header-line %2$d if line %1$d is a title"
                .formatted(headerLine, startLine, describeKeyColumns()));
      }
    }
  }

  /**
   * Refuses a header that could be a data row with a cell that equals the key column's name, as in
   * a file that has no header or no such column. Every title could be a row of a one-column file,
   * so there only an empty line marks the end of the titles.
   */
  private void requireNoRowAbove(CsvHeader header, List<String> titles) throws IOException {
    int columnCount = header.listNamedColumns().size();
    for (String title : titles.reversed()) {
      long cellCount = header.splitCells(title).stream().filter(cell -> !cell.isEmpty()).count();
      if (cellCount == 0 && columnCount == 1) {
        return;
      }
      if (cellCount >= columnCount && !title.matches("sep=.")) {
        throw new IllegalArgumentException(
            "line %1$d has %2$s, but a line above it fills as many columns, so it could be data; check the key column's name, add a header, or pass --header-line %1$d if the lines above it are titles"
                .formatted(headerLine, describeKeyColumns()));
      }
    }
  }

  /** Returns the whole lines up to {@link #MAX_HEADER_LINE} without consuming them. */
  private String peekLines() throws IOException {
    reader.mark(MAX_LOOKAHEAD_CHARS);
    StringBuilder text = new StringBuilder();
    int endIndex = 0;
    long lastLine = lineNumber;
    int previous = 0;
    try {
      while (previous >= 0 && lastLine < MAX_HEADER_LINE && text.length() < MAX_LOOKAHEAD_CHARS) {
        int character = reader.read();
        text.append(character < 0 ? '\n' : (char) character);
        if (character < 0 || character == '\r' || (character == '\n' && previous != '\r')) {
          endIndex = text.length();
          lastLine++;
        }
        previous = character;
      }
    } catch (IllegalArgumentException _) {
      // PipeEndCheck throws again when the import reaches the truncated row.
    } catch (IOException e) {
      lineNumber = lastLine + 1;
      throw e;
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
      if (character == '"'
          && options.quoteMode() != QuoteMode.LITERAL
          && (isQuoted || mayOpenQuote)) {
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
