package io.revmirror.systemtests.faults.history;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.List;

/** The result of a query: the number of rows and, unless it only counted, their checksum. */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record Observation(Selection selection, long rowCount, long checksum) {
  private static final long REFUSED_ROW_COUNT = -1;

  public boolean wasRefused() {
    return rowCount == REFUSED_ROW_COUNT;
  }

  public static Observation ofRows(Selection selection, List<RowState> rows) {
    long checksum = 0;
    for (RowState row : rows) {
      checksum = Checksums.chainValue(checksum, Checksums.hashRow(row));
    }
    return new Observation(selection, rows.size(), checksum);
  }

  /** Returns the result of a query that failed with {@code OUT_OF_SCOPE}. */
  public static Observation ofRefusal(Selection selection) {
    return new Observation(selection, REFUSED_ROW_COUNT, 0);
  }

  public static Observation ofCount(Selection selection, long rowCount) {
    return new Observation(selection, rowCount, 0);
  }
}
