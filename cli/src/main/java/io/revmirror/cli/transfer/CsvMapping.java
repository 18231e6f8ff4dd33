package io.revmirror.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import io.revmirror.cli.command.Json;
import java.io.IOException;
import java.io.StringWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Converts the cells of a CSV row to a key and a value: from the columns {@code key} and {@code
 * value}, or with a key field as a JSON object of all non-empty cells.
 */
final class CsvMapping {
  static final List<String> EXPORT_COLUMNS =
      List.of("key", "value", "key_encoding", "value_encoding");
  private static final Pattern TOTAL_LABEL = Pattern.compile("(?i)(grand |sub)?totals?:?");
  private static final Pattern ROUNDED_NUMBER = Pattern.compile("\\d([.,]\\d+)?E\\+\\d+");

  private final CsvHeader header;
  private final int keyColumn;
  private final int keyEncodingColumn;
  private final int valueColumn;
  private final int valueEncodingColumn;
  private final ColumnType[] types;

  /** The cell count of the first row, or of the header if that is higher; 0 before that row. */
  private int rowWidth;

  CsvMapping(CsvHeader header, @Nullable String keyField, Map<String, ColumnType> typesByName) {
    this.header = header;
    keyColumn = header.requireColumn(keyField == null ? "key" : keyField);
    keyEncodingColumn = keyField == null ? header.findColumn("key_encoding") : -1;
    valueColumn = keyField == null ? header.requireColumn("value") : -1;
    valueEncodingColumn = header.findColumn("value_encoding");
    types = new ColumnType[header.names().size()];
    Arrays.fill(types, ColumnType.STRING);
    typesByName.forEach((name, type) -> types[header.requireColumn(name)] = type);
    if (keyField == null) {
      requireOnlyExportColumns();
    }
  }

  RowParser.ParsedRow convertRow(List<String> cells) throws IOException {
    requireCellsMatchHeader(cells);
    if (rowWidth == 0
        && valueColumn < 0
        && cells.get(keyColumn).equalsIgnoreCase(header.names().get(keyColumn))) {
      throw new IllegalArgumentException(
          "this row and the one above it both name the key column; remove the one that is not the header");
    }
    requireConstantWidth(Math.max(cells.size(), types.length));
    CsvCell key = getCell(cells, keyColumn, keyEncodingColumn);
    if (key.encoding().isBlank()) {
      requireUnalteredKey(key.text());
    }
    if (valueColumn < 0 && cells.contains("") && TOTAL_LABEL.matcher(key.text()).matches()) {
      throw new IllegalArgumentException("the row is a spreadsheet's totals row; remove it");
    }
    byte[] value =
        valueColumn >= 0
            ? getCell(cells, valueColumn, valueEncodingColumn).decodeBytes()
            : createObject(cells);
    return new RowParser.ParsedRow(key.decodeBytes(), value);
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
    if (cells.containsAll(header.names())) {
      throw new IllegalArgumentException("the row repeats the header");
    }
    for (int column = 0; column < Math.max(cells.size(), types.length); column++) {
      if (isNamed(column) && column >= cells.size()) {
        throw new IllegalArgumentException(
            "the row ends before column '" + header.names().get(column) + "'");
      }
      if (!isNamed(column) && column < cells.size() && !cells.get(column).isBlank()) {
        throw new IllegalArgumentException(
            "column %d has '%.80s' but no name in the header"
                .formatted(column + 1, cells.get(column)));
      }
    }
  }

  /** An unquoted delimiter shifts the later cells, and the excess one may be empty. */
  private void requireConstantWidth(int width) {
    if (rowWidth != 0 && width != rowWidth) {
      throw new IllegalArgumentException(
          "the row has %d cells and an earlier row has %d; quote each cell that contains '%c'"
              .formatted(width, rowWidth, header.delimiter()));
    }
    rowWidth = width;
  }

  private static void requireUnalteredKey(String key) {
    if (CsvCell.hasOuterSpace(key)) {
      throw new IllegalArgumentException("key '%.80s' starts or ends with a space".formatted(key));
    }
    if (ROUNDED_NUMBER.matcher(key).matches()) {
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
