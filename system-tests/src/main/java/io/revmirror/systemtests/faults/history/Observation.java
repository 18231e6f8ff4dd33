package io.revmirror.systemtests.faults.history;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.List;

/** The result of a query: the number of rows and, unless it only counted, their checksum. */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record Observation(Selection selection, long rowCount, long checksum) {
  public static Observation ofRows(Selection selection, List<RowState> rows) {
    long checksum = 0;
    for (RowState row : rows) {
      checksum = Checksums.chainValue(checksum, Checksums.hashRow(row));
    }
    return new Observation(selection, rows.size(), checksum);
  }

  public static Observation ofCount(Selection selection, long rowCount) {
    return new Observation(selection, rowCount, 0);
  }
}
