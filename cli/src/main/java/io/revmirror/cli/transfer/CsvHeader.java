package io.revmirror.cli.transfer;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The column names of a CSV file, and the delimiter that separates them.
 *
 * @param isPadded whether a space follows every delimiter, so that spaces around cells are layout
 */
record CsvHeader(List<String> names, char delimiter, boolean isPadded) {
  private static final String DELIMITERS = ",;\t|";
  private static final CsvFactory FACTORY = new CsvFactory();
  private static final CsvFactory TRIMMING_FACTORY =
      CsvFactory.builder().enable(CsvParser.Feature.TRIM_SPACES).build();

  /** Returns {@code line} as a header if some delimiter gives it a column {@code keyColumn}. */
  static @Nullable CsvHeader parseHeader(String line, String keyColumn) throws IOException {
    for (int index = 0; index < DELIMITERS.length(); index++) {
      char delimiter = DELIMITERS.charAt(index);
      boolean isPadded =
          line.indexOf(delimiter) >= 0 && line.replace(delimiter + " ", "").indexOf(delimiter) < 0;
      CsvHeader header = new CsvHeader(splitNames(line, delimiter), delimiter, isPadded);
      if (header.findColumn(keyColumn) >= 0) {
        header.requireDistinctNames();
        return header;
      }
    }
    return null;
  }

  /** Returns the index of the column, or -1. Case matters only if two names differ by it alone. */
  int findColumn(String name) {
    return names.contains(name)
        ? names.indexOf(name)
        : IntStream.range(0, names.size())
            .filter(index -> names.get(index).equalsIgnoreCase(name))
            .findFirst()
            .orElse(-1);
  }

  int requireColumn(String name) {
    int index = findColumn(name);
    if (index < 0) {
      throw new IllegalArgumentException("the header " + names + " has no column '" + name + "'");
    }
    return index;
  }

  static CsvParser createParser(Reader reader, char delimiter, boolean trimsSpaces)
      throws IOException {
    CsvParser parser = (trimsSpaces ? TRIMMING_FACTORY : FACTORY).createParser(reader);
    parser.setSchema(CsvSchema.emptySchema().withColumnSeparator(delimiter));
    return parser;
  }

  /** Reads the cells of the row whose start token {@code parser} is at. */
  static List<String> readCells(CsvParser parser) throws IOException {
    List<String> cells = new ArrayList<>();
    while (parser.nextToken() == JsonToken.VALUE_STRING) {
      cells.add(parser.getText());
    }
    return cells;
  }

  private static List<String> splitNames(String line, char delimiter) throws IOException {
    try (CsvParser parser = createParser(Reader.of(line), delimiter, true)) {
      parser.nextToken();
      return readCells(parser).stream().map(String::strip).toList();
    } catch (JsonProcessingException _) {
      return List.of(); // The quotes do not fit this delimiter.
    }
  }

  private void requireDistinctNames() {
    Set<String> seenNames = new HashSet<>();
    for (String name : names) {
      if (!name.isEmpty() && !seenNames.add(name)) {
        throw new IllegalArgumentException("the header has two columns named '" + name + "'");
      }
    }
  }
}
