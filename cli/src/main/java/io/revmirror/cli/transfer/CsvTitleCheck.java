package io.revmirror.cli.transfer;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells a header from a title that names the key column, by the later rows that name it too. */
final class CsvTitleCheck {
  /**
   * A later row that names the key column.
   *
   * @param cells the row as split by the delimiter of the presumed header
   */
  private record Candidate(
      CsvHeader header,
      List<String> cells,
      long lineNumber,
      boolean isFirstRow,
      boolean followsEmptyRow) {}

  private final CsvHeader header;
  private final String keyField;
  private final List<Candidate> candidates = new ArrayList<>();
  private boolean isFirstRow = true;
  private boolean followsEmptyRow;

  CsvTitleCheck(CsvHeader header, String keyField) {
    this.header = header;
    this.keyField = keyField;
  }

  void addRow(String text, long lineNumber) throws IOException {
    CsvHeader candidate = parseCandidate(text);
    if (candidate != null) {
      List<String> cells = CsvHeader.splitNames(text, header.delimiter(), header.quoteMode());
      candidates.add(new Candidate(candidate, cells, lineNumber, isFirstRow, followsEmptyRow));
    }
    followsEmptyRow = text.matches("[ \"" + CsvHeader.DELIMITERS + "]*");
    isFirstRow &= followsEmptyRow;
  }

  /**
   * Returns whether the presumed header is a single cell above a header of several columns.
   *
   * @throws IllegalArgumentException if either of two rows may be the header
   */
  boolean isTitle() {
    for (Candidate candidate : candidates) {
      if (header.listNamedColumns().size() == 1
          && candidate.header().listNamedColumns().size() > 1) {
        return true;
      }
      if (!isDataRow(candidate)) {
        throw new IllegalArgumentException(
            "this row and line %d both name the key column; remove the one that is not the header, or move a data row below line %d"
                .formatted(candidate.lineNumber(), CsvRowParser.MAX_HEADER_LINE));
      }
    }
    return false;
  }

  private boolean isDataRow(Candidate candidate) {
    List<String> cells = candidate.cells();
    if (cells.size() < header.getNamedWidth()
        || !cells.stream().skip(header.getNamedWidth()).allMatch(String::isEmpty)) {
      return false;
    }
    if (!cells.equals(candidate.header().names())) {
      return true; // The name is only a part of a cell, as in "1,a|id".
    }
    int keyColumn = header.findColumn(keyField);
    int column = candidate.header().findColumn(keyField);
    if (column == keyColumn) {
      boolean isCloserMatch = cells.contains(keyField) && !header.names().contains(keyField);
      return !candidate.isFirstRow() && !candidate.followsEmptyRow() && !isCloserMatch;
    }
    // A value may recur in its column, and a key often has a digit. Neither is usual for a name.
    return candidates.stream().filter(row -> row.header().findColumn(keyField) == column).count()
            > 1
        || cells.get(keyColumn).chars().anyMatch(Character::isDigit)
        || (column > keyColumn && !candidate.followsEmptyRow());
  }

  private @Nullable CsvHeader parseCandidate(String text) throws IOException {
    try {
      return CsvHeader.parseHeader(text, keyField, header.quoteMode());
    } catch (IllegalArgumentException _) {
      return null; // The row is not a valid header.
    }
  }
}
