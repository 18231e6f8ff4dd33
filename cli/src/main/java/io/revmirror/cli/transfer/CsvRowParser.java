package io.revmirror.cli.transfer;

import com.fasterxml.jackson.dataformat.csv.CsvParser;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads CSV as spreadsheets save it. Titles above the header and empty rows are skipped. */
final class CsvRowParser implements RowParser {
  private record Body(CsvHeader header, CsvParser parser, CsvMapping mapping) {}

  private final BufferedReader reader;
  private final CsvOptions options;
  private final CsvHeaderReader headerReader;
  private final Consumer<String> noteOutput;
  private final Consumer<Consumer<List<String>>> rowScanner;
  private @Nullable Body body;
  private List<String> cells = List.of();
  private long lineNumber;
  private long nextLineNumber;

  CsvRowParser(
      BufferedReader reader,
      CsvOptions options,
      Consumer<String> noteOutput,
      Consumer<Consumer<List<String>>> rowScanner) {
    this.reader = reader;
    this.options = options;
    this.noteOutput = noteOutput;
    this.rowScanner = rowScanner;
    headerReader = new CsvHeaderReader(reader, options);
  }

  @Override
  public boolean nextRow() throws IOException {
    if (body == null) {
      CsvHeader header = headerReader.readHeader();
      if (headerReader.getHeaderLine() > 1) {
        noteOutput.accept(
            "skipping the lines above the header on line " + headerReader.getHeaderLine());
      }
      body =
          new Body(
              header, header.createRowParser(reader), new CsvMapping(header, options, rowScanner));
      lineNumber = headerReader.getLineNumber();
      nextLineNumber = lineNumber + 1;
    }
    while (body.parser().nextToken() != null) {
      // Jackson's own count takes a CRLF that spans two of its buffers for two line breaks.
      lineNumber = nextLineNumber++;
      cells = CsvHeader.readCells(body.parser());
      boolean isBlank = true;
      for (String cell : cells) {
        isBlank = isBlank && cell.isBlank();
        nextLineNumber += countLineBreaks(cell);
      }
      if (!isBlank) {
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
  public byte[] parseKey() {
    return Objects.requireNonNull(body).mapping().convertKey(cells);
  }

  @Override
  public long getLineNumber() {
    return body == null ? headerReader.getLineNumber() : lineNumber;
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
}
