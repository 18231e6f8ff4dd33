package io.revmirror.cli.transfer;

import com.fasterxml.jackson.dataformat.csv.CsvParser;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads CSV as spreadsheets save it. The header is the first line with the key column, which also
 * determines the delimiter; titles above it and empty rows are skipped.
 */
final class CsvRowParser implements RowParser {
  private static final int MAX_HEADER_LINE = 20;

  private record Body(CsvParser parser, CsvMapping mapping, long headerLine) {}

  private final BufferedReader reader;
  private final @Nullable String keyField;
  private final Map<String, ColumnType> typesByName;
  private final Consumer<String> noteOutput;
  private @Nullable Body body;
  private List<String> cells = List.of();
  private long lineNumber;

  CsvRowParser(
      BufferedReader reader,
      @Nullable String keyField,
      Map<String, ColumnType> typesByName,
      Consumer<String> noteOutput) {
    this.reader = reader;
    this.keyField = keyField;
    this.typesByName = typesByName;
    this.noteOutput = noteOutput;
  }

  @Override
  public boolean nextRow() throws IOException {
    if (body == null) {
      CsvHeader header = readHeader();
      body =
          new Body(
              CsvHeader.createParser(reader, header.delimiter(), header.isPadded()),
              new CsvMapping(header, keyField, typesByName),
              lineNumber);
    }
    while (body.parser().nextToken() != null) {
      lineNumber = body.headerLine() + body.parser().currentLocation().getLineNr();
      cells = CsvHeader.readCells(body.parser());
      if (!cells.stream().allMatch(String::isBlank)) {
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

  private CsvHeader readHeader() throws IOException {
    String keyColumn = keyField == null ? "key" : keyField;
    for (lineNumber = 1; lineNumber <= MAX_HEADER_LINE; lineNumber++) {
      CsvHeader header =
          CsvHeader.parseHeader(Objects.requireNonNullElse(reader.readLine(), ""), keyColumn);
      if (header != null) {
        if (lineNumber > 1) {
          noteOutput.accept("skipping the lines above the header on line " + lineNumber);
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
}
