package io.revmirror.cli.transfer;

import java.util.List;

/** Refuses rows that are valid CSV, but in which a stray quote may have merged or split cells. */
final class CsvQuoteCheck {
  private CsvQuoteCheck() {}

  static void checkRow(CsvHeader header, List<String> cells) {
    if (header.quoteMode() != QuoteMode.CHECKED) {
      return;
    }
    for (int column = 0; column < cells.size(); column++) {
      String cell = cells.get(column);
      if (mayContainRows(header, cell, column, cells.size() - column - 1)) {
        throw new IllegalArgumentException(
            "the quotes of column "
                + (column + 1)
                + " enclose lines that also read as separate rows; pass"
                + " '--quotes enclosing' if they are one cell, or '--quotes literal' if quotes are text");
      }
      if (cell.startsWith(" ")
          && cell.stripLeading().startsWith("\"")
          && countCharacter(cell, '"') % 2 == 1) {
        throw new IllegalArgumentException(
            "column "
                + (column + 1)
                + " has a space before its opening quote; remove the space, or pass"
                + " '--quotes enclosing' to keep both as text");
      }
    }
  }

  /**
   * Returns whether the lines on which {@code cell} starts and ends each have a whole row's cells.
   */
  private static boolean mayContainRows(
      CsvHeader header, String cell, int precedingCount, int followingCount) {
    if (cell.indexOf('\n') < 0 && cell.indexOf('\r') < 0) {
      return false;
    }
    String text = cell.replace('\r', '\n');
    String firstLine = text.substring(0, text.indexOf('\n'));
    String lastLine = text.substring(text.lastIndexOf('\n'));
    int rowDelimiterCount = header.listNamedColumns().size() - 1;
    return precedingCount + countCharacter(firstLine, header.delimiter()) >= rowDelimiterCount
        && followingCount + countCharacter(lastLine, header.delimiter()) >= rowDelimiterCount;
  }

  private static long countCharacter(String text, char character) {
    return text.chars().filter(candidate -> candidate == character).count();
  }
}
