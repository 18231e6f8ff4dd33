package io.revmirror.bench.data;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.ArrayList;
import java.util.List;

/**
 * The rows of one table whose identifiers begin with one hexadecimal digit: 2.5% of the data set
 * for devices and permissions, and 1.25% for routes.
 *
 * @param endRowId the exclusive upper bound of its row ids
 */
public record Keyspace(String prefix, int firstRowId, int endRowId) {
  private static final int DIGIT_COUNT = 16;
  public static final int COUNT = DIGIT_COUNT * RecordType.values().length;

  /** Returns all keyspaces. The tables alternate, so that any part of the list has their mix. */
  public static List<Keyspace> listKeyspaces(Dataset dataset) {
    List<Keyspace> keyspaces = new ArrayList<>();
    for (int digit = 0; digit < DIGIT_COUNT; digit++) {
      for (TableLayout table : dataset.getTables()) {
        keyspaces.add(
            new Keyspace(
                table.getType().getKeyPrefix() + Integer.toHexString(digit),
                findFirstRowId(table, digit),
                findFirstRowId(table, digit + 1)));
      }
    }
    return keyspaces;
  }

  public boolean containsRow(int rowId) {
    return rowId >= firstRowId && rowId < endRowId;
  }

  /** Returns the first row of {@code table} whose identifier begins with at least {@code digit}. */
  private static int findFirstRowId(TableLayout table, int digit) {
    int digitOffset = table.getType().getKeyPrefix().length();
    int low = table.getFirstRowId();
    int high = table.getEndRowId();
    while (low < high) {
      int middle = (low + high) >>> 1;
      String text = new String(table.createKey(middle), digitOffset, 1, US_ASCII);
      if (Integer.parseInt(text, DIGIT_COUNT) < digit) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
