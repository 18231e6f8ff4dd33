package io.revmirror.cli.transfer;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import io.revmirror.protocol.read.IndexedPointer;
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
record CsvHeader(List<String> names, char delimiter, boolean isPadded, QuoteMode quoteMode) {
  static final String DELIMITERS = ",;\t|";
  private static final CsvFactory FACTORY = new CsvFactory();
  private static final CsvFactory TRIMMING_FACTORY =
      CsvFactory.builder().enable(CsvParser.Feature.TRIM_SPACES).build();

  /** Returns the row {@code text} as a header if a delimiter gives it the key columns. */
  static @Nullable CsvHeader parseHeader(String text, CsvOptions options) throws IOException {
    QuoteMode quoteMode = options.quoteMode();
    String unquoted = text.replaceAll("\"[^\"]*\"", "_");
    CsvHeader header = null;
    for (int index = 0; index < DELIMITERS.length(); index++) {
      char delimiter = DELIMITERS.charAt(index);
      boolean isPadded =
          unquoted.indexOf(delimiter) >= 0
              && unquoted.replace(delimiter + " ", "").indexOf(delimiter) < 0;
      CsvHeader candidate =
          new CsvHeader(splitNames(text, delimiter, quoteMode), delimiter, isPadded, quoteMode);
      if (options.listKeyColumns().stream().anyMatch(name -> candidate.findColumn(name) < 0)) {
        continue;
      }
      if (header != null && !header.listNamedColumns().equals(candidate.listNamedColumns())) {
        throw new IllegalArgumentException(
            "the header is %s or %s, depending on the delimiter; quote the names that contain one"
                .formatted(header.names, candidate.names));
      }
      if (header == null || candidate.names.size() > header.names.size()) {
        candidate.requireDistinctNames();
        header = candidate;
      }
    }
    if (header != null && header.listNamedColumns().size() == 1) {
      requireSingleColumn(text, header);
    }
    return header;
  }

  /**
   * Returns whether a delimiter gives the row {@code text} the key columns, apart from case, spaces
   * and invisible characters.
   */
  static boolean namesKeyColumns(String text, CsvOptions options) throws IOException {
    List<String> keyColumns = normalizeNames(options.listKeyColumns());
    for (int index = 0; index < DELIMITERS.length(); index++) {
      if (normalizeNames(splitNames(text, DELIMITERS.charAt(index), options.quoteMode()))
          .containsAll(keyColumns)) {
        return true;
      }
    }
    return false;
  }

  private static List<String> normalizeNames(List<String> names) {
    return names.stream().map(IndexedPointer::normalizeName).toList();
  }

  /** Any row is one column under a delimiter that it lacks, so that is no evidence for it. */
  private static void requireSingleColumn(String text, CsvHeader header) throws IOException {
    for (int index = 0; index < DELIMITERS.length(); index++) {
      List<String> names =
          splitNames(text, DELIMITERS.charAt(index), header.quoteMode).stream()
              .filter(name -> !name.isEmpty())
              .toList();
      if (names.size() > 1) {
        throw new IllegalArgumentException(
            "the key field '%s' is the whole header, which also reads as the columns %s; combine columns with --key-template '{%s}', or quote the header if it is one name"
                .formatted(header.listNamedColumns().getFirst(), names, String.join("}/{", names)));
      }
    }
  }

  List<String> listNamedColumns() {
    return names.stream().filter(name -> !name.isEmpty()).toList();
  }

  /** Returns the cell count up to the last column that has a name. */
  int getNamedWidth() {
    return names.lastIndexOf(listNamedColumns().getLast()) + 1;
  }

  /** Returns the stripped cells of the row {@code text}, or none if its quotes are malformed. */
  List<String> splitCells(String text) throws IOException {
    return splitNames(text, delimiter, quoteMode);
  }

  CsvParser createRowParser(Reader reader) throws IOException {
    return createParser(reader, delimiter, isPadded, quoteMode);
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

  private static CsvParser createParser(
      Reader reader, char delimiter, boolean trimsSpaces, QuoteMode quoteMode) throws IOException {
    CsvParser parser = (trimsSpaces ? TRIMMING_FACTORY : FACTORY).createParser(reader);
    CsvSchema schema = CsvSchema.emptySchema().withColumnSeparator(delimiter);
    parser.setSchema(quoteMode == QuoteMode.LITERAL ? schema.withoutQuoteChar() : schema);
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

  private static List<String> splitNames(String text, char delimiter, QuoteMode quoteMode)
      throws IOException {
    try (CsvParser parser = createParser(Reader.of(text), delimiter, true, quoteMode)) {
      parser.nextToken();
      List<String> names = readCells(parser).stream().map(String::strip).toList();
      return parser.nextToken() == null ? names : List.of();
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
