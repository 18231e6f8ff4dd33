package io.revmirror.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import io.revmirror.cli.command.Json;
import java.io.IOException;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Converts the cells of a CSV row to a key and a value: from the columns {@code key} and {@code
 * value}, or with a key template as a JSON object of all non-empty cells.
 */
final class CsvMapping {
  static final List<String> EXPORT_COLUMNS =
      List.of("key", "value", "key_encoding", "value_encoding");
  private static final Pattern TOTAL_LABEL = Pattern.compile("(?i)(grand |sub)?totals?:?");
  private static final Pattern ROUNDED_NUMBER = Pattern.compile("\\d([.,]\\d+)?E\\+\\d+");

  private final CsvHeader header;
  private final @Nullable KeyTemplate keyTemplate;
  private final int[] keyColumns;
  private final boolean isHeaderLineGiven;
  private final int keyEncodingColumn;
  private final int valueColumn;
  private final int valueEncodingColumn;
  private final ColumnType[] types;

  /** The cell count up to the last column that has a name. */
  private final int namedWidth;

  /** The lowest cell count of the rows seen, from {@link #namedWidth} to that of the header. */
  private int minRowWidth;

  private final SplitNumberCheck splitNumberCheck;

  /**
   * {@code rowScanner} passes the cells of each row to its argument, if it can read the file again.
   */
  CsvMapping(CsvHeader header, CsvOptions options, Consumer<Consumer<List<String>>> rowScanner) {
    this.header = header;
    keyTemplate = options.keyTemplate();
    isHeaderLineGiven = options.headerLine() != null;
    keyColumns = options.listKeyColumns().stream().mapToInt(header::requireColumn).toArray();
    keyEncodingColumn = keyTemplate == null ? header.findColumn("key_encoding") : -1;
    valueColumn = keyTemplate == null ? header.requireColumn("value") : -1;
    valueEncodingColumn = header.findColumn("value_encoding");
    types = new ColumnType[header.names().size()];
    Arrays.fill(types, ColumnType.STRING);
    options.typesByName().forEach((name, type) -> types[header.requireColumn(name)] = type);
    if (keyTemplate == null) {
      requireOnlyExportColumns();
    }
    namedWidth = header.getNamedWidth();
    minRowWidth = types.length;
    splitNumberCheck = new SplitNumberCheck(header, namedWidth, keyColumns);
    if (namedWidth < types.length) {
      rowScanner.accept(
          cells -> {
            if (cells.size() >= namedWidth) {
              minRowWidth = Math.min(minRowWidth, cells.size());
              splitNumberCheck.addRow(cells);
            }
          });
    }
  }

  RowParser.ParsedRow convertRow(List<String> cells) throws IOException {
    requireCellsMatchHeader(cells);
    requireUnshiftedCells(cells);
    if (keyTemplate != null && cells.contains("") && hasTotalLabel(cells)) {
      throw new IllegalArgumentException("the row is a spreadsheet's totals row; remove it");
    }
    byte[] key = convertKey(cells);
    byte[] value =
        valueColumn >= 0
            ? getCell(cells, valueColumn, valueEncodingColumn).decodeBytes()
            : createObject(cells);
    return new RowParser.ParsedRow(key, value);
  }

  byte[] convertKey(List<String> cells) {
    requireNamedCells(cells);
    if (keyTemplate == null) {
      CsvCell key = getCell(cells, keyColumns[0], keyEncodingColumn);
      if (key.encoding().isBlank()) {
        requireUnalteredKey(key.text());
      }
      return key.decodeBytes();
    }
    List<String> values = new ArrayList<>(keyColumns.length);
    for (int column : keyColumns) {
      requireUnalteredKey(cells.get(column));
      values.add(cells.get(column));
    }
    return keyTemplate.formatKey(values).getBytes(UTF_8);
  }

  private boolean hasTotalLabel(List<String> cells) {
    return Arrays.stream(keyColumns)
        .anyMatch(column -> TOTAL_LABEL.matcher(cells.get(column)).matches());
  }

  private void requireNamedCells(List<String> cells) {
    for (int column = cells.size(); column < namedWidth; column++) {
      if (isNamed(column)) {
        throw new IllegalArgumentException(
            "the row ends before column '" + header.names().get(column) + "'");
      }
    }
  }

  private void requireOnlyExportColumns() {
    List<Integer> usedColumns = EXPORT_COLUMNS.stream().map(header::findColumn).toList();
    for (int column = 0; column < types.length; column++) {
      if (isNamed(column) && !usedColumns.contains(column)) {
        throw new IllegalArgumentException(
            "unknown column '"
                + header.names().get(column)
                + "'; expected key and value, or pass --key-field to store whole rows");
      }
    }
  }

