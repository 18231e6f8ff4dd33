package io.revmirror.cli.transfer;

import java.util.BitSet;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Finds a column in which an unquoted thousands separator may have split the number of every row.
 * Cells such as {@code 34,180} are also two ordinary numbers, so one row must have a second cell
 * with a leading zero, as in {@code 1,050}.
 */
final class SplitNumberCheck {
  private static final Pattern FIRST_GROUP = Pattern.compile("[-+(]?\\p{Sc}?[1-9]\\d{0,2}");
  private static final Pattern NEXT_GROUP = Pattern.compile("\\d{3}(\\.\\d+)?\\)?");

  /** The columns that form a number with the next one in all rows seen. */
  private final BitSet candidateColumns = new BitSet();

  private final BitSet columnsWithLeadingZero = new BitSet();

  /** Without unnamed last columns, a split cell makes its row wider than the header. */
  SplitNumberCheck(CsvHeader header, int namedWidth, int[] keyColumns) {
    if (header.delimiter() == ',' && !header.isPadded() && namedWidth < header.names().size()) {
      candidateColumns.set(0, namedWidth - 1);
      // Keys are often small or zero-padded numbers.
      for (int keyColumn : keyColumns) {
        candidateColumns.clear(Math.max(0, keyColumn - 1), keyColumn + 1);
      }
    }
  }

  /** {@code cells} must include all named columns. A row may be added more than once. */
  void addRow(List<String> cells) {
    for (int column = candidateColumns.nextSetBit(0);
        column >= 0;
        column = candidateColumns.nextSetBit(column + 1)) {
      if (!FIRST_GROUP.matcher(cells.get(column)).matches()
          || !NEXT_GROUP.matcher(cells.get(column + 1)).matches()) {
        candidateColumns.clear(column);
        columnsWithLeadingZero.clear(column);
      } else if (cells.get(column + 1).startsWith("0")) {
        columnsWithLeadingZero.set(column);
      }
    }
  }

  /** Returns the first column of a split number, or -1. */
  int findSplitColumn() {
    return columnsWithLeadingZero.nextSetBit(0);
  }
}
