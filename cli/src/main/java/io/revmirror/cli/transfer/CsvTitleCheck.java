package io.revmirror.cli.transfer;

import java.io.IOException;
import java.util.List;

/** Detects a second header, which shows that the first may be a title that names the key column. */
final class CsvTitleCheck {
  private final CsvHeader header;
  private final String keyField;
  private int nonEmptyRowCount;

  /** The index, among the non-empty rows, of the one after the first empty row, or -1. */
  private int secondBlockIndex = -1;

  CsvTitleCheck(CsvHeader header, String keyField) {
    this.header = header;
    this.keyField = keyField;
  }

  /** Adds the next row below the header, and returns whether it is a second header. */
  boolean addRow(String text) throws IOException {
    if (text.matches("[ \"" + CsvHeader.DELIMITERS + "]*")) {
      if (secondBlockIndex < 0) {
        secondBlockIndex = nonEmptyRowCount;
      }
      return false;
    }
    int rowIndex = nonEmptyRowCount++;
    if (!containsKeyField(text)) {
      return false;
    }
    List<String> cells = CsvHeader.splitNames(text, header.delimiter(), header.quoteMode());
    if (cells.size() < header.getNamedWidth()
        || !cells.stream().skip(header.getNamedWidth()).allMatch(String::isEmpty)) {
      return true; // The row is invalid as data too.
    }
    if (rowIndex == 0 && header.listNamedColumns().size() == 1) {
      return true;
    }
    // A data cell may equal keyField, even after an empty row.
    return rowIndex == secondBlockIndex
        && (cells.get(header.findColumn(keyField)).equalsIgnoreCase(keyField)
            || (cells.contains(keyField) && !header.names().contains(keyField)));
  }

  /** Returns whether any delimiter gives the row {@code text} a cell that names the key column. */
  private boolean containsKeyField(String text) throws IOException {
    for (int index = 0; index < CsvHeader.DELIMITERS.length(); index++) {
      if (CsvHeader.splitNames(text, CsvHeader.DELIMITERS.charAt(index), header.quoteMode())
          .stream()
          .anyMatch(keyField::equalsIgnoreCase)) {
        return true;
      }
    }
    return false;
  }
}