  private void requireCellsMatchHeader(List<String> cells) {
    if (cells.getFirst().startsWith("\uFEFF")) {
      throw new IllegalArgumentException(
          "the row starts with a byte order mark, as the header of an appended file does; remove the header or the mark");
    }
    if (hasKeyColumnName(cells)) {
      requireNoHeader(cells);
    }
    requireNamedCells(cells);
    for (int column = 0; column < cells.size(); column++) {
      if (!isNamed(column) && !cells.get(column).isBlank()) {
        throw new IllegalArgumentException(
            "column %d has '%.80s' but no name in the header"
                .formatted(column + 1, cells.get(column)));
      }
    }
  }

  private void requireNoHeader(List<String> cells) {
    if (isRepeatedHeader(cells)) {
      throw new IllegalArgumentException("the row repeats the header");
    }
    if (keyTemplate != null
        && !isHeaderLineGiven
        && Arrays.stream(keyColumns)
            .allMatch(
                column ->
                    column < cells.size()
                        && cells.get(column).equals(header.names().get(column)))) {
      throw new IllegalArgumentException(
          "the row's key is the key column's name, as in the header of a second table; import that table separately, or pass --header-line if the row is data");
    }
  }

  /** Spares almost every row the comparison with the whole header. */
  private boolean hasKeyColumnName(List<String> cells) {
    String name = header.names().get(keyColumns[0]);
    for (String cell : cells) {
      if (cell.strip().equalsIgnoreCase(name)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the row has all column names, in another order or letter case but not both. */
  private boolean isRepeatedHeader(List<String> cells) {
    List<String> names = header.names();
    return names.stream()
            .allMatch(
                name ->
                    name.isEmpty() || cells.stream().anyMatch(cell -> cell.strip().equals(name)))
        || (cells.size() >= namedWidth
            && IntStream.range(0, namedWidth)
                .allMatch(column -> cells.get(column).strip().equalsIgnoreCase(names.get(column))));
  }

  /** An unquoted delimiter shifts the later cells, and the excess one may be empty. */
  private void requireUnshiftedCells(List<String> cells) {
    int width = cells.size();
    if (width > minRowWidth) {
      throw new IllegalArgumentException(
          "the row has %d cells and %s has %d; quote each cell that contains '%c', and remove the delimiters after the last named column"
              .formatted(
                  width,
                  minRowWidth == types.length ? "the header" : "another row",
                  minRowWidth,
                  header.delimiter()));
    }
    minRowWidth = width;
    splitNumberCheck.addRow(cells);
    int splitColumn = splitNumberCheck.findSplitColumn();
    if (splitColumn >= 0 && width > namedWidth) {
      throw createSplitCellFailure(cells, splitColumn);
    }
    if (width > namedWidth && header.delimiter() == ',' && !header.isPadded()) {
      for (int column = 1; column < namedWidth; column++) {
        if (cells.get(column).startsWith(" ") && !cells.get(column).isBlank()) {
          throw createSplitCellFailure(cells, column - 1);
        }
      }
    }
  }

  private static IllegalArgumentException createSplitCellFailure(List<String> cells, int column) {
    return new IllegalArgumentException(
        "'%.80s,%.80s' could be one cell, because the row has more cells than named columns; quote each cell that contains ',', and remove the delimiters after the last named column"
            .formatted(cells.get(column), cells.get(column + 1)));
  }

  private static void requireUnalteredKey(String key) {
    if (CsvCell.hasOuterSpace(key)) {
      throw new IllegalArgumentException("key '%.80s' starts or ends with a space".formatted(key));
    }
    if (key.contains("E+") && ROUNDED_NUMBER.matcher(key).matches()) {
      throw new IllegalArgumentException(
          "key '%.80s' was rounded by a spreadsheet; format the column as text".formatted(key));
    }
  }

  private byte[] createObject(List<String> cells) throws IOException {
    StringWriter text = new StringWriter();
    try (JsonGenerator generator = Json.MAPPER.createGenerator(text)) {
      generator.writeStartObject();
      for (int column = 0; column < types.length; column++) {
        if (isNamed(column) && !cells.get(column).isEmpty()) {
          types[column].writeMember(generator, header.names().get(column), cells.get(column));
        }
      }
      generator.writeEndObject();
    }
    return text.toString().getBytes(UTF_8);
  }

  private boolean isNamed(int column) {
    return column < types.length && !header.names().get(column).isEmpty();
  }

  private static CsvCell getCell(List<String> cells, int textColumn, int encodingColumn) {
    return new CsvCell(cells.get(textColumn), encodingColumn < 0 ? "" : cells.get(encodingColumn));
  }
}
